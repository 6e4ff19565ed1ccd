#pragma once

#include <vector>

#include "codec/base/numbers.hpp"
#include "codec/base/tile.hpp"

namespace farsolve::codec {

inline constexpr Small kLargestScale = 250;

// Entry [i][j] divided by 2^(rows[i] + cols[j]) is about 1. Rounding errors are then about equal throughout.
struct Scales {
  std::vector<Small> rows, cols;
};

// It reads every entry. A sample would miss the few large ones in a row of rounded zeros, and they would then
// take all the factors' digits.
Scales scales_of(ConstTile tile);

}  // namespace farsolve::codec
