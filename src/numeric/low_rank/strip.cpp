// Sketches are the interpolative decomposition by row extraction: Halko, Martinsson and Tropp, "Finding
// structure with randomness", SIAM Review 53 (2011), section 5.2.
#include "numeric/low_rank/strip.hpp"

#include <numeric>
#include <random>

#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Of the allowed error. Interpolating from the skeleton rows magnifies what the sketch leaves out.
constexpr double kSketchShare = 0.2;

// What a packed row of a strip has for one tile.
struct Run {
  Run(const Tiling& tiling, Index strip, Index column, Accuracy accuracy)
      : is_sketch(accuracy.samples > 0 && strip != column),
        entries(is_sketch ? accuracy.samples : tiling.width(column)),
        bits(strip == column ? 32 : accuracy.bits) {}

  bool is_sketch;
  Index entries;
  Index bits;  // The diagonal tile has the largest entries, and their rounding would outweigh all else.
};

Bytes offset_of(const Tiling& tiling, Index strip, Index column, Index reals_per_entry, Accuracy accuracy) {
  Bytes offset = 0;
  for (Index j = 0; j < column; ++j) {
    const Run run(tiling, strip, j, accuracy);
    offset += packed_size(run.entries * reals_per_entry, run.bits);
  }
  return offset;
}

// Rows unpack into columns, so this is a transpose.
template <Scalar T>
Matrix<T> unpack_runs(std::span<const Buffer> rows, Bytes offset, Index entries, Index bits) {
  const Matrix<T> runs(entries, std::ssize(rows));
  for (Index i = 0; i < runs.cols; ++i)
    unpack_run(rows[i].data() + offset, bits, as_reals(std::span(runs.column(i), runs.rows)));
  return runs;
}

// Column j is the row's part of the sketch of tile j. Ω is ±1/√samples, the same on every machine, so a
// sketch has about its tile's norm.
template <Scalar T>
Matrix<T> sketches_of(const Tiling& tiling, std::span<const T> row, Index samples) {
  static const Matrix<T> signs = [] {
    std::mt19937_64 random(2);
    const Matrix<T> entries(kSketchSamples, kWidestTile);
    for (T& entry : entries.buffer().template as<T>()) entry = random() % 2 ? 1.f : -1.f;
    return entries;
  }();
  Index widest = 0;
  for (Index j = 0; j < tiling.blocks(); ++j) widest = std::max(widest, tiling.width(j));
  require(samples <= signs.rows && widest <= signs.cols, "a tile is no larger than Ω");
  const Matrix<T> padded(widest, tiling.blocks());
  for (Index j = 0; j < tiling.blocks(); ++j)
    std::fill(std::copy_n(&row[tiling.starts[j]], tiling.width(j), padded.column(j)),
              padded.column(j) + widest, T{});
  const Matrix<T> sketches = product<T>(signs.block(0, 0, samples, widest), padded);
  for (T& entry : sketches.buffer().template as<T>()) entry *= 1 / std::sqrt(float(samples));
  return sketches;
}

}  // namespace

Bytes packed_row_size(const Tiling& tiling, Index strip, Index reals_per_entry, Accuracy accuracy) {
  return offset_of(tiling, strip, tiling.blocks(), reals_per_entry, accuracy);
}

template <Entry E>
void RowPacker::pack(Index row, Index strip, std::span<const E> of_a, std::byte* to) const {
  using T = LowPrecision<E>;
  const Matrix<T> scaled(tiling_.n(), 1);
  const std::span entries(scaled.data, scaled.rows);
  rows_.fill<E>(row, of_a, entries);
  const auto sketches = accuracy_.samples > 0 ? sketches_of<T>(tiling_, entries, accuracy_.samples) : scaled;
  for (Index j = 0; j < tiling_.blocks(); ++j) {
    const Run run(tiling_, strip, j, accuracy_);
    T* const first = run.is_sketch ? sketches.column(j) : &entries[tiling_.starts[j]];
    to = pack_run(as_reals(std::span(first, run.entries)), run.bits, to);
  }
}

template <Entry E>
std::byte* RowPacker::pack_skeleton_row(Index row, Index column, std::span<const E> of_a,
                                        std::byte* to) const {
  const Matrix<LowPrecision<E>> scaled(tiling_.width(column), 1);
  const std::span entries(scaled.data, scaled.rows);
  rows_.fill<E>(row, of_a, entries, tiling_.starts[column]);
  return pack_run(as_reals(entries), accuracy_.bits, to);
}

template <Scalar T>
StripCompressor<T>::StripCompressor(const Tiling& tiling, Index strip, std::span<const Buffer> rows,
                                    Accuracy accuracy)
    : tiling_(tiling), strip_(strip), rows_(rows), accuracy_(accuracy) {
  require(std::ssize(rows) == tiling.width(strip), "a strip has all its rows");
  accuracy_ = accuracy_beside<T>(unpack(strip), tiling.blocks(), accuracy);
}

template <Scalar T>
Matrix<T> StripCompressor<T>::unpack(Index column) const {
  const Run run(tiling_, strip_, column, accuracy_);
  return unpack_runs<T>(rows_, offset_of(tiling_, strip_, column, kRealsIn<T>, accuracy_), run.entries,
                        run.bits);
}

// A·Ω ≈ X·Y, so A's columns lie in the span of X, and A ≈ X·X[rows, :]⁻¹·A[rows, :].
template <Scalar T>
Skeleton<T> StripCompressor<T>::skeleton(Index column) const {
  if (!Run(tiling_, strip_, column, accuracy_).is_sketch) return {};
  Accuracy finer = accuracy_;
  finer.tolerance *= kSketchShare;
  const Tile<T> sketch = compress<T>({{}, transpose_of<T>(unpack(column))}, finer);
  Skeleton<T> skeleton{std::vector<Index>(sketch.rank()), sketch.left};
  std::iota(skeleton.rows.begin(), skeleton.rows.end(), 0);
  if (sketch.is_dense() || sketch.rank() == 0) return skeleton;
  skeleton.rows = pivot_order<T>(*sketch.left);
  std::ranges::sort(skeleton.rows);
  SquareLu<T>(gather_rows<T>(*sketch.left, skeleton.rows)).solve_from_right(*sketch.left);
  return skeleton;
}

template <Scalar T>
PackedTiles StripCompressor<T>::tile(Index column, const Skeleton<T>& skeleton,
                                     std::span<const Buffer> skeleton_rows) const {
  const Run run(tiling_, strip_, column, accuracy_);
  const Matrix<T> rows =
      run.is_sketch ? unpack_runs<T>(skeleton_rows, 0, tiling_.width(column), run.bits) : unpack(column);
  const Tile<T> tile = skeleton.interpolation
                           ? compress<T>({skeleton.interpolation, transpose_of<T>(rows)}, accuracy_)
                       : column == strip_ ? transposed<T>({{}, rows})
                                          : transposed(compress<T>({{}, rows}, accuracy_));
  Accuracy packing = accuracy_;
  packing.bits = run.bits;
  return PackedTiles::pack<T>({&tile, 1}, packing);
}

#define INSTANTIATE(T)                                                                                    \
  template void RowPacker::pack<EntryOf<T>>(Index, Index, std::span<const EntryOf<T>>, std::byte*) const; \
  template std::byte* RowPacker::pack_skeleton_row<EntryOf<T>>(Index, Index, std::span<const EntryOf<T>>, \
                                                               std::byte*) const;                         \
  template class StripCompressor<T>;
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
