#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "lu/row_order.hpp"
#include "lu/tile.hpp"
#include "numeric/kernels.hpp"

// Triangular solves with the factors left where they lie. One step at a time would cost n/d wide-area
// round trips, so steps are batched into a few bands, and one worker gathers each band's diagonal block.
// For each band, every worker sends that one its partial sums and gets the band's unknowns back.
//
// Vectors are indexed by position: row p is the p-th winner, and column p the p-th eliminated.
namespace farsolve::lu {

using Positions = std::vector<std::int32_t>;

struct Band {
  Index first_step;
  Index end_step;
  Index first;  // position
  Index end;

  Index size() const { return end - first; }
};

// Few enough for the round trips, and small enough that a diagonal block is a quarter of a worker's share.
// Low precision needs more solves and has memory to spare, so it gets fewer bands where they stay small.
std::vector<Band> cut_into_bands(const Layout& layout, Index workers, Bytes scalar_bytes);

enum class Triangle { lower, upper };

// The positions of the rows of one worker's finished tiles.
class FactorIndex {
 public:
  explicit FactorIndex(const Shard& shard);

  struct Slice {
    const Tile* tile;
    Index first;  // rows of the tile
    Index end;
    std::span<const std::int32_t> positions;
  };
  // The parts of the band's columns that lie in the triangle, outside the diagonal block. The lower
  // one also has rows of the band itself, which a sweep makes harmless.
  std::vector<Slice> off_diagonal(const Band& band, Triangle triangle) const;
  std::vector<Slice> whole_tiles(const Band& band) const;

  Positions rows_in(const Band& band) const;
  Positions columns_in(const Band& band) const;
  const Shard& shard() const { return shard_; }

 private:
  const Shard& shard_;
  std::map<Index, RowOrder> orders_;
  std::map<Index, Positions> final_positions_;  // by group
  std::map<TileId, Positions> positions_;
};

// One tile's part of a diagonal block.
template <numeric::Scalar T>
struct Patch {
  Index column;
  Positions rows;
  numeric::Matrix<T> values;
};

template <numeric::Scalar T>
std::vector<Patch<T>> diagonal_patches(const FactorIndex& index, const Band& band);

// A band's rows and columns of the factors, in one worker's memory.
template <numeric::Scalar T>
class DiagonalBlock {
 public:
  DiagonalBlock(const Layout& layout, Band band, Buffer memory);

  void add(const Patch<T>& patch);
  // After the last patch. Returns the growth inside the steps' own diagonal blocks.
  Growth factor();
  void solve(Triangle triangle, numeric::Op op, numeric::View<T> b) const;

 private:
  const Layout& layout_;
  Band band_;
  numeric::Matrix<T> elements_;
  std::vector<numeric::SquareLu<T>> pivots_;
};

// One worker's part in solving with one triangle. The bands come in the order of the substitution.
template <numeric::Scalar T>
class Sweep {
 public:
  Sweep(const FactorIndex& index, Triangle triangle, numeric::Op op, Index rhs_count);

  Positions gives(const Band& band) const { return plain() ? index_.rows_in(band) : index_.columns_in(band); }
  Positions needs(const Band& band) const { return plain() ? index_.columns_in(band) : index_.rows_in(band); }

  // Minus what the unknowns of earlier bands add to these equations, through this worker's tiles.
  numeric::Matrix<T> partial_sums(const Band& band, const Positions& positions);
  void learn(const Band& band, const Positions& positions, numeric::View<const T> unknowns);

 private:
  bool plain() const { return op_ == numeric::Op::plain; }

  const FactorIndex& index_;
  Triangle triangle_;
  numeric::Op op_;
  numeric::Matrix<T> sums_;
  numeric::Matrix<T> unknowns_;  // zero until learnt
};

// Row i of the result is row positions[i] − origin of `from`.
template <class T>
numeric::Matrix<T> gather_rows(numeric::View<const T> from, std::span<const std::int32_t> positions,
                               Index origin = 0) {
  numeric::Matrix<T> result(std::ssize(positions), from.cols);
  for (Index j = 0; j < from.cols; ++j) {
    for (Index i = 0; i < result.rows; ++i) result(i, j) = from(positions[i] - origin, j);
  }
  return result;
}

template <class T>
void add_to_rows(numeric::View<T> to, std::span<const std::int32_t> positions, numeric::In<T> rows,
                 Index origin = 0) {
  for (Index j = 0; j < to.cols; ++j) {
    for (Index i = 0; i < rows.rows; ++i) to(positions[i] - origin, j) += rows(i, j);
  }
}

}  // namespace farsolve::lu
