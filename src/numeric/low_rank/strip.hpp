#pragma once

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/ordering/scaled_rows.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"

// A *strip* is one block of rows of the permuted S. Its rows are packed where they are stored, one run for
// each tile, and brought together to be compressed. With `samples`, a run off the diagonal is only a row of
// the tile's *sketch* A·Ω. The sketch shows which rows span the tile, and only that *skeleton* comes whole.
namespace farsolve::numeric::low_rank {

Bytes packed_row_size(const Tiling& tiling, Index strip, Index reals_per_entry, Accuracy accuracy);

class RowPacker {
 public:
  // Both must outlive it.
  RowPacker(const Scaling& scaling, const Tiling& tiling, Accuracy accuracy)
      : tiling_(tiling), rows_(scaling, tiling.columns), accuracy_(accuracy) {}

  template <Entry E>
  void pack(Index row, Index strip, std::span<const E> of_a, std::byte* to) const;
  // The row's entries in one tile, for a skeleton. Returns the end of the run.
  template <Entry E>
  std::byte* pack_skeleton_row(Index row, Index column, std::span<const E> of_a, std::byte* to) const;

 private:
  const Tiling& tiling_;
  const ScaledRows rows_;
  const Accuracy accuracy_;
};

// A ≈ interpolation·A[rows, :]. If the tile's rank is too high for its sketch, the rows are all of them.
template <Scalar T>
struct Skeleton {
  std::vector<Index> rows;  // ascending, and counted from the strip's first
  std::optional<Matrix<T>> interpolation;
};

// Compresses the tiles of one strip. Any number of threads may call it at once.
template <Scalar T>
class StripCompressor {
 public:
  // From all of the strip's packed rows, which must outlive it. It costs as much as a few tiles.
  StripCompressor(const Tiling& tiling, Index strip, std::span<const Buffer> rows, Accuracy accuracy);

  // It has no rows if the packed ones hold the whole tile.
  Skeleton<T> skeleton(Index column) const;
  // Given the skeleton's rows, packed. The diagonal tile stays dense.
  PackedTiles tile(Index column, const Skeleton<T>& skeleton, std::span<const Buffer> skeleton_rows) const;

 private:
  Matrix<T> unpack(Index column) const;

  const Tiling& tiling_;
  const Index strip_;
  const std::span<const Buffer> rows_;
  Accuracy accuracy_;
};

}  // namespace farsolve::numeric::low_rank
