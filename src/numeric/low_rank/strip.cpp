#include "numeric/low_rank/strip.hpp"

#include <random>

#include "numeric/tournament.hpp"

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

// Of the allowed error. Interpolating from the skeleton rows magnifies what the sketch leaves out.
constexpr double kSketchShare = 0.2;

// Ωᵀ·Aᵀ, which is made row by row where A is stored, and sent in 16 bits. Its norm is about the tile's.
template <Scalar T>
Matrix<T> sketch_of(const Matrix<T>& transpose, Index samples) {
  static const Matrix<T> signs = [samples] {
    std::mt19937_64 random(2);
    const Matrix<T> entries(samples, kWidestTile);
    for (T& entry : entries.buffer().template as<T>())
      entry = (random() % 2 ? 1 : -1) / std::sqrt(float(samples));
    return entries;
  }();
  const Tile<T> sketch{{}, product<T>(signs.col_range(0, transpose.rows), transpose)};
  return PackedTiles::pack<T>({&sketch, 1}, 16).template unpack<T>(0).right;
}

// The sketch names the skeleton rows, and a second pass fetches them: A ≈ X·X[skeleton]⁻¹·A[skeleton].
// If its rank is too high for the sketch, that pass fetches the whole tile.
template <Scalar T>
Tile<T> from_sketch(const Matrix<T>& transpose, Accuracy accuracy) {
  Accuracy finer = accuracy;
  finer.tolerance *= kSketchShare;
  const Tile<T> sketch = compress<T>({{}, transpose_of<T>(sketch_of(transpose, accuracy.samples))}, finer);
  numbers_fetched += accuracy.samples * transpose.cols + transpose.rows * sketch.rank();
  if (sketch.is_dense()) return transposed(compress<T>({{}, transpose}, accuracy));
  const Matrix<T> rows(transpose.rows, sketch.rank());
  if (sketch.rank() == 0) return {sketch.left, transpose_of<T>(rows)};
  const std::vector<Index> skeleton = pivot_order<T>(*sketch.left);
  for (Index k = 0; k < rows.cols; ++k) std::copy_n(transpose.column(skeleton[k]), rows.rows, rows.column(k));
  SquareLu<T>(gather_rows<T>(*sketch.left, skeleton)).solve_from_right(*sketch.left);
  return compress<T>({sketch.left, transpose_of<T>(rows)}, accuracy);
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
  const bool sketched = accuracy.samples > 0 && strip != column;
  if (!sketched) numbers_fetched += dense.entries();
  const Tile<T> tile = sketched ? from_sketch(dense.right, accuracy)
                                : transposed(strip == column ? dense : compress(dense, accuracy));
  accuracy.bits = bits_of(strip, column, accuracy.bits);
  return PackedTiles::pack<T>({&tile, 1}, accuracy);
}

#define INSTANTIATE(T)                                                                                    \
  template void RowPacker::pack<EntryOf<T>>(Index, Index, std::span<const EntryOf<T>>, std::byte*) const; \
  template Accuracy accuracy_of_strip<T>(const Tiling&, Index, std::span<const Buffer>, Accuracy);        \
  template PackedTiles compress_tile<T>(const Tiling&, Index, Index, std::span<const Buffer>, Accuracy);
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
