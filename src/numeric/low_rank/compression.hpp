#pragma once

#include "numeric/low_rank/tile.hpp"

namespace farsolve::numeric::low_rank {

// The widest tile that can be compressed.
inline constexpr Index kWidestTile = 1280;

// How rough the factors may be.
struct Accuracy {
  double tolerance = 1e-3;  // of each tile, relative, in the Frobenius norm
  Index bits = 16;          // of each number that is sent or kept: 16 or 32
};

// A tile within about tolerance·max(‖A‖, 1) of A, or A expanded if no such tile is worth having. The result
// may be A's own matrix. A zero row stays zero.
template <Scalar T>
Tile<T> compress(const Tile<T>& a, double tolerance);

}  // namespace farsolve::numeric::low_rank
