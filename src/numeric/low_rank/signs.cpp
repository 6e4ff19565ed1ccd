#include "numeric/low_rank/signs.hpp"

#include "numeric/refinement/determinant.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// As it was packed, since that is what solves use.
bool is_negative(const PackedTiles& inverse) {
  if (inverse.is_fp64()) return SquareLu<double>(expand(inverse.unpack<double>(0))).is_negative();
  return SquareLu<double>(converted<double, float>(expand(inverse.unpack<float>(0)))).is_negative();
}

}  // namespace

bool is_negative(const Analysis& analysis) {
  bool negative = is_odd(analysis.tiling.rows) != is_odd(analysis.tiling.columns);
  for (const Untying* untying : {&analysis.untying, &analysis.column_untying}) {
    for (const Tie& tie : untying->ties)
      negative ^= SquareLu<Complex>({tie.weights.data(), tie.count, tie.count, tie.count}).is_negative();
  }
  return negative;
}

bool is_negative(const skeleton::GroupFactors& group) { return is_negative(group.inverse()); }

bool is_negative(const Panel& panel) {
  return is_negative(panel.inverse) != (panel.lower.pivots().losers.size() % 2 == 1);
}

}  // namespace farsolve::numeric::low_rank
