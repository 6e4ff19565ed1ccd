#pragma once

#include <map>

#include "numeric/low_rank/fine/fine_tile.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::numeric::low_rank {

// A rectangle of the fine copy: the tiles of some strips in some block columns.
struct Patch {
  std::vector<Index> strips, columns;
  std::vector<FineTile> tiles;  // strip after strip

  Bytes size() const;
  // op(patch)·X. Both have the rows of their blocks, one block after another.
  template <Entry E>
  Matrix<E> multiply(const Tiling& tiling, Op op, View<const E> x) const;
};

// That product, a block of its result at a time. Any number of threads may work on different blocks.
template <Entry E>
class PatchProduct {
 public:
  // The patch must outlive it.
  PatchProduct(const Patch& patch, const Tiling& tiling, Op op, View<const E> x);

  Index blocks() const { return std::ssize(of_z_) - 1; }
  void work(Index block) const;
  const Matrix<E>& result() const { return z_; }

 private:
  const Patch& patch_;
  const bool transposed_;
  const std::vector<Index> of_x_, of_z_;  // where each block begins
  const Matrix<E> spread_x_, z_;
};

// The number of positions in these blocks.
Index width_of(const Tiling& tiling, std::span<const Index> blocks);

// Turns products with the tiled matrix T into products with S: op(S)·Y = after(op(T)·before(Y)).
class TiledProduct {
 public:
  // The analysis must outlive it.
  explicit TiledProduct(const Analysis& analysis);

  template <Entry E>
  Matrix<E> before(Op op, View<const E> y) const;
  template <Entry E>
  Matrix<E> after(Op op, Matrix<E> z) const;  // overwrites z

 private:
  const Tiling& tiling_;
  std::vector<double> row_factors_, column_factors_;  // by position
  Untying tying_, column_tying_;                      // W⁻¹ and Q⁻¹
};

}  // namespace farsolve::numeric::low_rank
