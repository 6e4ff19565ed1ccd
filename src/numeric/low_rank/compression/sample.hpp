#pragma once

#include <optional>

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

inline constexpr Index kSampleRows = 64;
// So few tell most models from a random matrix, but show no noise.
inline constexpr Index kGlanceRows = 8;

// Whether the rows are sparse, and no two have a quarter of their columns in common, as neighbours would.
// Then each elimination fills in more tiles.
template <Entry E>
bool is_scattered(RowBlock<E> sample);

// The tolerance at which the matrix that these consecutive rows come from is worth ordering and compressing,
// if there is any. Noise in the entries loosens it. It takes some milliseconds, and may be wrong either way,
// which costs only time.
template <Entry E>
std::optional<double> tolerance_for(RowBlock<E> sample);

}  // namespace farsolve::numeric::low_rank
