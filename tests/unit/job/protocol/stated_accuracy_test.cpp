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

TEST(StatedAccuracy, TheCoarserErrorWinsUnlessTheseVeryNumbersAreCalledExact) {
  using numeric::Scrutiny;
  pb::Job job;
  job.mutable_matrix()->set_rounding(1e-7);
  job.mutable_options()->set_rhs_rounding(1e-5);
  const auto expect = [&](double of_matrix, double of_rhs, Scrutiny scrutiny) {
    pb::Job copy;
    copy_entry_errors(job, copy);
    for (const numeric::EntryErrors& errors : {entry_errors_of(job), entry_errors_of(copy)})
      EXPECT_EQ(std::tie(errors.of_matrix, errors.of_rhs, errors.scrutiny),
                std::tie(of_matrix, of_rhs, scrutiny));
  };
  expect(1e-7, 1e-5, Scrutiny::usual);
  job.mutable_matrix()->set_entry_error(1e-6);
  expect(1e-6, 1e-5, Scrutiny::usual);
  job.mutable_matrix()->set_entry_error(1e-9);
  job.mutable_matrix()->mutable_computed();
  expect(1e-7, 1e-5, Scrutiny::short_numbers);
  job.mutable_matrix()->set_entry_error(0);
  expect(0, 1e-5, Scrutiny::none);
  job.mutable_options()->set_entry_error(0);
  expect(0, 0, Scrutiny::none);
}

TEST(StatedAccuracy, AVerdictOfAnEarlierReleaseKeepsTheErrorThatItWentBy) {
  pb::Job job;
  job.mutable_matrix()->set_rounding(0x1p-23), job.mutable_matrix()->set_entry_error(1e-12);
  EXPECT_EQ(reported_entry_error(job), 0x1p-23);
  job.mutable_accuracy()->set_condition_estimate(100);
  EXPECT_EQ(reported_entry_error(job), 1e-12);
  job.mutable_accuracy()->set_judged_entry_error(0x1p-23);
  EXPECT_EQ(reported_entry_error(job), 0x1p-23);
}

TEST(StatedAccuracy, TheSeedFollowsFromTheMatrixAlone) {
  pb::Job job, other;
  job.mutable_matrix()->mutable_manifest()->add_digests("one");
  *other.mutable_matrix() = job.matrix();
  other.set_id("other"), other.mutable_matrix()->set_bucket("other"), other.add_attempts()->set_factors(7);
  EXPECT_EQ(seed_of(job), seed_of(other));
  other.mutable_matrix()->mutable_manifest()->set_digests(0, "two");
  EXPECT_NE(seed_of(job), seed_of(other));
}

}  // namespace
}  // namespace farsolve::job
