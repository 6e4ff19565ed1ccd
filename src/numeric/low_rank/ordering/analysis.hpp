#pragma once

#include "numeric/kernels/kernels.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"
#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// All that is decided about a matrix before it is compressed.
struct Analysis {
  Scaling scaling;    // gives the S that refinement and the gate work with, as for dense factors
  Scaling balancing;  // by the rows' sums: gives the matrix that is tiled and factored
  Tiling tiling;

  // What the sweeps through the factors start from, given B; and op(S)⁻¹·B, given what they end with.
  template <Entry E>
  Matrix<LowPrecision<E>> to_positions(Op op, View<const E> b) const;
  template <Entry E>
  Matrix<E> from_positions(Op op, View<const LowPrecision<E>> y) const;
};

}  // namespace farsolve::numeric::low_rank
