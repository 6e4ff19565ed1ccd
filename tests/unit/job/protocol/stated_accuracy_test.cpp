#include "job/protocol/stated_accuracy.hpp"

#include <gtest/gtest.h>

#include "core/api/accuracy.hpp"

namespace farsolve::job {
namespace {

// Taken for double precision, a floating body would be held by its rounding, and get an x.
TEST(EntryErrors, OfARecordThatOnlyFlagsSinglePrecisionAreThoseOfSinglePrecision) {
  pb::Job job;
  const numeric::EntryErrors least = entry_errors_of(job);
  ASSERT_TRUE(job.mutable_matrix()->ParseFromString("\xc0\x02\x01"));  // field 40 is true
  EXPECT_EQ(entry_errors_of(job).of_matrix, kFloat32Rounding);
  EXPECT_EQ(entry_errors_of(job).of_rhs, least.of_rhs);
  ASSERT_TRUE(job.mutable_options()->ParseFromString("\xc8\x02\x01"));  // field 41
  EXPECT_EQ(entry_errors_of(job).of_rhs, kFloat32Rounding);
}

}  // namespace
}  // namespace farsolve::job
