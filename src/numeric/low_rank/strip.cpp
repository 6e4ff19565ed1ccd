#include "numeric/low_rank/strip.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The diagonal tile has the largest entries, and their rounding would outweigh all else.
Index bits_of(Index strip, Index column, Index bits) { return strip == column ? 32 : bits; }

Bytes offset_of(const Tiling& tiling, Index strip, Index column, Index reals_per_entry, Index bits) {
  Bytes offset = 0;
  for (Index j = 0; j < column; ++j)
    offset += packed_size(tiling.width(j) * reals_per_entry, bits_of(strip, j, bits));
  return offset;
}

template <Scalar T>
Tile<T> transposed(const Tile<T>& tile) {
  if (tile.is_dense()) return {{}, transpose_of<T>(tile.right)};
  return {transpose_of<T>(tile.right), transpose_of<T>(*tile.left)};
}

// Rows unpack into columns, so this is the tile's transpose.
template <Scalar T>
Matrix<T> unpack_tile(const Tiling& tiling, Index strip, Index column, std::span<const Buffer> rows,
                      Index bits) {
  require(std::ssize(rows) == tiling.width(strip), "a strip has all its rows");
  const Bytes offset = offset_of(tiling, strip, column, kRealsIn<T>, bits);
  const Matrix<T> tile(tiling.width(column), std::ssize(rows));
  for (Index i = 0; i < tile.cols; ++i)
    unpack_run(rows[i].data() + offset, bits_of(strip, column, bits),
               as_reals(std::span(tile.column(i), tile.rows)));
  return tile;
}

}  // namespace

Bytes packed_row_size(const Tiling& tiling, Index strip, Index reals_per_entry, Index bits) {
  return offset_of(tiling, strip, tiling.blocks(), reals_per_entry, bits);
}

template <Entry E>
void RowPacker::pack(Index row, Index strip, std::span<const E> of_a, std::byte* to) const {
  const Matrix<LowPrecision<E>> scaled(tiling_.n(), 1);
  const std::span entries(scaled.data, scaled.rows);
  rows_.fill<E>(row, of_a, entries);
  for (Index j = 0; j < tiling_.blocks(); ++j)
    to = pack_run(as_reals(entries.subspan(tiling_.starts[j], tiling_.width(j))), bits_of(strip, j, bits_),
                  to);
}

template <Scalar T>
Accuracy accuracy_of_strip(const Tiling& tiling, Index strip, std::span<const Buffer> rows,
                           Accuracy accuracy) {
  return accuracy_beside<T>(unpack_tile<T>(tiling, strip, strip, rows, accuracy.bits), tiling.blocks(),
                            accuracy);
}

template <Scalar T>
PackedTiles compress_tile(const Tiling& tiling, Index strip, Index column, std::span<const Buffer> rows,
                          Accuracy accuracy) {
  const Tile<T> dense{{}, unpack_tile<T>(tiling, strip, column, rows, accuracy.bits)};
  const Tile<T> tile = transposed(strip == column ? dense : compress(dense, accuracy));
  accuracy.bits = bits_of(strip, column, accuracy.bits);
  return PackedTiles::pack<T>({&tile, 1}, accuracy);
}

#define INSTANTIATE(T)                                                                                    \
  template void RowPacker::pack<EntryOf<T>>(Index, Index, std::span<const EntryOf<T>>, std::byte*) const; \
  template Accuracy accuracy_of_strip<T>(const Tiling&, Index, std::span<const Buffer>, Accuracy);        \
  template PackedTiles compress_tile<T>(const Tiling&, Index, Index, std::span<const Buffer>, Accuracy);
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
