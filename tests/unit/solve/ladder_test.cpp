#include "solve/ladder.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace farsolve::solve {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

pb::Job job_of(Index n, Index panel_width = 0, bool fp64_only = false) {
  pb::Job job;
  job.set_n(n);
  job.mutable_options()->set_panel_width(panel_width);
  job.mutable_options()->set_fp64_only(fp64_only);
  return job;
}

pb::Attempt attempt_of(pb::Precision precision, Index panel_width) {
  pb::Attempt attempt;
  attempt.set_precision(precision);
  attempt.set_panel_width(panel_width);
  return attempt;
}

// The rungs that are left, if each fails.
std::vector<std::string> climb(pb::Job job) {
  std::vector<std::string> rungs;
  for (auto next = next_attempt(job); next && rungs.size() < 100; next = next_attempt(job)) {
    rungs.push_back(fmt::format("{} {}{}", pb::Precision_Name(next->precision()), next->panel_width(),
                                next->shuffled_columns() ? " shuffled" : ""));
    *job.add_attempts() = *next;
  }
  return rungs;
}

TEST(Ladder, EndsInPartialPivotingOnShuffledColumns) {
  EXPECT_THAT(climb(job_of(1000)),
              ElementsAre("FP32 256", "FP64 256", "FP64 64", "FP64 64 shuffled", "FP64 1 shuffled"));
}

TEST(Ladder, GivesALargeJobNoMoreStepsThanTimeAllows) {
  EXPECT_THAT(climb(job_of(250'000, 1024, true)),
              ElementsAre("FP64 1024", "FP64 256", "FP64 256 shuffled", "FP64 167 shuffled"));
}

TEST(Ladder, WidensAPanelThatWouldTakeHours) {
  EXPECT_THAT(climb(job_of(250'000, 1)),
              ElementsAre("FP32 167", "FP64 167", "FP64 167 shuffled", "FP64 167 shuffled"));
  EXPECT_EQ(climb(job_of(4097, 1))[0], "FP32 3");
  EXPECT_EQ(climb(job_of(4096, 1))[0], "FP32 1");
  EXPECT_EQ(climb(job_of(48'000, 32))[0], "FP32 32");
}

TEST(Ladder, TriesASecondShuffleWhenThePanelCannotNarrow) {
  EXPECT_THAT(climb(job_of(600, 1, true)), ElementsAre("FP64 1", "FP64 1 shuffled", "FP64 1 shuffled"));
}

TEST(Ladder, IsShortAndKeepsEveryPanelBetweenOneAndTheCap) {
  for (const Index n : {1, 2, 3, 255, 1025, 1501, 48'000, 2'000'000}) {
    for (const Index asked : {0, 1, 3, 1024, 1025, 1 << 30}) {
      pb::Job job = job_of(n, asked);
      Index widest = std::min<Index>({n, 1024, asked > 0 && n <= 4096 ? asked : 1024});
      while (const auto next = next_attempt(job)) {
        ASSERT_LT(job.attempts_size(), 5);
        EXPECT_GE(next->panel_width(), 1);
        EXPECT_LE(next->panel_width(), widest) << n << " " << asked;
        widest = next->panel_width();
        *job.add_attempts() = *next;
      }
    }
  }
}

TEST(Ladder, DoesNotCountReusedFactorsAsARung) {
  pb::Job job = job_of(1000);
  job.add_attempts()->set_reused_factors(true);
  EXPECT_EQ(climb(job), climb(job_of(1000)));
}

TEST(Ladder, ReusesOnlyFactorsThatFitTheOptions) {
  EXPECT_TRUE(may_reuse(job_of(1000), attempt_of(pb::FP32, 64)));
  EXPECT_TRUE(may_reuse(job_of(1000, 64, true), attempt_of(pb::FP64, 64)));
  EXPECT_FALSE(may_reuse(job_of(1000, 0, true), attempt_of(pb::FP32, 256)));
  EXPECT_FALSE(may_reuse(job_of(1000, 32), attempt_of(pb::FP64, 64)));
}

TEST(Ladder, AbandonsAnAttemptOnGrowthThatItsPrecisionCannotBear) {
  const pb::Attempt low = attempt_of(pb::FP32, 64), high = attempt_of(pb::FP64, 64);
  lu::Growth growth;
  growth.max_u = 250;
  EXPECT_FALSE(doomed(low, growth));
  growth.max_multiplier = 1e7;
  EXPECT_EQ(doomed(low, growth).value().outcome, "growth");
  EXPECT_FALSE(doomed(high, growth));
  growth.max_u = HUGE_VAL;
  EXPECT_FALSE(doomed(high, growth).value().final);
}

TEST(Ladder, CallsAMatrixSingularOnlyForAZeroPivotInFp64WithoutGrowth) {
  lu::Growth growth;
  growth.zero_pivot = true;
  EXPECT_FALSE(doomed(attempt_of(pb::FP32, 64), growth).value().final);
  EXPECT_TRUE(doomed(attempt_of(pb::FP64, 64), growth).value().final);
  growth.max_u = 1e30;
  EXPECT_FALSE(doomed(attempt_of(pb::FP64, 64), growth).value().final);
}

TEST(Ladder, ExplainsItsExhaustionWithTheLastSetback) {
  pb::Job job = job_of(1000);
  while (const auto next = next_attempt(job)) *job.add_attempts() = *next;
  job.mutable_attempts()->rbegin()->set_detail("elements grew");
  EXPECT_THAT(exhausted_reason(job), HasSubstr("in 5 attempts, down to panel width 1"));
  EXPECT_THAT(exhausted_reason(job), HasSubstr("elements grew"));
}

}  // namespace
}  // namespace farsolve::solve
