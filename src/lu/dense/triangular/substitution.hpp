#pragma once

#include <map>

#include "lu/dense/triangular/factor_index.hpp"
#include "numeric/kernels/kernels.hpp"

// The arithmetic of triangular solves in bands (bands.hpp). The slabs are copies, gathered once. The rest of
// the factors stays where it lies: for each slab, every worker gives the owner partial sums and learns
// unknowns.
namespace farsolve::lu {

// op(L·U)⁻¹ solves with one triangle, and then with the other.
inline Triangle first_triangle(numeric::Op op) {
  return op == numeric::Op::plain ? Triangle::lower : Triangle::upper;
}
inline Triangle second_triangle(numeric::Op op) {
  return op == numeric::Op::plain ? Triangle::upper : Triangle::lower;
}

// Some rows, by position.
template <numeric::Scalar T>
struct Patch {
  Positions rows;
  numeric::Matrix<T> values;
};

// The tile's rows in a stretch, whose end the shard's log must reach.
template <numeric::Scalar T>
Patch<T> patch_of(const Shard& shard, TileId tile, const StepRange& stretch);

// A slab, in its owner's memory.
template <numeric::Scalar T>
class GatheredSlab {
 public:
  // `memory` may hold the elements already.
  GatheredSlab(const Layout& layout, Slab slab, Buffer memory);

  void add(Index step, const Patch<T>& patch);
  // For each step, after its last patch. Returns the growth inside the step's own diagonal block.
  Growth finish(Index step);

  // With the square where the slab crosses the diagonal.
  void solve(Triangle triangle, numeric::Op op, numeric::View<T> b) const;
  bool is_negative() const;  // its determinant in U
  // Minus op(the slab's `rows`) · x.
  numeric::Matrix<T> partial_sums(const StepRange& rows, numeric::Op op, numeric::View<const T> x) const;

 private:
  numeric::View<T> block(Index first_row, Index end_row, Index step) const;

  const Layout& layout_;
  StepRange rows_, columns_;
  numeric::Matrix<T> elements_;
  std::map<Index, Positions> arrived_;  // by step: the rows that its columns hold so far, in that order
  std::map<Index, numeric::SquareLu<T>> pivots_;
};

// One worker's part in solving with one triangle, outside the diagonal blocks. The bands come in the order
// of the substitution, and all of a band's partial sums come before any of its unknowns.
template <numeric::Scalar T>
class Sweep {
 public:
  Sweep(const FactorIndex& index, Triangle triangle, numeric::Op op, Index rhs_count);

  Positions gives(const Slab& slab) const;
  Positions needs(const Slab& slab) const;

  // Minus what the unknowns of earlier bands add to the equations gives(slab), through this worker's tiles.
  numeric::Matrix<T> partial_sums(const Slab& slab);
  void learn(const Slab& slab, numeric::View<const T> needed);

 private:
  bool plain() const { return op_ == numeric::Op::plain; }
  numeric::View<T> of_columns(const Tile& tile) const;

  const FactorIndex& index_;
  Triangle triangle_;
  numeric::Op op_;
  // Sums for the rows and unknowns for the columns, or for the adjoint the other way round.
  numeric::Matrix<T> by_row_;
  numeric::Matrix<T> by_column_;
};

}  // namespace farsolve::lu
