#pragma once

#include "numeric/low_rank/compression/packing.hpp"

// What a solve does with packed factors. A is tile i. Both throw Failure if the tiles are not of T's.
namespace farsolve::numeric::low_rank {

// C −= op(A)·B
template <Scalar T>
void subtract_product(View<T> c, Op op, const PackedTiles& tiles, Index i, In<T> b);

// op(A)·B
template <Scalar T>
Matrix<T> product(Op op, const PackedTiles& tiles, Index i, View<const T> b);

}  // namespace farsolve::numeric::low_rank
