#include "job/coordinator/low_rank/fine_placement.hpp"

#include <gtest/gtest.h>

namespace farsolve::job::low_rank {
namespace {

FineLayout placed(Index workers, Index strips) {
  std::vector<lu::WorkerSlot> slots;
  for (Index worker = 0; worker < workers; ++worker) slots.push_back({.site = worker % 4, .threads = 1});
  Holders holders;
  for (Index strip = 0; strip < strips; ++strip) holders.push_back({strip % workers, (strip + 1) % workers});
  FineLayout layout = lay_out_fine_copy(slots, holders, {8 * kGiB, 1e-6, 2});
  deal_patches(slots, holders, 2, 0, layout);
  return layout;
}

TEST(FinePlacement, FewWorkersKeepTheirOwnStripsAndOneOthersEach) {
  const FineLayout layout = placed(16, 94);
  ASSERT_EQ(layout.patches(), 16);
  std::vector<Index> held(16);
  for (Index patch = 0; patch < layout.patches(); ++patch) {
    const std::vector<WorkerId>& holders = layout.holders[patch];
    ASSERT_EQ(holders.size(), 2u);
    EXPECT_TRUE(holders[0] != holders[1] && holders[0] % 4 == holders[1] % 4);
    for (const Index strip : layout.strips_of(patch)) EXPECT_EQ(strip % 16, holders[0]);
    ++held[holders[0]], ++held[holders[1]];
  }
  EXPECT_EQ(std::ranges::max(held), 2);
}

TEST(FinePlacement, ManyWorkersHaveAGrid) { EXPECT_GT(placed(64, 245).column_groups, 1); }

}  // namespace
}  // namespace farsolve::job::low_rank
