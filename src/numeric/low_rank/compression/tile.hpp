#pragma once

#include <optional>
#include <span>

#include "numeric/low_rank/compression/products.hpp"

// Block low-rank LU: Amestoy et al., "Improving multifrontal methods by means of block low-rank
// representations", SIAM J. Sci. Comput. 37 (2015). All of its arithmetic goes through our own kernels and
// through plain loops, so the same input gives the same bits on every machine.
namespace farsolve::numeric::low_rank {

// The matrix left·right. A dense tile has no left factor.
template <Scalar T>
struct Tile {
  std::optional<Matrix<T>> left;
  Matrix<T> right;

  bool is_dense() const { return !left; }
  Index rows() const { return left ? left->rows : right.rows; }
  Index cols() const { return right.cols; }
  Index rank() const { return right.rows; }
  Index entries() const { return rank() * (cols() + (left ? rows() : 0)); }
  // The factor that has a row for each row of the tile.
  const Matrix<T>& row_factor() const { return left ? *left : right; }
};

// One term L·U of a Schur complement.
template <Scalar T>
struct Update {
  Tile<T> lower;
  Tile<T> upper;
};

// The result shares nothing with a low-rank tile, and is a dense tile's own matrix.
template <Scalar T>
Matrix<T> expand(const Tile<T>& tile);
template <Scalar T>
Tile<T> transposed(const Tile<T>& tile);
template <Scalar T>
Tile<T> select_rows(const Tile<T>& tile, std::span<const Index> rows);
template <Scalar T>
void zero_rows(const Tile<T>& tile, std::span<const Index> rows);

// A − Σ L·U, exactly and in new memory. Its rank is the sum of the terms' ranks, until dense is smaller.
template <Scalar T>
Tile<T> updated(const Tile<T>& a, std::span<const Update<T>> updates);

// The tile with row rows[i] replaced by row i of `values`. Each adds one to the rank. May write to `tile`.
template <Scalar T>
Tile<T> replace_rows(const Tile<T>& tile, std::span<const Index> rows, View<const T> values);

}  // namespace farsolve::numeric::low_rank
