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
