#pragma once

#include "numeric/low_rank/compression.hpp"
#include "numeric/low_rank/packing.hpp"
#include "numeric/low_rank/scaled_rows.hpp"
#include "numeric/low_rank/tiling.hpp"

// A *strip* is one block of rows of the permuted S. Its rows are packed where they are stored, one run for
// each tile, and brought together to be compressed.
namespace farsolve::numeric::low_rank {

Bytes packed_row_size(const Tiling& tiling, Index strip, Index reals_per_entry, Index bits);

class RowPacker {
 public:
  // Both must outlive it.
  RowPacker(const Scaling& scaling, const Tiling& tiling, Index bits)
      : tiling_(tiling), rows_(scaling, tiling.columns), bits_(bits) {}

  template <Entry E>
  void pack(Index row, Index strip, std::span<const E> of_a, std::byte* to) const;

 private:
  const Tiling& tiling_;
  const ScaledRows rows_;
  const Index bits_;
};

// What to give compress_tile() for this strip, from all of its packed rows. It costs as much as a few tiles.
template <Scalar T>
Accuracy accuracy_of_strip(const Tiling& tiling, Index strip, std::span<const Buffer> rows,
                           Accuracy accuracy);

// One tile of a strip, from all of the strip's packed rows. The diagonal tile stays dense.
template <Scalar T>
PackedTiles compress_tile(const Tiling& tiling, Index strip, Index column, std::span<const Buffer> rows,
                          Accuracy accuracy);

}  // namespace farsolve::numeric::low_rank
