#include "job/protocol/stated_accuracy.hpp"

#include <gtest/gtest.h>

namespace farsolve::job {
namespace {

TEST(StatedAccuracy, AJobThatWasStoredWithMarksOfSinglePrecisionKeepsThem) {
  pb::Job job;
  ASSERT_TRUE(job.mutable_matrix()->ParseFromString("\xc0\x02\x01"));  // field 40 is true
  EXPECT_EQ(entry_errors_of(job).of_matrix, 0x1p-23);
  EXPECT_EQ(entry_errors_of(job).of_rhs, numeric::EntryErrors().of_rhs);
  ASSERT_TRUE(job.mutable_options()->ParseFromString("\xc8\x02\x01"));  // field 41
  EXPECT_EQ(entry_errors_of(job).of_rhs, 0x1p-23);
}

}  // namespace
}  // namespace farsolve::job
