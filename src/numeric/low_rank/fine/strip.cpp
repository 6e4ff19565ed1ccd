#include "numeric/low_rank/fine/strip.hpp"

#include "core/vectorize.hpp"
#include "numeric/low_rank/fine/digits.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Of a rough tile's allowed error, for the terms that it is made from.
constexpr double kInterpolationShare = 0.4;
// Of a fine tile's allowed error.
constexpr double kRoundingShare = 0.5;
// Of a dense tile's entries. Terms have half of the bytes, and the same arithmetic.
constexpr double kMostEntries = 0.8;
// The fine digits may add this share of a strip's entries to those that are fetched, or so many tiles. If
// they add more, the entries are noisy or the ranks high, and a digit is given up. The copy is of no use with
// fewer.
constexpr double kMostAddedShare = 0.25, kMostAddedTiles = 12, kRoughestFineTolerance = 4e-6;
// Wider sketches are worth a round if they are well under their tiles' width, and most tiles need them, or a
// good share beside the few near ones that any strip has.
constexpr double kMostTiles = 0.7, kGoodShare = 0.25, kNearTiles = 12;
constexpr Index kWidthPerSample = 3, kAddedSamples = 16;
// A sketch of a tile at hand has so many samples for each term that is foreseen, and so many more.
constexpr double kSamplesPerTerm = 1.2;
constexpr Index kSpareSamples = 24;
// The tolerance 0 leaves tiles as exact as FP32 can have them.
constexpr double kSinglePrecision = 1e-8;

template <class E>
auto numbers_of(View<E> a, Index j) {
  return as_reals(std::span(a.column(j), a.rows));
}

template <Entry E>
FARSOLVE_VECTORIZED Matrix<LowPrecision<E>> in_single_precision(View<const E> a) {
  const Matrix<LowPrecision<E>> single(a.rows, a.cols);
  for (Index j = 0; j < a.cols; ++j)
    std::copy_n(as_reals(a).column(j), a.rows * kRealsIn<E>, as_reals<LowPrecision<E>>(single).column(j));
  return single;
}

}  // namespace

template <Entry E>
StripCompressor<E>::StripCompressor(const Analysis& analysis, Index strip, Accuracy accuracy)
    : tiling_(analysis.tiling),
      untying_(analysis.untying),
      strip_(strip),
      first_(tiling_.starts[strip]),
      height_(tiling_.width(strip)),
      rough_(accuracy),
      fine_(accuracy_among(tiling_.blocks(), {accuracy.fine_tolerance, 32, accuracy.least_norm})),
      round_(accuracy.samples > 0 ? Round::sketches : Round::rows),
      own_tiles_(height_),
      tiles_(tiling_.blocks()) {
  // How faint a tile may matter depends on the diagonal tile, which has not come yet.
  const Accuracy finest = fine_.tolerance > 0 ? fine_ : accuracy_beside_any(tiling_.blocks(), accuracy);
  order_ = {
      accuracy.samples, {}, finest.tolerance > 0 ? finest.tolerance : kSinglePrecision, finest.least_norm};
  for (Index column = 0; round_ == Round::rows && column < tiling_.blocks(); ++column)
    order_.whole.push_back(column);
}

template <Entry E>
double StripCompressor<E>::rough_error(double norm) const {
  return kInterpolationShare * rough_.allowed_error(norm);
}

template <Entry E>
double StripCompressor<E>::allowed_error(double norm) const {
  return fine_.tolerance > 0 ? std::min(fine_.allowed_error(norm), rough_error(norm)) : rough_error(norm);
}

template <Entry E>
Index StripCompressor<E>::most_terms(Index column) const {
  const Index width = tiling_.width(column);
  return Index(kMostEntries * double(height_ * width) / double(height_ + width));
}

template <Entry E>
Bytes StripCompressor<E>::fetched_bytes() const {
  Index entries = height_ * (order_.is_first() ? order_.samples * tiling_.blocks() + height_
                                               : order_.samples * std::ssize(order_.sketched));
  for (const Index column : order_.whole) entries += height_ * tiling_.width(column);
  for (Index column = 0; order_.samples == 0 && column < tiling_.blocks(); ++column)
    entries += tiles_[column].interpolation.rank() * tiling_.width(column);
  return entries * kRealsIn<E> * (order_.tolerance < 1e-6 ? 4 : order_.tolerance < 1e-4 ? 3 : 2);
}

// A sketch shows about half as many terms as it has samples.
template <Entry E>
Bytes StripCompressor<E>::memory() const {
  Index terms = order_.samples * tiling_.blocks() / 2;
  for (const TileState& tile : tiles_) terms += tile.interpolation.rank();
  return fetched_bytes() + terms * height_ * Bytes(sizeof(E));
}

template <Entry E>
void StripCompressor<E>::begin_round(std::vector<Buffer> rows) {
  require(std::ssize(rows) == height_ && !done(), "a round has all the rows");
  rows_ = std::move(rows);
  for (TileState& tile : tiles_) tile.sketch_runs.assign(order_.samples > 0 ? height_ : 0, nullptr);
  for (Index row = 0; row < height_; ++row) {
    const std::byte *at = rows_[row].data(), *const end = at + rows_[row].size();
    for (Index column = 0; order_.samples > 0 && column < tiling_.blocks(); ++column) {
      if (order_.sketches(column))
        tiles_[column].sketch_runs[row] =
            std::exchange(at, digits::skip(at, order_.samples * kRealsIn<E>, end));
    }
    for (const auto list :
         {std::span(&strip_, order_.is_first()), std::span<const Index>(order_.whole), own_tiles(row)}) {
      for (const Index column : list) {
        tiles_[column].runs.resize(height_);
        tiles_[column].runs[row] =
            std::exchange(at, digits::skip(at, tiling_.width(column) * kRealsIn<E>, end));
      }
    }
    validate(at == end, "a row has only the runs that were wanted");
  }
  if (tiles_[strip_].rough) return;
  const Matrix<E> diagonal = read_rows(strip_);
  const View<const E> entries = diagonal.row_range(0, height_);
  const Matrix<T> single = in_single_precision<E>(entries);
  rough_ = accuracy_beside<T>(single, tiling_.blocks(), rough_);
  const Tile<T> tile{{}, transpose_of<T>(single)};
  tiles_[strip_].rough = PackedTiles::pack<T>({&tile, 1}, 32);
  if (fine_.tolerance > 0)
    tiles_[strip_].fine = FineTile::of_rows<E>(entries, kRoundingShare * fine_.allowed_error(1));
}

// Rows are read into columns, so this is the tile's transpose, padded for a sketch.
template <Entry E>
Matrix<E> StripCompressor<E>::read_rows(Index column) const {
  const Matrix<E> padded = Sketcher::padded<E>(tiling_.width(column), height_);
  const View<E> rows = padded.row_range(0, tiling_.width(column));
  for (Index i = 0; i < height_; ++i) digits::read(tiles_[column].runs[i], numbers_of(rows, i));
  untying_.apply_to_stored<E>(first_, rows);
  return padded;
}

template <Entry E>
Matrix<E> StripCompressor<E>::read_skeleton(Index column) const {
  const TileState& tile = tiles_[column];
  const Matrix<E> skeleton(tiling_.width(column), tile.interpolation.rank());
  for (Index k = 0; k < skeleton.cols; ++k) {
    const Index row = tile.interpolation.rows()[k];
    digits::read(tile.runs[row], numbers_of<E>(skeleton, k));
    for (const Tie& tie : untying_.ties_between(first_ + row, first_ + row + 1)) {
      const Matrix<E> tied(skeleton.rows, tie.count);
      for (Index i = 0; i < tie.count; ++i)
        digits::read(tile.runs[tie.first - first_ + i], numbers_of<E>(tied, i));
      untying_.apply_to_stored<E>(tie.first, tied);
      std::copy_n(tied.column(first_ + row - tie.first), skeleton.rows, skeleton.column(k));
    }
  }
  return skeleton;
}

template <Entry E>
void StripCompressor<E>::read_sketch(Index column) {
  constexpr Index kRowsAtOnce = 16;
  TileState& tile = tiles_[column];
  const Matrix<E> padded = Sketcher::padded<E>(height_, order_.samples), rows(order_.samples, kRowsAtOnce);
  const View<E> sketch = padded.row_range(0, height_);
  for (Index top = 0; top < height_; top += kRowsAtOnce) {
    const Index count = std::min(kRowsAtOnce, height_ - top);
    for (Index i = 0; i < count; ++i) digits::read(tile.sketch_runs[top + i], numbers_of<E>(rows, i));
    transpose<E>(rows.col_range(0, count), sketch.row_range(top, top + count));
  }
  untying_.apply<E>(Op::plain, first_, sketch);
  tile.interpolation = {sketch, [this](double norm) { return allowed_error(norm); }, most_terms(column)};
}

template <Entry E>
void StripCompressor<E>::work(Index column) {
  TileState& tile = tiles_[column];
  if (column == strip_) return;
  if (round_ == Round::sketches) return order_.sketches(column) ? read_sketch(column) : void();
  if (tile.from_skeleton) {
    const Matrix<E> skeleton = read_skeleton(column);
    tile.interpolation.solve(skeleton);
    keep_terms(column, tile.interpolation, tile.interpolation.left(), skeleton);
    tile.interpolation = {};
  } else {
    const Matrix<E> padded = read_rows(column);
    keep_whole(column, padded.row_range(0, tiling_.width(column)));
  }
}

// With the transpose at hand, the skeleton is one of columns.
template <Entry E>
void StripCompressor<E>::keep_whole(Index column, View<const E> rows) {
  const Index most = most_terms(column);
  const auto allowed = [this](double norm) { return allowed_error(norm); };
  for (Index rank = tiles_[column].foreseen_rank; fine_.tolerance > 0 && rank < 2 * most;) {
    const Index samples =
        round_up(Index(kSamplesPerTerm * double(std::min(rank, most))) + kSpareSamples, kProbes);
    Interpolation<E> interpolation(Sketcher(samples).of<E>(rows), allowed, most);
    const double error = allowed(interpolation.norm());
    if (interpolation.rank_for(error)) {
      const Matrix<E> skeleton = transpose_of<E>(gather_rows<E>(rows, interpolation.rows()));
      interpolation.solve(skeleton);
      return keep_terms(column, interpolation, skeleton, interpolation.left());
    }
    if (rank >= most) break;
    rank = std::max(interpolation.foreseen_rank_for(error), samples);
  }
  if (fine_.tolerance > 0) {
    double squares = 0;
    for (Index i = 0; i < rows.cols; ++i) squares += digits::sum_of_squares(numbers_of(rows, i));
    tiles_[column].fine =
        FineTile::of_rows<E>(rows, kRoundingShare * fine_.allowed_error(std::sqrt(squares)));
  }
  keep_rough(column, transposed(compress<T>({{}, in_single_precision<E>(rows)}, rough_)));
}

// The tile is X·Yᵀ. Its rough form is cut from the first terms.
template <Entry E>
void StripCompressor<E>::keep_terms(Index column, const Interpolation<E>& interpolation, View<const E> x,
                                    View<const E> y) {
  const double norm = interpolation.norm();
  if (fine_.tolerance > 0)
    tiles_[column].fine = FineTile::of_terms<E>(x, y, kRoundingShare * fine_.allowed_error(norm));
  const Index terms = interpolation.rank_for(rough_error(norm)).value();
  const Tile<T> first{in_single_precision<E>(x.col_range(0, terms)),
                      transpose_of<T>(in_single_precision<E>(y.col_range(0, terms)))};
  keep_rough(column, compress<T>(first, rough_));
}

template <Entry E>
void StripCompressor<E>::keep_rough(Index column, const Tile<T>& tile) {
  tiles_[column].rough = PackedTiles::pack<T>({&tile, 1}, rough_);
}

template <Entry E>
void StripCompressor<E>::choose_digits() {
  const auto fetched_for = [&](const auto& error_of) {
    Index entries = 0;
    for (Index column = 0; column < tiling_.blocks(); ++column) {
      const Interpolation<E>& interpolation = tiles_[column].interpolation;
      entries +=
          interpolation.rank_for(error_of(interpolation.norm())).value_or(height_) * tiling_.width(column);
    }
    return double(entries);
  };
  const double most =
      fetched_for([this](double norm) { return rough_error(norm); }) +
      double(height_) * std::max(kMostAddedShare * double(tiling_.n()), kMostAddedTiles * double(height_));
  while (fetched_for([this](double norm) { return allowed_error(norm); }) > most) {
    fine_.tolerance *= 10;
    if (fine_.tolerance > kRoughestFineTolerance) fine_.tolerance = 0;
  }
}

template <Entry E>
bool StripCompressor<E>::want_wider_sketches() {
  const Index samples = 2 * order_.samples + kAddedSamples;
  if (!order_.is_first() || kWidthPerSample * samples > height_) return false;
  std::vector<Index> open;
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    const Interpolation<E>& interpolation = tiles_[column].interpolation;
    if (!interpolation.rank_for(allowed_error(interpolation.norm())) &&
        kWidthPerSample * samples <= tiling_.width(column))
      open.push_back(column);
  }
  const auto tiles = double(tiling_.blocks());
  if (double(open.size()) <= std::min(kMostTiles * tiles, kNearTiles + kGoodShare * tiles)) return false;
  order_.samples = samples;
  order_.sketched = std::move(open);
  return true;
}

template <Entry E>
void StripCompressor<E>::want_rows() {
  const bool has_seen_wider = !order_.is_first();
  choose_digits();
  const Accuracy& finest = fine_.tolerance > 0 ? fine_ : rough_;
  order_ = {0, {}, finest.tolerance, finest.least_norm};
  Index foreseen = height_ * height_;
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    if (column == strip_) continue;
    TileState& tile = tiles_[column];
    const Index width = tiling_.width(column);
    const double norm = tile.interpolation.norm();
    foreseen += std::min(height_ * width, tile.interpolation.foreseen_rank_for(rough_.allowed_error(norm)) *
                                              (height_ + width));
    tile.foreseen_rank = tile.interpolation.foreseen_rank_for(allowed_error(norm));
    const auto rank = tile.interpolation.rank_for(allowed_error(norm));
    tile.from_skeleton = rank.has_value();
    tile.interpolation.cut(rank.value_or(0));
    if (!rank) order_.whole.push_back(column);
    const auto want = [&](Index row) {
      if (own_tiles_[row].empty() || own_tiles_[row].back() != column) own_tiles_[row].push_back(column);
    };
    for (const Index row : tile.interpolation.rows()) {
      want(row);
      for (const Tie& tie : untying_.ties_between(first_ + row, first_ + row + 1)) {
        for (Index position = tie.first; position < tie.end(); ++position) want(position - first_);
      }
    }
  }
  // The singular values of a wave's tile may stay level for as long as a narrow sketch can see.
  if (has_seen_wider) foreseen_entries_ = foreseen;
}

template <Entry E>
void StripCompressor<E>::end_round() {
  rows_.clear();
  if (round_ == Round::sketches && want_wider_sketches()) return;
  if (round_ == Round::sketches) want_rows();
  round_ = round_ == Round::sketches ? Round::rows : Round::none;
}

template <Entry E>
Strip StripCompressor<E>::result() && {
  require(done(), "a strip has had all its rounds");
  Strip strip{.fine_tolerance = fine_.tolerance};
  for (TileState& tile : tiles_) {
    strip.rough.push_back(std::move(tile.rough).value());
    if (fine_.tolerance > 0) strip.fine.push_back(std::move(tile.fine).value());
  }
  return strip;
}

template class StripCompressor<double>;
template class StripCompressor<Complex>;

}  // namespace farsolve::numeric::low_rank
