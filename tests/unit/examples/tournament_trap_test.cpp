#include <gtest/gtest.h>

#include "examples/example.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/lu/tournament.hpp"

namespace farsolve::examples {
namespace {

using numeric::gather_rows;
using numeric::Matrix;

constexpr Index kN = 4001;
constexpr Index kColumns = 128;

Matrix<double> leading_columns() {
  const auto example = make_example("tournament-trap", kN, 1).value();
  Matrix<double> columns(kN, kColumns);
  std::vector<double> row(kN), b(1);
  for (Index i = 0; i < kN; ++i) {
    example->fill(i, row, b);
    for (Index j = 0; j < kColumns; ++j) columns(i, j) = row[j];
  }
  return columns;
}

// Deals runs of rows to the slices in turn, eliminates the leading columns by tournaments,
// and returns the largest entry of any A₂₁·A₁₁⁻¹.
double largest_multiplier(Index panel_width, Index slice_count, Index run = 64) {
  Matrix<double> a = leading_columns();
  std::vector<std::vector<Index>> slices(slice_count);
  for (Index i = 0; i < kN; ++i) slices[i / run % slice_count].push_back(i);

  double largest = 0;
  for (Index first = 0; first < kColumns; first += panel_width) {
    const auto panel = a.col_range(first, first + panel_width);
    const auto trailing = a.col_range(first + panel_width, kColumns);
    std::vector<numeric::Proposal<double>> proposals;
    for (const auto& ids : slices)
      proposals.push_back(numeric::propose<double>(gather_rows<double>(panel, ids), ids));
    const numeric::Proposal<double> winners = numeric::merge<double>(proposals);
    numeric::SquareLu<double>(winners.rows).solve_from_right(panel);
    largest = std::max(largest, numeric::max_abs<double>(panel));
    numeric::subtract_product(trailing, numeric::Op::plain, panel,
                              gather_rows<double>(trailing, winners.ids));
    for (const Index winner : winners.ids) {
      for (auto& ids : slices) std::erase(ids, winner);
    }
  }
  return largest;
}

TEST(TournamentTrap, CatchesAWideTournament) {
  for (const Index run : {16, 64, 250}) EXPECT_GT(largest_multiplier(128, 4, run), 1e17) << run;
}

TEST(TournamentTrap, SparesANarrowTournament) { EXPECT_LT(largest_multiplier(32, 4), 10); }
TEST(TournamentTrap, SparesPartialPivoting) { EXPECT_LT(largest_multiplier(128, 1), 10); }

}  // namespace
}  // namespace farsolve::examples
