#include "scheduler/ladder.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "core/api/least_format.hpp"
#include "job/protocol/attempt_failure.hpp"

namespace farsolve::job {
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
  for (auto next = scheduler::next_attempt(job); next && rungs.size() < 100;
       next = scheduler::next_attempt(job)) {
    rungs.push_back(fmt::format("{} {}{}", pb::Precision_Name(next->precision()), next->panel_width(),
                                next->shuffled_columns() ? " shuffled" : ""));
    *job.add_attempts() = *next;
  }
  return rungs;
}

pb::Job only_low_rank(pb::Job job) {
  job.mutable_options()->set_method(pb::LOW_RANK);
  return job;
}

// The first rungs of a compressible matrix, whose attempts end with these outcomes.
std::vector<std::string> climb(pb::Job job, const std::vector<std::string>& outcomes, Bytes compressed = 1) {
  std::vector<std::string> rungs;
  for (auto next = scheduler::next_attempt(job, 3e-4); next; next = scheduler::next_attempt(job)) {
    rungs.push_back(next->method() == pb::LOW_RANK
                        ? fmt::format("{} {}", next->tolerance(), next->panel_width())
                        : pb::Precision_Name(next->precision()));
    if (rungs.size() > outcomes.size()) break;
    next->set_outcome(outcomes[rungs.size() - 1]);
    next->set_compressed_bytes(compressed);
    *job.add_attempts() = *next;
  }
  return rungs;
}

TEST(Ladder, KeepsFactorsInStatedScalesToTheSystemThatTheyWereStatedFor) {
  pb::Job plain = job_of(1000);
  plain.set_has_scales(true);
  pb::Job transposed = plain;
  transposed.mutable_options()->set_transpose(true);
  for (const auto& [job, other] : {std::pair(plain, transposed), {transposed, plain}}) {
    pb::Attempt attempt = scheduler::next_attempt(job).value();
    attempt.set_scales(2);
    EXPECT_TRUE(scheduler::may_reuse(job, attempt));
    EXPECT_FALSE(scheduler::may_reuse(other, attempt));
  }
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
      const Index widened = n > 4096 ? ceil_div(n, Index(1500)) : 0;
      Index widest = std::min<Index>({n, 1024, asked > 0 ? std::max(asked, widened) : 1024});
      while (const auto next = scheduler::next_attempt(job)) {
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
  EXPECT_TRUE(scheduler::may_reuse(job_of(1000), attempt_of(pb::FP32, 64)));
  EXPECT_TRUE(scheduler::may_reuse(job_of(1000, 64, true), attempt_of(pb::FP64, 64)));
  EXPECT_FALSE(scheduler::may_reuse(job_of(1000, 0, true), attempt_of(pb::FP32, 256)));
  EXPECT_FALSE(scheduler::may_reuse(job_of(1000, 32), attempt_of(pb::FP64, 64)));
}

TEST(Ladder, GivesATransposedJobTheLastWordInItsOwnScales) {
  const auto scales = [](pb::Job job) {
    job.mutable_options()->set_transpose(true);
    std::vector<bool> own;
    while (auto next = scheduler::next_attempt(job)) {
      own.push_back(next->scaled_for_transpose());
      EXPECT_TRUE(scheduler::may_reuse(job, *next));
      EXPECT_EQ(scheduler::may_reuse(job_of(1000), *next), !own.back());
      next->set_outcome("too_rough");
      *job.add_attempts() = *next;
    }
    return own;
  };
  EXPECT_THAT(scales(job_of(1000)), ElementsAre(false, true, true, true, true));
  EXPECT_THAT(scales(only_low_rank(job_of(1000))), ElementsAre(false, true, true, true, true));
}

TEST(Ladder, AbandonsAnAttemptOnGrowthThatItsPrecisionCannotBear) {
  const pb::Attempt low = attempt_of(pb::FP32, 64), high = attempt_of(pb::FP64, 64);
  lu::Growth growth;
  growth.max_u = 250;
  EXPECT_FALSE(doomed(low, growth));
  growth.max_multiplier = 1e7;
  EXPECT_EQ(doomed(low, growth).value().outcome, Outcome::growth);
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

TEST(Ladder, RetriesAZeroPivotThatGrowthMayHaveCaused) {
  pb::Attempt attempt = attempt_of(pb::FP64, 64);
  const auto is_final = [&](double max_u) { return doomed(attempt, {max_u, 1, true}).value().final; };
  EXPECT_TRUE(is_final(10));
  EXPECT_FALSE(is_final(1e3));
  EXPECT_FALSE(is_final(4e9));
  attempt.set_shuffled_columns(true);
  EXPECT_TRUE(is_final(1e3));
  EXPECT_FALSE(is_final(4e9));
}

TEST(Ladder, ExplainsItsExhaustionWithTheLastAttemptFailure) {
  pb::Job job = job_of(1000);
  while (const auto next = scheduler::next_attempt(job)) *job.add_attempts() = *next;
  job.mutable_attempts()->rbegin()->set_detail("elements grew");
  EXPECT_THAT(scheduler::exhausted_reason(job), HasSubstr("in 5 attempts, down to panel width 1"));
  EXPECT_THAT(scheduler::exhausted_reason(job), HasSubstr("elements grew"));
}

TEST(LowRankLadder, TriesOneMoreDigitAndThenGoesDense) {
  EXPECT_THAT(climb(job_of(50'000, 512), {"too_rough", "too_rough", "inaccurate"}),
              ElementsAre("0.0003 512", "3e-05 512", "FP32", "FP64"));
}

TEST(LowRankLadder, GoesDenseAtOnceWhenMoreDigitsWouldNotHelp) {
  for (const char* outcome : {"incompressible", "out_of_memory", "growth", "inaccurate"})
    EXPECT_THAT(climb(job_of(50'000, 512), {outcome}), ElementsAre("0.0003 512", "FP32")) << outcome;
}

TEST(LowRankLadder, LoosensTheToleranceOnceIfTheTilesThemselvesDoNotCompress) {
  EXPECT_THAT(climb(job_of(10'000, 512), {"incompressible", "incompressible"}, 0),
              ElementsAre("0.0003 512", "0.03 512", "FP32"));
  EXPECT_THAT(climb(job_of(250'000, 512), {"scattered"}, 0), ElementsAre("0.0003 512", "FP32"));
  EXPECT_THAT(climb(job_of(9'999, 512), {"incompressible"}, 0), ElementsAre("0.0003 512", "FP32"));
}

TEST(LowRankLadder, GivesAVeryLargeMatrixOneOtherToleranceFirst) {
  EXPECT_THAT(climb(job_of(100'000, 512), {"incompressible", "too_rough"}),
              ElementsAre("0.0003 512", "0.03 512", "FP32"));
  EXPECT_THAT(climb(job_of(100'000, 512), {"inaccurate", "out_of_memory"}),
              ElementsAre("0.0003 512", "3e-05 512", "FP32"));
}

TEST(LowRankLadder, FollowsRoundsWithTheSameTilesWithoutThem) {
  pb::Job job = job_of(250'000);
  pb::Attempt first = scheduler::first_attempt(job, pb::LOW_RANK);
  EXPECT_EQ(scheduler::skeleton_levels(job_of(10'000), first, Settings()), 0);
  first.set_skeleton_levels(scheduler::skeleton_levels(job, first, Settings()));
  EXPECT_EQ(first.skeleton_levels(), 2);
  first.set_compressed_bytes(kGiB);
  first.set_outcome("too_rough");
  *job.add_attempts() = first;
  const pb::Attempt second = scheduler::next_attempt(job).value();
  EXPECT_EQ(std::tuple(second.method(), second.tolerance(), second.panel_width()),
            std::tuple(pb::LOW_RANK, first.tolerance(), first.panel_width()));
  EXPECT_EQ(scheduler::skeleton_levels(job, second, Settings()), 0);
}

// A known issue: cross approximation, the rounds and the tolerance each take the blame once.
TEST(LowRankLadder, IsExpectedToFailToLeaveANearlySingularModelToTheDenseMethodWithinThreeAttempts) {
  pb::Job job = job_of(250'000);
  job.mutable_matrix()->mutable_computed()->set_has_points(true);
  auto next = scheduler::next_attempt(job, 3e-4);
  for (; next && next->method() == pb::LOW_RANK; next = scheduler::next_attempt(job)) {
    next->set_skeleton_levels(scheduler::skeleton_levels(job, *next, Settings()));
    next->set_compressed_bytes(kGiB);
    next->set_outcome("too_rough");
    *job.add_attempts() = *next;
  }
  ASSERT_TRUE(next);
  EXPECT_LE(job.attempts_size(), 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(job.attempts_size(), 3), "attempts_size");
}

TEST(LowRankLadder, StartsANoisyMatrixAtItsSamplesToleranceWithoutRoundsAndNeverTightensIt) {
  pb::Job job = job_of(250'000);
  pb::Attempt first = scheduler::next_attempt(job, 1e-2).value();
  EXPECT_EQ(first.tolerance(), 1e-2);
  EXPECT_EQ(scheduler::skeleton_levels(job, first, Settings()), 0);
  first.set_outcome("too_rough");
  *job.add_attempts() = first;
  EXPECT_EQ(scheduler::next_attempt(job)->method(), pb::DENSE);
}

TEST(LowRankLadder, SkipsSinglePrecisionForASuspectMatrix) {
  EXPECT_THAT(climb(job_of(50'000, 512), {"ill_conditioned", "inaccurate"}),
              ElementsAre("0.0003 512", "FP64", "FP64"));
}

TEST(LowRankLadder, GivesOnlyAVeryLargeMatrixWiderTiles) {
  EXPECT_EQ(scheduler::next_attempt(job_of(120'000), 3e-4)->panel_width(), 512);
  EXPECT_EQ(scheduler::next_attempt(job_of(250'000), 3e-4)->panel_width(), 1024);
}

TEST(LowRankLadder, RepeatsTheRungWhoseCheckpointWasLost) {
  EXPECT_THAT(climb(job_of(50'000, 512), {"too_rough", "checkpoint_lost"}),
              ElementsAre("0.0003 512", "3e-05 512", "3e-05 512"));
}

TEST(LowRankLadder, AFaultCostsNeitherARungNorItsRounds) {
  for (const char* outcome : {"checkpoint_lost", "diverged"}) {
    pb::Job job = job_of(105'000);
    pb::Attempt first = *scheduler::next_attempt(job, 3e-4);
    first.set_skeleton_levels(2), first.set_compressed_bytes(1), first.set_outcome(outcome);
    *job.add_attempts() = first;
    const pb::Attempt second = *scheduler::next_attempt(job);
    EXPECT_EQ(second.method(), pb::LOW_RANK);
    EXPECT_EQ(second.tolerance(), first.tolerance());
    EXPECT_EQ(scheduler::skeleton_levels(job, second, Settings()), 2);
  }
}

TEST(LowRankLadder, AnswersGrowthWithNarrowerTilesIfDenseIsForbidden) {
  EXPECT_THAT(climb(only_low_rank(job_of(4000, 256)), {"growth", "growth", "growth"}),
              ElementsAre("0.0003 256", "0.0003 64", "0.0003 16", "3e-05 16"));
}

TEST(LowRankLadder, TriesNarrowerTilesAfterAllDigitsOnlyIfElementsGrew) {
  for (const auto& [growth, attempts] : {std::pair(2., 3), {100., 4}}) {
    pb::Job job = only_low_rank(job_of(4000, 256));
    while (auto next = scheduler::next_attempt(job))
      next->set_outcome("inaccurate"), next->set_growth(growth), *job.add_attempts() = *next;
    EXPECT_EQ(job.attempts_size(), attempts) << growth;
  }
}

TEST(LowRankLadder, NeverNarrowsItsTilesToAFewColumns) {
  EXPECT_THAT(climb(only_low_rank(job_of(140, 20)), {"growth", "growth"}),
              ElementsAre("0.0003 20", "0.0003 8", "3e-05 8"));
}

TEST(LowRankLadder, EndsSoonAndNeverGoesDenseIfThatIsForbidden) {
  const std::array outcomes{"too_rough", "growth", "inaccurate", "ill_conditioned", "out_of_memory"};
  std::mt19937 random(1);
  for (const Index n : {1, 2, 33, 601, 4000, 250'000, 2'000'000}) {
    for (const Index asked : {0, 1, 3, 512, 1 << 30}) {
      for (Index trial = 0; trial < 100; ++trial) {
        pb::Job job = only_low_rank(job_of(n, asked));
        while (auto next = scheduler::next_attempt(job)) {
          ASSERT_LT(job.attempts_size(), 5);
          ASSERT_EQ(next->method(), pb::LOW_RANK);
          ASSERT_TRUE(1 <= next->panel_width() && next->panel_width() <= std::min<Index>(n, 1024));
          next->set_outcome(outcomes[random() % outcomes.size()]);
          *job.add_attempts() = *next;
        }
        EXPECT_THAT(scheduler::exhausted_reason(job), HasSubstr("allow the dense method"));
      }
    }
  }
}

TEST(LowRankLadder, SamplesOnlyALargeJobThatLeavesTheMethodOpenAndHasNotBegun) {
  const Settings settings;
  EXPECT_TRUE(scheduler::is_worth_sampling(job_of(settings.low_rank_from_n), settings));
  EXPECT_FALSE(scheduler::is_worth_sampling(job_of(settings.low_rank_from_n - 1), settings));
  EXPECT_FALSE(scheduler::is_worth_sampling(job_of(50'000, 0, true), settings));
  EXPECT_FALSE(scheduler::is_worth_sampling(job_of(50'000, 32), settings));
  EXPECT_FALSE(scheduler::is_worth_sampling(only_low_rank(job_of(50'000)), settings));
  pb::Job begun = job_of(50'000);
  begun.add_attempts();
  EXPECT_FALSE(scheduler::is_worth_sampling(begun, settings));
}

TEST(LowRankLadder, ReusesFactorsOnlyOfAMethodThatTheJobAllows) {
  const pb::Attempt low_rank = scheduler::next_attempt(job_of(50'000), 3e-4).value();
  pb::Job dense = job_of(50'000);
  dense.mutable_options()->set_method(pb::DENSE);
  EXPECT_TRUE(scheduler::may_reuse(job_of(50'000), low_rank));
  EXPECT_FALSE(scheduler::may_reuse(dense, low_rank));
  EXPECT_FALSE(scheduler::may_reuse(job_of(50'000, 0, true), low_rank));
  EXPECT_FALSE(scheduler::may_reuse(only_low_rank(job_of(50'000)), attempt_of(pb::FP32, 256)));
}

struct End {
  std::string outcome;
  Index passes = 0;
  double condition = 0;
};

// The rungs of a large model, where the FP64 rung may be used.
std::vector<std::string> climb_with_fp64(pb::Job& job, const std::vector<End>& ends) {
  std::vector<std::string> rungs;
  for (auto next = scheduler::next_attempt(job, 3e-4, true); next;
       next = scheduler::next_attempt(job, {}, true)) {
    if (next->method() == pb::LOW_RANK) next->set_skeleton_levels(scheduler::skeleton_levels(job, *next, {}));
    rungs.push_back(fmt::format("{} {}{}", pb::Method_Name(next->method()),
                                pb::Precision_Name(next->precision()),
                                next->skeleton_levels() > 0 ? " rounds" : ""));
    if (scheduler::is_fp64_rung(*next)) rungs.back() += fmt::format(" {:.0e}", next->fine_tolerance());
    if (rungs.size() > ends.size()) break;
    const End& end = ends[rungs.size() - 1];
    next->set_outcome(end.outcome), next->set_passes(end.passes), next->set_compressed_bytes(end.passes);
    job.mutable_accuracy()->set_condition_estimate(end.condition);
    *job.add_attempts() = *next;
  }
  return rungs;
}

std::vector<std::string> climb_with_fp64(const std::vector<End>& ends) {
  pb::Job job = job_of(50'000);
  return climb_with_fp64(job, ends);
}

constexpr const char* kFirst = "LOW_RANK FP32 rounds";

TEST(Ladder, GivesTheFp64RungACopyThatShowsTheSoftnessThatWasMeasured) {
  EXPECT_THAT(climb_with_fp64({{"penalties"}}), ElementsAre(kFirst, "LOW_RANK FP64 rounds 3e-10"));
  EXPECT_THAT(climb_with_fp64({{"too_soft", 4, 1e10}}), ElementsAre(kFirst, "LOW_RANK FP64 rounds 1e-12"));
  EXPECT_THAT(climb_with_fp64({{"ill_conditioned", 7, 1e12}}),
              ElementsAre(kFirst, "LOW_RANK FP64 rounds 1e-14"));
}

TEST(Ladder, SparesTheFp64RungWhatOnlyDenseFactorsCanJudgeOrWhatDoesNotCompress) {
  const End nearly_singular{"ill_conditioned", 8, 7e15};
  EXPECT_THAT(climb_with_fp64({nearly_singular, nearly_singular}),
              ElementsAre(kFirst, "LOW_RANK FP32", "DENSE FP64"));
  EXPECT_THAT(climb_with_fp64({{"scattered"}}), ElementsAre(kFirst, "DENSE FP32"));
}

TEST(Ladder, TakesTheFp64RungOnceAndThenGoesOnAsIfNothingHadGivenWay) {
  const End soft{"too_soft", 4, 1e10}, rough{"too_rough", 9};
  const char* const tight = "LOW_RANK FP64 rounds 1e-12";
  EXPECT_THAT(climb_with_fp64({soft, {"out_of_memory"}, {"ill_conditioned", 30, 1e12}}),
              ElementsAre(kFirst, tight, "LOW_RANK FP32", "DENSE FP64"));
  EXPECT_THAT(climb_with_fp64({soft, rough, rough}),
              ElementsAre(kFirst, tight, "LOW_RANK FP64 1e-12", "DENSE FP64"));
  EXPECT_THAT(climb_with_fp64({soft, {"checkpoint_lost"}}),
              ElementsAre(kFirst, tight, "LOW_RANK FP64 rounds 1e-12"));
}

TEST(Ladder, KeepsTheFp64RungIfItsRoundsGaveOtherNumbersWhenTheyRanAgain) {
  EXPECT_THAT(climb_with_fp64({{"too_soft", 4, 1e10}, {"inaccurate"}}),
              ElementsAre(kFirst, "LOW_RANK FP64 rounds 1e-12", "LOW_RANK FP64 1e-12"));
}

TEST(Ladder, LeavesALargeModelWithNoOtherMethodItsTighterTilesIfTheFp64RungWasTooRough) {
  pb::Job job = only_low_rank(job_of(50'000));
  const End rough{"too_rough", 9, 1e5};
  climb_with_fp64(job, {{"too_soft", 4, 1e5}, rough, rough, rough, rough});
  EXPECT_EQ(job.attempts().rbegin()->tolerance(), 3e-5);
}

TEST(Ladder, BlamesTheMemoryAndNotTheSupportsIfTheFp64RungDidNotFit) {
  pb::Job job = job_of(50'000);
  job.set_too_large_for_dense(true);
  climb_with_fp64(job, {{"too_soft", 4, 1e10}, {"out_of_memory"}, {"ill_conditioned", 30, 1e12}});
  job.mutable_attempts(1)->set_detail("the factors outgrew the memory of a1");
  job.mutable_attempts(2)->set_detail("The model may be free to move");
  for (const std::string& reason :
       {scheduler::too_large_reason(job), scheduler::exhausted_reason(only_low_rank(job))})
    EXPECT_THAT(reason,
                testing::AllOf(HasSubstr("outgrew the memory"), testing::Not(HasSubstr("free to move"))));
}

TEST(Ladder, TriesTheFp64RungBeforeGoingDenseIfALargeModelLostItsProbe) {
  const End lost{"inaccurate", 6};
  EXPECT_THAT(climb_with_fp64({lost, lost}),
              ElementsAre(kFirst, "LOW_RANK FP32", "LOW_RANK FP64 rounds 1e-12"));
}

TEST(Ladder, KeepsFp64LowRankFactorsFromFormatFourAndFromAJobThatAsksForDenseOnes) {
  pb::Job job = job_of(50'000);
  climb_with_fp64(job, {{"ill_conditioned", 7, 1e12}});
  EXPECT_EQ(least_format(job), 4);
  EXPECT_FALSE(scheduler::is_fp64_rung(scheduler::next_attempt(job).value()));

  *job.add_attempts() = scheduler::next_attempt(job, {}, true).value();
  EXPECT_EQ(least_format(job), 5);
  EXPECT_TRUE(scheduler::may_reuse(job_of(50'000), job.attempts(1)));
  EXPECT_FALSE(scheduler::may_reuse(job_of(50'000, 0, true), job.attempts(1)));
}

}  // namespace
}  // namespace farsolve::job
