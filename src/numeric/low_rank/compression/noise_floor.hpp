#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// Whether these rows of a matrix, in any order, are a smooth kernel plus more noise than a tile may leave
// out. A slow decay of the singular values, as of short waves, is no evidence: they must fall and then stay
// level.
template <Entry E>
bool has_noise_floor(RowBlock<E> sample);

}  // namespace farsolve::numeric::low_rank
