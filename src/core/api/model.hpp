#pragma once

#include <algorithm>

#include "core/units.hpp"

// A model is sent as one file: its program, followed by its data.
namespace farsolve {

inline constexpr Bytes kModelPartBytes = 8 * kMiB;
// Every worker holds the file in memory while it runs the model.
inline constexpr Bytes kMaxModelBytes = 256 * kMiB;

// A kernel often gives the entries of 2, 3, 4 or 6 rows together, and a part does not separate them. A small
// matrix has shorter parts, so that there are enough to deal.
constexpr Index computed_rows_per_part(Index n) { return std::clamp<Index>(n / 32, 1, 24); }

}  // namespace farsolve
