#include "node/pieces/even_homes.hpp"

#include <algorithm>
#include <numeric>
#include <queue>

#include "core/error.hpp"

namespace farsolve::node {

// The largest first, each to the turn that has least: Graham, "Bounds on multiprocessing timing anomalies",
// SIAM J. Appl. Math. 17 (1969).
std::vector<Index> even_homes(std::span<const Index> turns, std::span<const Index> sizes) {
  require(!turns.empty(), "somebody has a turn");
  std::vector<Index> units(sizes.size()), homes(sizes.size());
  std::iota(units.begin(), units.end(), 0);
  std::ranges::stable_sort(units, std::greater{}, [&](Index unit) { return sizes[unit]; });
  using Load = std::pair<Index, Index>;  // its size, and the turn
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  for (Index turn = 0; turn < std::ssize(turns); ++turn) loads.emplace(0, turn);
  for (const Index unit : units) {
    const auto [load, turn] = loads.top();
    loads.pop(), loads.emplace(load + sizes[unit], turn);
    homes[unit] = turns[turn];
  }
  return homes;
}

}  // namespace farsolve::node
