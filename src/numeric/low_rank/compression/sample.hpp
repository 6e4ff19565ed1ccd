#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

inline constexpr Index kSampleRows = 64;

// Whether the matrix that these consecutive rows come from is worth ordering and compressing. It takes a few
// milliseconds, and may be wrong either way, which costs only time.
template <Entry E>
bool looks_compressible(RowBlock<E> sample);

}  // namespace farsolve::numeric::low_rank
