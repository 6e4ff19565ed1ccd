#include "numeric/low_rank/ordering/lifting.hpp"

#include <algorithm>
#include <cmath>
#include <random>

#include "core/median.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// A row of a chain has so many entries that are so much larger than its least known one.
constexpr Index kFewestSpikes = 3;
constexpr double kSpike = 1e4;
// Refinement makes up for so many such rows.
constexpr Index kFewRows = 24;
// The rounding of a tied row's residual, times the tie's weight, times the error of a copy of six digits, is
// a floor under every other row's. From this weight on it is above full accuracy (journal/4401).
constexpr double kTightestInSingles = 3e8;

// Among one column in so many, a row's entry of this rank is an ordinary one, unless it has 60 penalties.
constexpr Index kColumnsPerSample = 16, kOrdinaryRank = 8;
constexpr int kHiding = -200;
// Powers of two. Graded meshes make rows differ by less than the first, and beyond the second a penalty has
// left too few digits of the entries that it was added to.
constexpr int kLeastLift = 7, kMostLift = 36;

Scaling with_most_columns_hidden(Scaling scaling) {
  std::mt19937_64 random(5);
  for (int& exponent : scaling.col_exponents) exponent += random() % kColumnsPerSample == 0 ? 0 : kHiding;
  return scaling;
}

// Zero for a row whose sample does not fill its list: it is sparse, and has no ordinary entries to lose.
double ordinary_size(const Neighbours& sampled, Index row) {
  const bool is_full = std::ssize(sampled.columns(row)) == kNeighbours &&
                       sampled.size(row, kNeighbours - 1) > std::ldexp(1.0, kHiding / 2);
  return is_full ? sampled.size(row, kOrdinaryRank) : 0;
}

std::vector<int> lifts_for(const Neighbours& sampled) {
  std::vector<double> sizes;
  for (Index row = 0; row < sampled.n(); ++row) {
    if (const double size = ordinary_size(sampled, row); size > 0) sizes.push_back(size);
  }
  std::vector<int> lifts(sampled.n());
  if (sizes.empty()) return lifts;
  const double usual = median(std::move(sizes));
  for (Index row = 0; row < sampled.n(); ++row) {
    const double size = ordinary_size(sampled, row);
    const int lift = size > 0 ? std::ilogb(usual / size) : 0;
    lifts[row] = lift < kLeastLift ? 0 : std::min(lift, kMostLift);
  }
  return lifts;
}

}  // namespace

bool has_chains(const Analysis& analysis, const Neighbours& neighbours) {
  Index count = 0;
  for (Index position = 0; position < neighbours.n(); ++position) {
    const Index row = analysis.tiling.rows[position];
    count += std::ssize(neighbours.columns(row)) == kNeighbours &&
             neighbours.size(row, kFewestSpikes - 1) >= kSpike * neighbours.size(row, kNeighbours - 1) &&
             analysis.untying.ties_between(position, position + 1).empty();
  }
  return count > kFewRows || analysis.largest_weight() >= kTightestInSingles;
}

void lift(const Surveyor& surveyor, Analysis& analysis) {
  const Neighbours sampled = surveyor.find_neighbours(with_most_columns_hidden(analysis.balancing));
  surveyor.compute([&] {
    const std::vector<int> lifts = lifts_for(sampled);
    for (Index row = 0; row < sampled.n(); ++row) analysis.balancing.row_exponents[row] += lifts[row];
    std::erase_if(analysis.untying.ties, [&](const Tie& tie) {
      return std::ranges::any_of(std::span(analysis.tiling.rows).subspan(tie.first, tie.count),
                                 [&](Index row) { return lifts[row] > 0; });
    });
  });
}

}  // namespace farsolve::numeric::low_rank
