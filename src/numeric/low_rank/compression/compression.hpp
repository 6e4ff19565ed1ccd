#pragma once

#include "numeric/low_rank/compression/tile.hpp"

namespace farsolve::numeric::low_rank {

// The widest tile that can be compressed.
inline constexpr Index kWidestTile = 1280;

// Those that keep a number of T as it is.
template <Scalar T>
inline constexpr Index kAllBits = 8 * sizeof(RealOf<T>);

// How rough the factors may be.
struct Accuracy {
  double tolerance = 3e-4;  // of each tile, relative, in the Frobenius norm
  Index bits = 16;  // of each number that is sent or kept: 16 or 32, and 64 if the factors are in FP64
  // A fainter tile is treated as if it had this norm. The matrix's largest entries are about 1, and the
  // digits of a faint tile matter less than those of a heavy one.
  double least_norm = 1;
  // Unless zero, a tile of A is compressed from so many samples of each row, and from its skeleton rows.
  Index samples = 0;
  // Unless zero, A is also kept with this tolerance, as the *fine copy* that refinement iterates on.
  double fine_tolerance = 0;

  bool is_fp64() const { return bits == 64; }
  // In FP64 a heavier tile counts as no heavier than the matrix's ordinary entries make one: it has
  // penalties, and the small entries beside them matter as much as any.
  double allowed_error(double norm) const {
    constexpr double kHeaviest = 1, kRounding = 0x1p-50;
    if (!is_fp64()) return tolerance * std::max(norm, least_norm);
    return std::max(tolerance * std::max(std::min(norm, kHeaviest), least_norm), kRounding * norm);
  }
};

// Calls `body` with a value of the type that the rough tiles and the factors have.
template <Entry E>
auto with_rough_scalar(const Accuracy& accuracy, const auto& body) {
  return accuracy.is_fp64() ? body(E{}) : body(LowPrecision<E>{});
}

// Faint tiles matter more if there are many `blocks`, since their errors add up.
Accuracy accuracy_among(Index blocks, Accuracy accuracy);
// For the tiles in the rows or columns of this diagonal tile. They matter more still if its inverse magnifies
// errors greatly, as a resonant antenna's does.
template <Scalar T>
Accuracy accuracy_beside(View<const T> diagonal, Index blocks, Accuracy accuracy);
// The finest that any diagonal tile calls for.
Accuracy accuracy_beside_any(Index blocks, Accuracy accuracy);

// A tile within about the allowed error of A, or A expanded if no such tile is worth having. The result may
// be A's own matrix. A zero row stays zero.
template <Scalar T>
Tile<T> compress(const Tile<T>& a, Accuracy accuracy);
template <Scalar T>
Tile<T> compress(const Tile<T>& a, double tolerance) {
  return compress(a, Accuracy{.tolerance = tolerance});
}

}  // namespace farsolve::numeric::low_rank
