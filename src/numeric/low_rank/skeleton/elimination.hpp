#pragma once

#include "numeric/low_rank/skeleton/interpolation.hpp"
#include "numeric/low_rank/skeleton/live_matrix.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// The block LU that eliminates a group's redundant unknowns. Tile 0 is for the skeleton, and tile i + 1 for
// part i of the halo. If a tile has low rank, its left factor is nearly orthonormal.
template <Scalar T>
struct Elimination {
  Matrix<T> inverse;                      // X_rr⁻¹
  std::vector<Tile<T>> lower;             // X_nr·X_rr⁻¹
  std::vector<Tile<T>> upper_transposed;  // X_rnᵀ
};

// An unknown whose row or column has no sound pivot among the redundant ones joins the skeleton. Returns
// nothing if that does not soon end, or if no redundant unknown is left. Each tile may miss `allowed`.
template <Scalar T>
std::optional<Elimination<T>> eliminate_soundly(Interpolation<T>& id, const LiveMatrix<T>& live,
                                                std::span<const Part> halo, Accuracy allowed);

// −X_nr·X_rr⁻¹·X_rn, in tiles: by row and then by column.
template <Scalar T>
std::vector<std::vector<Tile<T>>> schur_update(const Elimination<T>& elimination, Accuracy accuracy);

}  // namespace farsolve::numeric::low_rank::skeleton
