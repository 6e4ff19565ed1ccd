#include "job/coordinator/low_rank/shortage.hpp"

#include <gtest/gtest.h>

namespace farsolve::job::low_rank {
namespace {

constexpr Index kWorkers = 8;

class ShortageOfMemory : public testing::Test {
 protected:
  ShortageOfMemory() { job.add_attempts()->set_method(pb::LOW_RANK); }

  Outcome outcome(const Shortage& shortage) const { return blame(shortage, job, kWorkers).outcome; }

  pb::Job job;
};

TEST_F(ShortageOfMemory, IsTheMatrixsOnlyOnAWholeClusterThatItHasToItself) {
  EXPECT_EQ(cause_of(outcome({})), Cause::matrix);
  EXPECT_EQ(cause_of(outcome({.is_crowded = true})), Cause::resources);
  EXPECT_EQ(cause_of(outcome({.absent_share = 0.25})), Cause::resources);
  job.add_allocation("a1");
  EXPECT_EQ(outcome({}), Outcome::confined);
  EXPECT_EQ(outcome({.is_crowded = true}), Outcome::crowded);
}

TEST_F(ShortageOfMemory, CostsNoRungUntilTheSharesThatAFaultHasLeftAreDealtAgain) {
  EXPECT_EQ(outcome({.inherits_shares = true}), Outcome::out_of_memory);
  job.add_recoveries();
  EXPECT_EQ(outcome({.inherits_shares = true}), Outcome::short_of_workers);
  EXPECT_EQ(outcome({}), Outcome::out_of_memory);
}

TEST_F(ShortageOfMemory, WaitsForAnyWorkerAndForEverOnlyIfTheJobHasNoOtherMethod) {
  EXPECT_EQ(outcome({.absent_share = 1.0 / 256}), Outcome::out_of_memory);
  job.set_retries(3);
  EXPECT_EQ(outcome({.absent_share = 0.25}), Outcome::out_of_memory);
  job.set_too_large_for_dense(true);
  EXPECT_EQ(outcome({.absent_share = 1.0 / 256}), Outcome::short_of_workers);
}

TEST_F(ShortageOfMemory, CountsWorkersThatAreDownDrainOrDidNotAnswerAsAbsent) {
  const std::vector<Member> workers{{.name = "here", .memory = kGiB},
                                    {.name = "down", .memory = kGiB, .live = false},
                                    {.name = "drains", .memory = 2 * kGiB, .draining = true},
                                    {.name = "silent", .memory = 4 * kGiB}};
  const std::vector<std::string> responders{"here", "drains"};
  EXPECT_DOUBLE_EQ(absent_share(job, workers, responders), 7.0 / 8);
  job.add_allocation("here");
  EXPECT_DOUBLE_EQ(absent_share(job, workers, responders), 3.0 / 8);
}

}  // namespace
}  // namespace farsolve::job::low_rank
