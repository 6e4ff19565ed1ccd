#include "scheduler/cost_model.hpp"

#include <gtest/gtest.h>

#include "numeric/low_rank/fine/strip.hpp"
#include "scheduler/low_rank_cost_model.hpp"

namespace farsolve::scheduler {
namespace {

Hardware small_machines(Index count) {
  return {.speed = {54e9, 220e9}, .worker_bytes_per_s = 120e6, .workers = count, .sites = 4};
}

Team arranged(Index n, const Hardware& hardware) {
  return arrange({n, pb::FP32}, {.workers = hardware.workers, .sites = hardware.sites}, hardware);
}

TEST(Cost, DistantSitesGetWiderPanels) {
  Hardware near = small_machines(16), far = near;
  near.round_trip = Seconds(0.001);
  far.round_trip = Seconds(0.25);
  EXPECT_LT(arranged(12'000, near).panel_width, arranged(12'000, far).panel_width);
}

TEST(Cost, TheFullSizeGetsASquareGridAndTheWidestPanel) {
  const Hardware hardware = small_machines(256);
  for (const Index n : {150'000, 250'000}) {
    EXPECT_EQ(arranged(n, hardware).groups, 16);
    EXPECT_EQ(arranged(n, hardware).panel_width, 1024);
  }
}

TEST(Cost, PanelsFitTheWorkersMemoryAtAnyDistance) {
  Hardware hardware = small_machines(16);
  hardware.round_trip = Seconds(3);
  EXPECT_EQ(arranged(32'000, hardware).panel_width, 512);
}

TEST(Cost, AComplexMatrixTakesFourTimesTheArithmeticAndTwiceTheTransfers) {
  const auto ratio = [](const Hardware& hardware) {
    const Team team{.workers = 16, .sites = 4, .groups = 4, .panel_width = 1024};
    return cost_of({100'000, pb::FP32, pb::COMPLEX128}, team, hardware).factoring /
           cost_of({100'000, pb::FP32}, team, hardware).factoring;
  };
  EXPECT_NEAR(ratio({.speed = {1e8, 2e8}, .workers = 16, .sites = 4}), 4, 0.05);
  EXPECT_NEAR(ratio({.worker_bytes_per_s = 1e4, .workers = 16, .sites = 4}), 2, 0.05);
}

TEST(Cost, ThePanelWidthThatWasAskedForStays) {
  EXPECT_EQ(arrange({64'000}, {.workers = 64, .sites = 4, .panel_width = 7}, small_machines(64)).panel_width,
            7);
}

TEST(Cost, AFewJobsTeachItToPredictAnotherOnSlowLinks) {
  Hardware truth = small_machines(64), believed = truth;
  truth.link_bytes_per_s = 25e6;
  const auto error_at = [&](Index n) {
    const Team team = arranged(n, believed);
    return cost_of({n, pb::FP32}, team, believed).total() / cost_of({n, pb::FP32}, team, truth).total();
  };
  ASSERT_LT(error_at(56'000), 0.7);
  for (const Index n : {64'000, 32'000, 48'000, 24'000, 64'000, 40'000}) {
    const Team team = arranged(n, believed);
    learn(believed, {n, pb::FP32}, team, cost_of({n, pb::FP32}, team, truth), 0.4);
  }
  EXPECT_NEAR(error_at(56'000), 1, 0.2);
}

TEST(CostModel, AMatrixTooSmallForSketchesHasAFineCopySinceItMayBeAHardModel) {
  const auto tolerance_for = [](Index n, Index workers) {
    const Hardware hardware{.speed = {65e9, 130e9},
                            .worker_bytes_per_s = 200e6,
                            .link_bytes_per_s = 5e9,
                            .workers = workers,
                            .sites = 4,
                            .memory = 3 * kGiB};
    return low_rank::fine_tolerance_for({n, pb::FP32, pb::FLOAT64, pb::LOW_RANK}, 1,
                                        {.workers = workers, .sites = 4, .panel_width = 512}, hardware);
  };
  for (const Index workers : {4, 16}) {
    EXPECT_GT(tolerance_for(16'000, workers), 0) << workers;
    EXPECT_EQ(tolerance_for(4'000, workers), 0) << workers;
  }
}

TEST(CostModel, AFineCopyIsKeptOnlyWhereItPays) {
  const auto tolerance_for = [](Index n, Index right_hand_sides, const auto& change) {
    Hardware hardware{.speed = {65e9, 130e9},
                      .worker_bytes_per_s = 120e6,
                      .link_bytes_per_s = 5e9,
                      .workers = 256,
                      .sites = 4,
                      .memory = 4 * kGiB * 5 / 6};
    change(hardware);
    return low_rank::fine_tolerance_for(
        {n, pb::FP32, pb::FLOAT64, pb::LOW_RANK}, right_hand_sides,
        {.workers = 256, .sites = 4, .panel_width = std::max<Index>(512, n / 245)}, hardware);
  };
  const auto usual = [](Hardware&) {};
  EXPECT_GT(tolerance_for(250'000, 1, usual), 0);
  EXPECT_EQ(tolerance_for(64'000, 1, usual), 0);
  EXPECT_EQ(tolerance_for(250'000, 1, [](Hardware& slow) { slow.link_bytes_per_s = 25e6; }), 0);
  EXPECT_EQ(tolerance_for(250'000, 1, [](Hardware& small) { small.memory = 500 * kMiB; }), 0);
  EXPECT_LT(tolerance_for(250'000, 500, usual), tolerance_for(250'000, 1, usual));
}

TEST(CostModel, ACodedMatrixOnALargeTeamHasAFineCopyOfSixDigits) {
  const Hardware hardware{.speed = {65e9, 130e9},
                          .worker_bytes_per_s = 120e6,
                          .link_bytes_per_s = 5e9,
                          .workers = 256,
                          .sites = 4,
                          .memory = 4 * kGiB * 5 / 6};
  Problem problem{60'000, pb::FP32, pb::COMPLEX128, pb::LOW_RANK};
  const Team team{.workers = 92, .sites = 4, .panel_width = 600};
  EXPECT_EQ(low_rank::fine_tolerance_for(problem, 1, team, hardware), 0);
  problem.is_coded = true;
  EXPECT_EQ(low_rank::fine_tolerance_for(problem, 1, team, hardware), numeric::low_rank::kSixDigits);
}

TEST(CostModel, KeepsAFineCopyOfRowsThatOneSiteMustReadFromItsDisks) {
  const Hardware hardware{.speed = {65e9, 130e9},
                          .worker_bytes_per_s = 120e6,
                          .link_bytes_per_s = 125e6,
                          .workers = 248,
                          .sites = 4,
                          .memory = 4 * kGiB * 3 / 4};
  const Problem problem{250'000, pb::FP32, pb::FLOAT64, pb::LOW_RANK, {}, true};
  EXPECT_GT(low_rank::fine_tolerance_for(problem, 1, {.workers = 62, .panel_width = 1024}, hardware), 0);
}

}  // namespace
}  // namespace farsolve::scheduler
