#include "numeric/low_rank/compression/packed_products.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// op(A)·B
template <Scalar T>
Matrix<T> product_with(Op op, In<T> a, In<T> b) {
  return op == Op::plain ? product<T>(a, b) : adjoint<T>(product<T>(adjoint<T>(b), a));
}

}  // namespace

template <Scalar T>
void subtract_product(View<T> c, Op op, const PackedTiles& tiles, Index i, In<T> b) {
  if (tiles.shape(i).rank == 0) return;
  if (op == Op::plain) {
    const Tile<T> tile = tiles.unpack<T>(i);
    if (tile.is_dense()) return multiply<T>(c, Accumulation::subtract, tile.right, b);
    return multiply<T>(c, Accumulation::subtract, *tile.left, product<T>(tile.right, b));
  }
  const Matrix<T> term = product<T>(op, tiles, i, b);
  for (Index j = 0; j < c.cols; ++j)
    std::transform(c.column(j), c.column(j) + c.rows, term.column(j), c.column(j), std::minus{});
}

template <Scalar T>
Matrix<T> product(Op op, const PackedTiles& tiles, Index i, View<const T> b) {
  const Tile<T> tile = tiles.unpack<T>(i);
  if (tile.is_dense()) return product_with<T>(op, tile.right, b);
  if (op == Op::plain) return product<T>(*tile.left, product<T>(tile.right, b));
  return product_with<T>(op, tile.right, product_with<T>(op, *tile.left, b));
}

#define INSTANTIATE(T)                                                              \
  template void subtract_product<T>(View<T>, Op, const PackedTiles&, Index, In<T>); \
  template Matrix<T> product<T>(Op, const PackedTiles&, Index, View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
