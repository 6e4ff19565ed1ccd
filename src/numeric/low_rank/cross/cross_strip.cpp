#include "numeric/low_rank/cross/cross_strip.hpp"

#include <numeric>

#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/fine/sketch.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Within the first gap a model changes its rule of quadrature, in scattered entries that no sample would
// find. Within the second it may, so the nearest rows are checked.
constexpr double kNearGap = 0.3, kSuspectGap = 2;
constexpr Index kSuspects = 48;
// The near field has ended after so many tiles in a row whose true errors are within so many times the
// allowed.
constexpr Index kSmoothInARow = 4;
constexpr double kMostMissed = 10;
// A far tile's samples choose as many rows at a time.
constexpr Index kFewestSamples = 12, kMostSamples = 32, kSpareSamples = 4;
// Of the most terms. If a usual far tile needs more, the entries are noisy or the ranks high.
constexpr double kMostUsualTerms = 0.7;
// So few cost little even if they stay dense.
constexpr Index kFewFarTiles = 16;
// In narrower ones, no rank is low.
constexpr Index kNarrowestJudged = 200;
// In true scales, none is over 2, and no tile's norm is over this.
constexpr double kLargestEntry = 4 * kWidestTile;
// Of a whole tile, so that a request stays in the cache.
constexpr Index kRowsAtOnce = 48;

}  // namespace

template <Entry E>
CrossStrip<E>::CrossStrip(const Analysis& analysis, std::span<const Point> points, Index strip,
                          Accuracy accuracy)
    : analysis_(analysis),
      tiling_(analysis.tiling),
      points_(points),
      strip_(strip),
      height_(tiling_.width(strip)),
      counted_(kWidestTile),
      keeper_(tiling_.blocks(), accuracy),
      samples_(kMostSamples) {
  validate(std::ssize(points) == tiling_.n(), "every unknown has a point");
  std::iota(counted_.begin(), counted_.end(), 0);
  rows_ = Selection::of_rows(analysis, strip, all_of(strip));
  for (Index block = 0; block < tiling_.blocks(); ++block) {
    boxes_.push_back(
        Box::around(points, std::span(tiling_.columns).subspan(tiling_.starts[block], tiling_.width(block))));
  }
  for (const Box& box : boxes_) {
    const double diameter = std::max(box.diameter(), boxes_[strip].diameter());
    gaps_.push_back(diameter > 0 ? box.distance_to(boxes_[strip]) / diameter : 0);
  }
}

template <Entry E>
Fill CrossStrip<E>::counting(const Fill& fill) {
  return [this, &fill](std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) {
    evaluated_ += std::ssize(rows) * std::ssize(cols);
    fill(rows, cols, out);
  };
}

template <Entry E>
Matrix<E> CrossStrip<E>::evaluate_whole(const Fill& fill, Index column) {
  const Index width = tiling_.width(column);
  const Selection columns = Selection::of_columns(analysis_, column, all_of(column));
  const Matrix<E> padded = Sketcher::padded<E>(width, height_);
  for (Index top = 0; top < height_; top += kRowsAtOnce) {
    const View<E> some = padded.clipped(0, top, width, kRowsAtOnce);
    const Selection rows = Selection::of_rows(analysis_, strip_, all_of(strip_).subspan(top, some.cols));
    evaluate_transposed<E>(fill, rows, columns, some);
    if (max_abs<double>(as_reals(some)) > kLargestEntry) misscaled_ = true;
  }
  return padded;
}

template <Entry E>
std::vector<Index> CrossStrip<E>::rows_nearest_to(Index column) const {
  std::vector<std::pair<double, Index>> by_distance;
  for (Index row = 0; row < height_; ++row) {
    const Point& point = points_[tiling_.rows[tiling_.starts[strip_] + row]];
    by_distance.emplace_back(boxes_[column].distance_to({point, point}), row);
  }
  std::vector<Index> rows(std::min(kSuspects, height_));
  std::ranges::partial_sort(by_distance, by_distance.begin() + std::ssize(rows));
  for (std::size_t k = 0; k < rows.size(); ++k) rows[k] = by_distance[k].second;
  return rows;
}

template <Entry E>
Cross<E> CrossStrip<E>::approximate(const Fill& fill, Index column) const {
  const Index width = tiling_.width(column);
  const Selection all_columns = Selection::of_columns(analysis_, column, all_of(column));
  const auto rows = [&](std::span<const Index> which, View<E> out) {
    evaluate_transposed<E>(fill, Selection::of_rows(analysis_, strip_, which), all_columns, out);
  };
  const auto columns = [&](std::span<const Index> which, View<E> out) {
    evaluate<E>(fill, rows_, Selection::of_columns(analysis_, column, which), out);
  };
  const std::vector<Index> suspects =
      gaps_[column] < kSuspectGap ? rows_nearest_to(column) : std::vector<Index>();
  return cross_from_samples<E>({height_, width, rows, columns}, keeper_.goal(height_, width), samples_,
                               suspects, strip_ * tiling_.blocks() + column);
}

template <Entry E>
bool CrossStrip<E>::begin(const Fill& fill) {
  if (!keeper_.has(strip_))
    keeper_.keep_diagonal(strip_, evaluate_whole(counting(fill), strip_).row_range(0, height_));
  std::vector<Index> far;
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    if (gaps_[column] >= kNearGap) far.push_back(column);
  }
  if (far.empty()) return true;
  std::ranges::stable_sort(far, {}, [this](Index column) { return gaps_[column]; });
  if (!choose_digits(counting(fill), far)) return false;
  take_near_field(counting(fill), far);
  return true;
}

// Long or large elements reach farther than their points show. So the nearest of the far tiles are evaluated
// whole as well, until that keeps showing nothing new.
template <Entry E>
void CrossStrip<E>::take_near_field(const Fill& fill, std::span<const Index> far) {
  Index smooth = 0;
  for (const Index column : far) {
    const Index width = tiling_.width(column);
    const Cross<E> cross = approximate(fill, column);
    const Matrix<E> whole = evaluate_whole(fill, column), signs(height_, 1);
    for (Index i = 0; i < height_; ++i)
      signs(i, 0) = std::popcount(std::uint64_t(i) * 0x9e3779b97f4a7c15) % 2 * 2 - 1;
    const Matrix<E> missed = product<E>(whole.row_range(0, width), signs);
    multiply<E>(missed, Accumulation::subtract, cross.y(cross.rank()),
                product<E>(transpose_of<E>(cross.x(cross.rank())), signs));
    const double error = std::sqrt(digits::sum_of_squares(missed.buffer().template as<double>()));
    smooth = error <= kMostMissed * keeper_.allowed_error(cross.norm) && keep(column, cross) ? smooth + 1 : 0;
    if (smooth == 0) keeper_.keep_whole(column, whole.row_range(0, width));
    if (smooth == kSmoothInARow) return;
  }
}

template <Entry E>
bool CrossStrip<E>::keep(Index column, const Cross<E>& cross) {
  const auto terms = cross.rank_for(keeper_.allowed_error(cross.norm));
  if (!terms) return false;
  if (std::ranges::any_of(cross.squares,
                          [](double square) { return square > kLargestEntry * kLargestEntry; }))
    misscaled_ = true;
  keeper_.keep_terms(column, cross.x(*terms), cross.y(*terms), cross.norm,
                     cross.rank_for(keeper_.rough_error(cross.norm)).value());
  return true;
}

template <Entry E>
bool CrossStrip<E>::choose_digits(const Fill& fill, std::span<const Index> far) {
  std::vector<Cross<E>> trials;
  for (const Index quarter : {1, 2, 3}) trials.push_back(approximate(fill, far[far.size() * quarter / 4]));
  const auto usual_rank = [&](auto error_of) {
    std::vector<Index> ranks;
    for (const Cross<E>& trial : trials)
      ranks.push_back(trial.rank_for((keeper_.*error_of)(trial.norm)).value_or(kAll));
    std::ranges::sort(ranks);
    return ranks[1];
  };
  const double most = kMostUsualTerms * double(keeper_.goal(height_, height_).most_terms);
  while (std::ssize(far) > kFewFarTiles && keeper_.fine().tolerance > 0 &&
         double(usual_rank(&TileKeeper<E>::allowed_error)) > most)
    keeper_.give_up_a_digit();
  const Index wanted = std::min(usual_rank(&TileKeeper<E>::allowed_error), height_) + kSpareSamples;
  samples_ = std::clamp(ceil_div(wanted, ceil_div(wanted, kMostSamples)) + kSpareSamples, kFewestSamples,
                        kMostSamples);
  return usual_rank(&TileKeeper<E>::rough_error) < kAll || height_ < kNarrowestJudged;
}

template <Entry E>
void CrossStrip<E>::work(const Fill& fill, Index column) {
  if (keeper_.has(column)) return;
  const Index width = tiling_.width(column);
  bool may_have_low_rank = true;
  if (gaps_[column] >= kNearGap) {
    const Cross<E> cross = approximate(counting(fill), column);
    if (keep(column, cross)) return;
    may_have_low_rank = cross.rank() < keeper_.goal(height_, width).most_terms;
  }
  keeper_.keep_whole(column, evaluate_whole(counting(fill), column).row_range(0, width), may_have_low_rank);
}

template class CrossStrip<double>;
template class CrossStrip<Complex>;

}  // namespace farsolve::numeric::low_rank
