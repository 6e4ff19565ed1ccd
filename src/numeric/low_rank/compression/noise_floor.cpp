#include "numeric/low_rank/compression/noise_floor.hpp"

#include <numeric>

#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kFewestRows = 48, kMostColumns = 16'384;
// So many clusters of columns are looked at.
constexpr Index kClusters = 8, kClusterWidth = 256;
// Entries under this share of their row's largest lie in faint tiles: see Accuracy::least_norm.
constexpr double kFaint = 1.0 / 512;
// From the first pivot to the middle one, the least fall; and from there to the third quarter, the most.
constexpr double kLeastFall = 5, kLevel = 1.3;

// Evenly spaced columns, with each row divided by its largest entry.
template <Entry E>
Matrix<E> scaled_columns_of(RowBlock<E> sample) {
  const Index stride = ceil_div(sample.n, kMostColumns);
  const auto columns = Matrix<E>::zeros(sample.rows, sample.n / stride);
  for (Index i = 0; i < sample.rows; ++i) {
    const double largest = max_abs<E>({sample.row(i).data(), sample.n, 1, sample.n});
    for (Index j = 0; j < columns.cols && largest > 0; ++j)
      columns(i, j) = sample.row(i)[j * stride] / largest;
  }
  return columns;
}

template <Entry E>
double square_of(View<const E> a, Index j) {
  return std::transform_reduce(a.column(j), a.column(j) + a.rows, 0.0, std::plus(),
                               [](E entry) { return std::norm(entry); });
}

// The columns at the least angle to one of them belong to unknowns near its own, so they stand for a tile.
// Returns its transpose, with rows of A that have the norm 1 unless they are faint.
template <Entry E>
Matrix<E> cluster_around(View<const E> columns, Index centre) {
  const Matrix<E> overlaps = product<E>(adjoint<E>(columns.col_range(centre, centre + 1)), columns);
  std::vector<std::pair<double, Index>> by_angle;
  for (Index j = 0; j < columns.cols; ++j) {
    const double square = square_of(columns, j);
    by_angle.emplace_back(square > 0 ? -std::norm(overlaps(0, j)) / square : 0, j);
  }
  std::ranges::nth_element(by_angle, by_angle.begin() + kClusterWidth - 1);
  const Matrix<E> cluster(kClusterWidth, columns.rows);
  for (Index i = 0; i < columns.rows; ++i) {
    for (Index k = 0; k < kClusterWidth; ++k) cluster(k, i) = columns(i, by_angle[k].second);
    const double norm = std::sqrt(std::max(square_of<E>(cluster, i), kFaint * kFaint * kClusterWidth));
    for (Index k = 0; k < kClusterWidth; ++k) cluster(k, i) /= norm;
  }
  return cluster;
}

// |Rₖₖ| of a QR with column pivoting, which follow the singular values. Overwrites A.
template <Entry E>
std::vector<double> pivots_of(View<E> a) {
  std::vector<double> pivots, squares(a.cols);
  while (std::ssize(pivots) < a.cols) {
    for (Index j = 0; j < a.cols; ++j) squares[j] = square_of<E>(a, j);
    const Index pivot = std::ranges::max_element(squares) - squares.begin();
    const double norm = pivots.emplace_back(std::sqrt(squares[pivot]));
    const auto unit = Matrix<E>::copy_of(a.col_range(pivot, pivot + 1));
    for (Index i = 0; i < a.rows && norm > 0; ++i) unit(i, 0) /= norm;
    multiply<E>(a, Accumulation::subtract, unit, product<E>(adjoint<E>(unit), a));
  }
  return pivots;
}

// Gives the rows, and then the columns, one norm. Relative noise is then about even.
template <Entry E>
Matrix<E> evened(View<const E> cluster) {
  Matrix<E> even = Matrix<E>::copy_of(cluster);
  for (int turn = 0; turn < 4; ++turn) {
    even = transposed<E>(even);
    for (Index j = 0; j < even.cols; ++j) {
      const double norm = std::sqrt(square_of<E>(even, j));
      for (Index i = 0; i < even.rows && norm > 0; ++i) even(i, j) /= norm;
    }
  }
  return even;
}

// The last are left out, since some rows may be exact, such as those of supports. In faint rows, whose norms
// are under 1, the noise may be all that there is.
double floor_of(const std::vector<double>& pivots) {
  const double middle = pivots[pivots.size() / 2], late = pivots[pivots.size() * 3 / 4];
  return middle < kLevel * late && (kLeastFall * middle < pivots[0] || pivots[0] < 0.99) ? middle : 0;
}

// The level that most of the clusters reach.
double usual(std::vector<double> floors) {
  std::ranges::sort(floors);
  return floors[(kClusters - 1) / 2];
}

}  // namespace

template <Entry E>
NoiseFloors find_noise_floors(RowBlock<E> sample) {
  if (sample.rows < kFewestRows || sample.n < kClusters * kClusterWidth) return {};
  const Matrix<E> columns = scaled_columns_of(sample);
  if (!std::isfinite(max_abs<E>(columns))) return {};
  std::vector<double> relative, absolute;
  for (Index k = 0; k < kClusters; ++k) {
    const Matrix<E> cluster = cluster_around<E>(columns, k * columns.cols / kClusters);
    relative.push_back(floor_of(pivots_of<E>(evened<E>(cluster))));
    absolute.push_back(kFaint * floor_of(pivots_of<E>(cluster)));
  }
  return {usual(relative), usual(absolute)};
}

#define INSTANTIATE(E) template NoiseFloors find_noise_floors<E>(RowBlock<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
