#include "numeric/low_rank/fine/strip.hpp"

#include <map>

#include "numeric/low_rank/fine/digits.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The fine digits may add this share of a strip's entries to those that are fetched, or so many tiles. If
// they add more, the entries are noisy or the ranks high, and a digit is given up.
constexpr double kMostAddedShare = 0.25, kMostAddedTiles = 12;
// Without its last digit, one strip costs all the others their copy.
constexpr double kMostAddedShareForLastDigit = 0.6;
// Wider sketches are worth a round if they are well under their tiles' width, and most tiles need them, or a
// good share beside the few near ones that any strip has.
constexpr double kMostTiles = 0.7, kGoodShare = 0.25, kNearTiles = 12;
constexpr Index kWidthPerSample = 3, kAddedSamples = 16, kTermsPerSpareSample = 6;
// So they are if they save so many numbers, and such a share of the strip's, which its readers may have to go
// through again (journal/4340).
constexpr double kLeastSavedReals = 4e6, kLeastSavedShare = 0.03;
// The tolerance 0 leaves tiles as exact as FP32 can have them.
constexpr double kSinglePrecision = 1e-8;

// A row's rounding is relative to its norm, unless that is under the least. In FP64 a penalty must not count.
Order order_for(Index samples, const Accuracy& finest) {
  constexpr double kDoublePrecision = 0x1p-53;
  if (finest.is_fp64()) return {samples, {}, kDoublePrecision, finest.allowed_error(0) / kDoublePrecision};
  return {samples, {}, finest.tolerance > 0 ? finest.tolerance : kSinglePrecision, finest.least_norm};
}

Accuracy of_terms(Accuracy rough) {
  rough.tolerance *= kTermsShare;
  return rough;
}

template <class E>
auto numbers_of(View<E> a, Index j) {
  return as_reals(std::span(a.column(j), a.rows));
}

}  // namespace

double least_error_of_runs(const Tiling& tiling, const Accuracy& accuracy) {
  Index height = 1;
  for (Index block = 0; block < tiling.blocks(); ++block) height = std::max(height, tiling.width(block));
  const auto error_in = [&](const Accuracy& one) {
    return RunWriter::least_error(order_for(0, one), height);
  };
  const Accuracy fine = TileKeeper<double>(tiling.blocks(), accuracy).fine();
  return std::min(error_in(of_terms(accuracy_beside_any(tiling.blocks(), accuracy))),
                  fine.tolerance > 0 ? error_in(fine) : kInfinity);
}

template <Entry E>
StripCompressor<E>::StripCompressor(const Analysis& analysis, Index strip, Accuracy accuracy)
    : tiling_(analysis.tiling),
      untying_(analysis.untying),
      strip_(strip),
      first_(tiling_.starts[strip]),
      height_(tiling_.width(strip)),
      keeper_(tiling_.blocks(), accuracy),
      round_(accuracy.samples > 0 ? Round::sketches : Round::rows),
      own_tiles_(height_),
      tiles_(tiling_.blocks()) {
  // How faint a tile may matter depends on the diagonal tile, which has not come yet.
  const Accuracy finest = keeper_.fine().tolerance > 0
                              ? keeper_.fine()
                              : of_terms(accuracy_beside_any(tiling_.blocks(), accuracy));
  order_ = order_for(accuracy.samples, finest);
  order_.takes_bundles = accuracy.samples > 0 && !accuracy.is_fp64();  // terms would lose the last bits
  for (Index column = 0; round_ == Round::rows && column < tiling_.blocks(); ++column)
    order_.whole.push_back(column);
}

template <Entry E>
Bytes StripCompressor<E>::fetched_bytes() const {
  Index entries = height_ * (order_.is_first() ? order_.samples * tiling_.blocks() + height_
                                               : order_.samples * std::ssize(order_.sketched));
  for (const Index column : order_.whole) entries += height_ * tiling_.width(column);
  for (Index column = 0; order_.samples == 0 && column < tiling_.blocks(); ++column)
    entries += tiles_[column].interpolation.rank() * tiling_.width(column);
  return entries * kRealsIn<E> *
         (keeper_.rough().is_fp64() ? 6
          : order_.tolerance < 1e-6 ? 4
          : order_.tolerance < 1e-4 ? 3
                                    : 2);
}

// A sketch shows about half as many terms as it has samples.
template <Entry E>
Bytes StripCompressor<E>::memory() const {
  Index terms = order_.samples * tiling_.blocks() / 2;
  for (const TileState& tile : tiles_) terms += tile.interpolation.rank();
  Bytes kept = 0;
  for (const Buffer& row : first_rows_) kept += row.size();
  return kept + fetched_bytes() + terms * height_ * Bytes(sizeof(E));
}

template <Entry E>
void StripCompressor<E>::begin_round(std::vector<Buffer> rows) {
  require(std::ssize(rows) == height_ && !done(), "a round has all the rows");
  rows_ = std::move(rows);
  sketches_ = {order_, tiling_.blocks(), height_};
  for (Index row = 0; row < height_; ++row) {
    const std::byte *at = rows_[row].data(), *const end = at + rows_[row].size();
    if (order_.samples > 0) at = sketches_.take(row, at, end);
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
  if (!keeper_.has(strip_)) keeper_.keep_diagonal(strip_, read_rows(strip_).row_range(0, height_));
}

// Rows are read into columns, so this is the tile's transpose, with room below it.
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
  TileState& tile = tiles_[column];
  // Further samples take the place of the first ones' probes, and end with those.
  const Index before = std::max<Index>(0, first_samples_ - kProbes), samples = before + order_.samples;
  const Matrix<E> padded = Sketcher::padded<E>(height_, samples), rows(samples, height_);
  const View<E> sketch = padded.row_range(0, height_);
  if (before > 0) first_sketches_.read(column, rows.row_range(0, first_samples_));
  sketches_.read(column, rows.row_range(before, samples));
  transpose_into<E>(rows, sketch);
  untying_.apply<E>(Op::plain, first_, sketch);
  const CrossGoal goal = keeper_.goal(height_, tiling_.width(column));
  tile.interpolation = {sketch, goal.allowed_error, goal.most_terms};
}

template <Entry E>
void StripCompressor<E>::work(Index column) {
  TileState& tile = tiles_[column];
  if (column == strip_) return;
  if (round_ == Round::sketches) return order_.sketches(column) ? read_sketch(column) : void();
  if (tile.from_skeleton) {
    const Matrix<E> skeleton = read_skeleton(column);
    tile.interpolation.solve(skeleton);
    const double norm = tile.interpolation.norm();
    keeper_.keep_terms(column, tile.interpolation.left(), skeleton, norm,
                       tile.interpolation.rank_for(keeper_.rough_error(norm)).value());
    tile.interpolation = {};
  } else {
    const Index width = tiling_.width(column);
    keeper_.keep_whole(column, read_rows(column).row_range(0, width),
                       tile.foreseen_rank < 2 * keeper_.goal(height_, width).most_terms);
  }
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
  const double rough = fetched_for([this](double norm) { return keeper_.rough_error(norm); });
  const auto most_added = [&] {
    const double share = keeper_.has_digits_to_spare() ? kMostAddedShare : kMostAddedShareForLastDigit;
    return double(height_) * std::max(share * double(tiling_.n()), kMostAddedTiles * double(height_));
  };
  while (fetched_for([this](double norm) { return keeper_.allowed_error(norm); }) > rough + most_added())
    keeper_.give_up_a_digit();
}

template <Entry E>
bool StripCompressor<E>::want_wider_sketches() {
  const Index least = 2 * order_.samples + kAddedSamples;
  if (!order_.is_first() || kWidthPerSample * least > height_) return false;
  std::map<Index, Index> open;  // the foreseen ranks, by tile
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    const Interpolation<E>& interpolation = tiles_[column].interpolation;
    const double allowed = keeper_.allowed_error(interpolation.norm());
    if (!interpolation.rank_for(allowed) && kWidthPerSample * least <= tiling_.width(column))
      open[column] = interpolation.foreseen_rank_for(allowed);
  }
  const auto tiles = double(tiling_.blocks());
  const bool are_many = double(open.size()) > std::min(kMostTiles * tiles, kNearTiles + kGoodShare * tiles);
  // The singular values of a wave's tile may stay level for as long as a narrow sketch can see.
  const auto is_widened = [&](Index rank, Index samples) { return are_many || rank <= samples; };
  const auto saved_by = [&](Index samples) {  // of the entries of whole tiles
    Index entries = 0;
    for (const auto& [column, rank] : open) {
      if (is_widened(rank, samples)) entries -= (samples - order_.samples) * height_;
      if (rank + rank / kTermsPerSpareSample + kProbes <= samples)
        entries += (height_ - rank) * tiling_.width(column);
    }
    return entries;
  };
  Index samples = least;
  for (Index wider = least; kWidthPerSample * wider <= height_; wider += kAddedSamples) {
    if (saved_by(wider) > saved_by(samples)) samples = wider;
  }
  const double worth =
      std::max(kLeastSavedReals / kRealsIn<E>, kLeastSavedShare * double(height_ * tiling_.n()));
  if (!are_many && double(saved_by(samples)) < worth) return false;

  for (const auto& [column, rank] : open) {
    if (is_widened(rank, samples)) order_.sketched.push_back(column);
  }
  first_rows_ = std::move(rows_), first_sketches_ = std::move(sketches_);
  first_samples_ = std::exchange(order_.samples, samples - order_.samples + kProbes);
  has_widened_many_ = are_many;
  return true;
}

template <Entry E>
void StripCompressor<E>::want_rows() {
  if (!keeper_.rough().is_fp64()) choose_digits();  // in FP64, the digits are what the attempt is for
  const Accuracy finest = keeper_.fine().tolerance > 0 ? keeper_.fine() : of_terms(keeper_.rough());
  order_ = order_for(0, finest);
  Index foreseen = height_ * height_;
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    if (column == strip_) continue;
    TileState& tile = tiles_[column];
    const Index width = tiling_.width(column);
    const double norm = tile.interpolation.norm();
    foreseen +=
        std::min(height_ * width, tile.interpolation.foreseen_rank_for(keeper_.rough().allowed_error(norm)) *
                                      (height_ + width));
    tile.foreseen_rank = tile.interpolation.foreseen_rank_for(keeper_.allowed_error(norm));
    const auto rank = tile.interpolation.rank_for(keeper_.allowed_error(norm));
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
  if (has_widened_many_) foreseen_entries_ = foreseen;
}

template <Entry E>
void StripCompressor<E>::forgo_further_samples() {
  require(order_.is_further(), "further samples were wanted");
  first_rows_.clear(), first_sketches_ = {}, first_samples_ = 0, has_widened_many_ = false;
  want_rows();
  round_ = Round::rows;
}

template <Entry E>
void StripCompressor<E>::end_round() {
  if (round_ == Round::sketches && want_wider_sketches()) return;
  rows_.clear(), first_rows_.clear(), sketches_ = first_sketches_ = {};
  if (round_ == Round::sketches) want_rows();
  round_ = round_ == Round::sketches ? Round::rows : Round::none;
}

template <Entry E>
Strip StripCompressor<E>::result() && {
  require(done(), "a strip has had all its rounds");
  return std::move(keeper_).result();
}

template class StripCompressor<double>;
template class StripCompressor<Complex>;

}  // namespace farsolve::numeric::low_rank
