#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// Of a matrix that is a smooth kernel plus noise. Zero, if no floor shows.
struct NoiseFloors {
  double relative = 0;  // to each entry
  double absolute = 0;  // to the largest entry of each row
};

// From rows in any order. A slow decay of the singular values, as of short waves, is no evidence: they must
// fall and then stay level.
template <Entry E>
NoiseFloors find_noise_floors(RowBlock<E> sample);

}  // namespace farsolve::numeric::low_rank
