#pragma once

#include "numeric/kernels/kernels.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"
#include "numeric/low_rank/ordering/untying.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric::low_rank {

// All that is decided about a matrix before it is compressed. What is tiled and factored is
// T = W·(R'·A·C')[tiling.rows, tiling.columns]·Qᴴ, where R' and C' are the balancing.
struct Analysis {
  Scaling scaling;    // gives the S that refinement and the gate work with
  Scaling balancing;  // by the rows' sums
  Tiling tiling;
  Untying untying = {};         // W
  Untying column_untying = {};  // Q
  // Large entries lie far from the diagonal, so many that the factors would fill in. It is not encoded.
  bool has_strays = false;
  // Many rows have penalties that no tie removes, or some ties are too tight, so only lifted rows in FP64
  // will serve. Nor is this.
  bool has_chains = false;

  // The tiling and both untyings. Decoding throws Failure.
  Buffer encode_order() const;
  void decode_order(Index n, const Buffer& bytes);

  bool has_ties() const { return !untying.ties.empty() || !column_untying.ties.empty(); }
  double largest_weight() const;  // of the ties, or 1
  // For a RemoteSystem. This must outlive them. Rows that were `lifted` (lifting.hpp) count as tied.
  template <Entry E>
  std::optional<Ties<E>> ties(bool lifted = false) const;

  // For any copy of the tiled matrix T: op(S)⁻¹ = out_of ∘ op(T)⁻¹ ∘ into.
  template <Entry E>
  Matrix<E> into_tiled(Op op, View<const E> b) const;
  template <Entry E>
  Matrix<E> out_of_tiled(Op op, Matrix<E> y) const;  // overwrites y

  // What the sweeps through the factors start from, given B; and op(S)⁻¹·B, given what they end with.
  template <Entry E, Scalar T = LowPrecision<E>>
  Matrix<T> to_positions(Op op, View<const E> b) const;
  template <Entry E, Scalar T = LowPrecision<E>>
  Matrix<E> from_positions(Op op, In<T> y) const;
};

}  // namespace farsolve::numeric::low_rank
