#include "lu/dense/layout/placement.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "lu/dense/layout/rebalance.hpp"

namespace farsolve::lu {
namespace {

struct Dealt {
  Dealt(Index per_site, Index n) {
    for (SiteId site = 0; site < 4; ++site) worker_slots.insert(worker_slots.end(), per_site, {site});
    for (Index part = 0; part < n / 16; ++part) copies.push_back({part % 4, (part + 1) % 4});
    Grid grid(worker_slots);
    layout = grid.deal(n, 256, 16, copies);
    placement = grid.place(*layout);
  }

  SiteId site_of(TileId tile) const { return worker_slots[placement.holders[layout->number(tile)]].site; }

  std::vector<WorkerSlot> worker_slots;
  std::vector<std::vector<SiteId>> copies;
  std::optional<Layout> layout;
  Placement placement;
};

TEST(Placement, IsASquareGridWithEachPartFactoredWhereItIsStored) {
  const Dealt dealt(64, 64'000);
  EXPECT_EQ(dealt.layout->groups(), 16);
  for (Index part = 0; part < std::ssize(dealt.copies); ++part) {
    const Index group = dealt.layout->group_of_part()[part];
    EXPECT_EQ(dealt.layout->height(group), 4000);
    EXPECT_EQ(dealt.site_of({group, part % dealt.layout->steps()}), dealt.copies[part][0]);
  }
  EXPECT_EQ(std::set(dealt.placement.holders.begin(), dealt.placement.holders.end()).size(), 256);
}

TEST(Placement, BalancesRowsEvenWhenAllAreStoredAtOneSite) {
  Grid grid({{0}, {1}, {1}, {1}});
  const Layout layout = grid.deal(4000, 256, 10, std::vector<std::vector<SiteId>>(400, {0}));
  EXPECT_NEAR(layout.height(0), 1000, 40);
}

TEST(Placement, SpreadsALostSiteOverAllSurvivorsAndMovesNothingElse) {
  Dealt dealt(4, 32'000);
  const Layout& layout = *dealt.layout;
  std::vector<TileCopy> tile_copies(layout.tiles());
  for (Index number = 0; number < layout.tiles(); ++number) {
    if (dealt.placement.holders[number] >= 4) tile_copies[number] = {dealt.placement.holders[number], 60};
  }
  for (WorkerId lost = 0; lost < 4; ++lost) dealt.worker_slots[lost].threads = 0;
  const Placement repaired = replace_lost(layout, dealt.worker_slots, tile_copies, 60);

  std::vector<double> flops(16);
  for (Index number = 0; number < layout.tiles(); ++number) {
    EXPECT_EQ(repaired.holders[number], tile_copies[number].holder.value_or(repaired.holders[number]));
    flops[repaired.holders[number]] += layout.flops(layout.tile(number));
  }
  const auto [least, most] = std::minmax_element(flops.begin() + 4, flops.end());
  EXPECT_LT(*most, 1.1 * *least);
  EXPECT_EQ(*std::max_element(flops.begin(), flops.begin() + 4), 0);
}

TEST(Placement, KeepsALostWorkersTilesInItsTeamWhereBytesAreDear) {
  const auto strangers = [](double flops_per_element) {
    std::vector<WorkerSlot> worker_slots;
    for (Index worker = 0; worker < 16; ++worker)
      worker_slots.push_back({worker / 4, 1, 1, flops_per_element});
    Grid grid(worker_slots);
    const Layout layout = grid.deal(32'000, 512, 100, std::vector<std::vector<SiteId>>(320));
    std::vector<TileCopy> tile_copies;
    for (const WorkerId holder : grid.place(layout).holders)
      tile_copies.push_back({holder == 0 ? std::nullopt : std::optional(holder)});
    worker_slots[0].threads = 0;
    const auto holders = replace_lost(layout, worker_slots, tile_copies, 2).holders;
    // An early tile needs few multipliers, and is cheap anywhere.
    return std::count_if(holders.begin() + layout.steps() / 2, holders.begin() + layout.steps(),
                         [](WorkerId to) { return to >= 4; });
  };
  EXPECT_GT(strangers(kLeastFlopsPerElement), 0);
  EXPECT_EQ(strangers(20 * kLeastFlopsPerElement), 0);
}

TEST(Placement, ForPausesChangesHoldersSeldomAndStillFollowsTheSpeeds) {
  Grid grid({{0, 1, 1}, {0, 1, 0.5}, {0, 2, 1}, {0, 1, 0.5}}, 1);
  const Layout layout = grid.deal(6400, 100, 100, std::vector<std::vector<SiteId>>(64), true);
  std::vector<WorkerId> holders = grid.place(layout).holders;
  for (const auto& [worker, blocks] : {std::pair(0, 16), {1, 8}, {2, 32}, {3, 8}})
    EXPECT_EQ(std::ranges::count(holders, worker), blocks);
  holders.erase(std::unique(holders.begin(), holders.end()), holders.end());
  EXPECT_EQ(holders, (std::vector<WorkerId>{0, 1, 2, 3, 0, 1, 2, 3}));
}

TEST(Rebalance, LeavesAnEvenClusterAlone) {
  const Dealt dealt(4, 32'000);
  EXPECT_EQ(rebalance(*dealt.layout, dealt.placement, 10).holders, dealt.placement.holders);
}

TEST(Rebalance, WinsBackMostOfWhatASlowSiteCosts) {
  Dealt dealt(4, 32'000);
  const double healthy = time_to_finish(*dealt.layout, dealt.placement, 10);
  for (WorkerId worker = 0; worker < 4; ++worker) dealt.placement.worker_slots[worker].pace = 0.5;
  EXPECT_GT(time_to_finish(*dealt.layout, dealt.placement, 10), 1.9 * healthy);
  EXPECT_LT(time_to_finish(*dealt.layout, rebalance(*dealt.layout, dealt.placement, 10), 10), 1.35 * healthy);
}

}  // namespace
}  // namespace farsolve::lu
