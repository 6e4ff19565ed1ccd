#include "numeric/refinement/directions.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "core/vectorize.hpp"
#include "numeric/kernels/narrow_product.hpp"

namespace farsolve::numeric {
namespace {

// Of an image. With less left, what is left is orthogonalised again; and with less than the second, it is
// mostly rounding.
constexpr double kWellOrthogonalised = 0.1, kLeastNew = 1e-10;

FARSOLVE_VECTORIZED double sum_of_squares(std::span<const double> a) {
  constexpr std::size_t kLanes = 32;
  double sums[kLanes] = {};
  const std::size_t whole = a.size() - a.size() % kLanes;
  for (std::size_t first = 0; first < whole; first += kLanes) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) sums[lane] += a[first + lane] * a[first + lane];
  }
  for (std::size_t i = whole; i < a.size(); ++i) sums[0] += a[i] * a[i];
  return std::reduce(sums, sums + kLanes);
}

// Complex columns count twice in a narrow product.
template <Entry E>
void subtract(View<E> c, Op op, In<E> a, In<E> b) {
  constexpr Index kWidth = 8 / kRealsIn<E>;
  for (Index k = 0; k < b.cols; k += kWidth)
    subtract_narrow_product<E>(c.clipped(0, k, kAll, kWidth), op, a, b.clipped(0, k, kAll, kWidth));
}

template <Entry E>
double length_of(View<E> column) {
  return norm2<E>({column.data, std::size_t(column.rows)});
}

}  // namespace

template <Entry E>
double norm2(std::span<const E> a) {
  return std::sqrt(sum_of_squares(as_reals(a)));
}

template <Entry E>
Index Directions<E>::add(View<E> u, View<E> images) {
  make_room(u.cols);
  const Index first = size();
  std::vector<double> wholes;
  for (Index k = 0; k < u.cols; ++k) wholes.push_back(length_of(images.col_range(k, k + 1)));
  orthogonalise(u, images, 0);
  for (Index k = 0; k < u.cols; ++k) {
    const View<E> direction = u.col_range(k, k + 1), image = images.col_range(k, k + 1);
    orthogonalise(direction, image, first);
    double fresh = length_of(image);
    if (fresh < kWellOrthogonalised * wholes[k]) orthogonalise(direction, image, 0), fresh = length_of(image);
    if (!(fresh > kLeastNew * wholes[k])) {
      std::fill_n(image.data, n_, E(0));
      continue;
    }
    E *const kept = u_.column(size()), *const kept_image = images_.column(size());
    const double factor = 1 / fresh;
    for (Index i = 0; i < n_; ++i) kept[i] = direction.data[i] * factor;
    for (Index i = 0; i < n_; ++i) kept_image[i] = image.data[i] *= factor;
    longest_ = worst(longest_, lengths_.emplace_back(length_of(direction) * factor));
  }
  return first;
}

template <Entry E>
void Directions<E>::orthogonalise(View<E> u, View<E> images, Index first) const {
  if (first == size()) return;
  const auto overlaps = Matrix<E>::zeros(size() - first, u.cols);
  subtract<E>(overlaps, Op::adjoint, images_.col_range(first, size()), images);
  for (E& overlap : overlaps.buffer().template as<E>()) overlap = -overlap;
  subtract<E>(images, Op::plain, images_.col_range(first, size()), overlaps);
  subtract<E>(u, Op::plain, u_.col_range(first, size()), overlaps);
}

template <Entry E>
void Directions<E>::reduce(View<E> residuals, View<E> solutions, Index first) const {
  if (first == size()) return;
  const auto shares = Matrix<E>::zeros(size() - first, residuals.cols);
  subtract<E>(shares, Op::adjoint, images_.col_range(first, size()), residuals);
  subtract<E>(solutions, Op::plain, u_.col_range(first, size()), shares);
  for (E& share : shares.buffer().template as<E>()) share = -share;
  subtract<E>(residuals, Op::plain, images_.col_range(first, size()), shares);
}

template <Entry E>
std::vector<Index> Directions<E>::places_of_longest(Index most) const {
  std::vector<Index> places(size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::stable_sort(places, std::greater(), [&](Index k) { return lengths_[k]; });
  places.resize(std::min(most, size()));
  std::ranges::sort(places);
  return places;
}

template <Entry E>
Matrix<E> Directions<E>::longest_ones(Index most) const {
  const std::vector<Index> places = places_of_longest(most);
  const Matrix<E> chosen(n_, std::ssize(places));
  for (Index k = 0; k < chosen.cols; ++k) std::copy_n(u_.column(places[k]), n_, chosen.column(k));
  return chosen;
}

// The long ones are the model's soft motions, in which rough factors are furthest off.
template <Entry E>
void Directions<E>::make_room(Index count) {
  require(count <= capacity_, "the directions of one step fit");
  if (u_.cols == 0) u_ = Matrix<E>(n_, capacity_), images_ = Matrix<E>(n_, capacity_);
  if (size() + count <= capacity_) return;
  probe("numeric.dropped_directions");
  const std::vector<Index> kept = places_of_longest(std::min(capacity_ - count, capacity_ * 2 / 3));
  for (Index place = 0; place < std::ssize(kept); ++place) {
    if (kept[place] == place) continue;
    std::copy_n(u_.column(kept[place]), n_, u_.column(place));
    std::copy_n(images_.column(kept[place]), n_, images_.column(place));
    lengths_[place] = lengths_[kept[place]];
  }
  lengths_.resize(kept.size());
}

#define INSTANTIATE(E)          \
  template class Directions<E>; \
  template double norm2<E>(std::span<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
