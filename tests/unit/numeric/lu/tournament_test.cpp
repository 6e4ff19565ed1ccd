#include "numeric/lu/tournament.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {
namespace {

Proposal<double> propose_rows(View<const double> panel, Index first, Index end) {
  std::vector<Index> ids(end - first);
  std::iota(ids.begin(), ids.end(), first);
  return propose(panel.row_range(first, end), ids);
}

TEST(Tournament, WinnersAreOriginalRowsInPivotOrder) {
  const auto panel = gaussian(300, 12, 1);
  const std::vector proposals{propose_rows(panel, 0, 100), propose_rows(panel, 100, 300)};
  const Proposal<double> winners = merge<double>(proposals);
  ASSERT_EQ(winners.ids.size(), 12);
  for (Index k = 0; k < 12; ++k) {
    EXPECT_EQ(distance<double>(winners.rows.row_range(k, k + 1), panel.block(winners.ids[k], 0, 1, 12)), 0);
  }
  EXPECT_THAT(pivot_order<double>(winners.rows), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
}

TEST(Tournament, IsPartialPivotingWhenEveryRowIsProposed) {
  const auto panel = gaussian(60, 8, 2);
  std::vector<Proposal<double>> proposals;
  for (Index first = 0; first < 60; first += 5) proposals.push_back(propose_rows(panel, first, first + 5));
  EXPECT_EQ(merge<double>(proposals).ids, pivot_order<double>(panel));
}

TEST(Tournament, FindsFullRankAmongEmptyShortZeroAndRankDeficientProposals) {
  // Rows 0..19 are zero, rows 20..39 span the last three columns only, and rows 40..42 the first three.
  const auto panel = gaussian(43, 6, 3);
  for (Index j = 0; j < 6; ++j) std::fill_n(panel.column(j), j < 3 ? 40 : 20, 0);
  const std::vector proposals{Proposal<double>{}, propose_rows(panel, 0, 0), propose_rows(panel, 0, 20),
                              propose_rows(panel, 20, 40), propose_rows(panel, 40, 43)};
  const Proposal<double> winners = merge<double>(proposals);
  EXPECT_THAT(winners.ids, testing::IsSupersetOf({40, 41, 42}));
  EXPECT_FALSE(SquareLu<double>(winners.rows).singular());
}

TEST(Tournament, OfNoRowsHasNoWinners) {
  const std::vector proposals{propose_rows(gaussian(0, 4, 4), 0, 0)};
  EXPECT_THAT(merge<double>(proposals).ids, testing::IsEmpty());
}

}  // namespace
}  // namespace farsolve::numeric
