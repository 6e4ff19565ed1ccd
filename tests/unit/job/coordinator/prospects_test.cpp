#include "job/coordinator/low_rank/prospects.hpp"

#include <gtest/gtest.h>

#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Resources kSixteen{.ring = 8, .workers = 16, .sites = 4},
    kFullSize{.ring = 32, .workers = 256, .sites = 4};
// The usual pivots of an elastic body, of a logarithmic kernel, and of a Gaussian one.
constexpr double kFirm = 2e-2, kDoubtful = 5e-4, kDrowned = 7e-6;

// The number of panels after which an attempt is given up. The density is a function of the share done.
std::optional<Index> given_up_after(Index n, Resources resources, double pivot, const auto& density) {
  pb::Job job;
  job.set_n(n);
  const pb::Attempt attempt = scheduler::first_attempt(job, pb::LOW_RANK);
  const Tiling tiling = Tiling::natural(n, attempt.panel_width());
  std::map<Index, wire::PanelReport> panels;
  for (Index step = 0; step < tiling.blocks(); ++step) {
    panels[step].set_usual_pivot(step == 0 ? pivot : kFirm);
    panels[step].set_density(density(double(step) / double(tiling.blocks())));
    if (poor_prospects(attempt, tiling, panels, resources)) return step + 1;
  }
  return std::nullopt;
}

auto steady(double density) {
  return [density](double) { return density; };
}

// From 5% to dense within this share of the steps.
auto filling_by(double share) {
  return [share](double done) { return std::min(1.0, 0.05 + done / share); };
}

TEST(Prospects, LetAModelWithThreeTimesTheBridgesRanksRunToItsEnd) {
  EXPECT_FALSE(given_up_after(4000, kSixteen, kFirm, steady(1)));
  EXPECT_FALSE(given_up_after(32'000, kSixteen, kFirm, steady(0.35)));
  EXPECT_FALSE(given_up_after(64'000, {.ring = 32, .workers = 64, .sites = 4}, kFirm, steady(0.22)));
  EXPECT_FALSE(given_up_after(250'000, kFullSize, kFirm, steady(0.1)));
}

TEST(Prospects, MindNeitherAFewDensePanelsNorADenseEnd) {
  EXPECT_FALSE(
      given_up_after(250'000, kFullSize, kFirm, [](double done) { return done < 0.008 ? 1 : 0.03; }));
  EXPECT_FALSE(given_up_after(250'000, kFullSize, kFirm, [](double done) { return done > 0.8 ? 1 : 0.03; }));
}

TEST(Prospects, LetADenseRootRunUnlessItIsMuchOfTheMatrix) {
  std::map<Index, wire::PanelReport> panels;
  for (Index step = 0; step < 3; ++step) panels[step].set_usual_pivot(kDrowned), panels[step].set_density(1);
  pb::Attempt attempt;
  attempt.set_tolerance(3e-4);
  EXPECT_FALSE(poor_prospects(attempt, Tiling::natural(40'000, 512), panels, kFullSize, 250'000));
  EXPECT_TRUE(poor_prospects(attempt, Tiling::natural(170'000, 1024), panels, kFullSize, 250'000));
}

TEST(Prospects, EndAnAttemptWithDrownedPivotsAtItsFirstPanel) {
  EXPECT_EQ(given_up_after(32'000, kSixteen, kDrowned, steady(0.05)), 1);
}

TEST(Prospects, EndAnAttemptWhoseRanksGrowOnceDenseIsQuickerThanTheRest) {
  EXPECT_LT(given_up_after(32'000, kSixteen, kFirm, filling_by(0.1)).value(), 12);
  EXPECT_LT(given_up_after(250'000, kFullSize, kFirm, filling_by(0.5)).value(), 40);
  EXPECT_FALSE(given_up_after(32'000, kSixteen, kFirm, filling_by(0.8)));
}

TEST(Prospects, GiveDoubtfulPivotsAChanceOnlyIfItIsCheap) {
  EXPECT_FALSE(given_up_after(32'000, kSixteen, kDoubtful, steady(0.1)));
  EXPECT_FALSE(given_up_after(250'000, kFullSize, kDoubtful, steady(0.03)));
  EXPECT_EQ(given_up_after(32'000, kSixteen, kDoubtful, steady(0.35)), 3);
}

}  // namespace
}  // namespace farsolve::job::low_rank
