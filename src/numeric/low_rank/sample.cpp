#include "numeric/low_rank/sample.hpp"

#include "numeric/low_rank/compression.hpp"
#include "numeric/low_rank/neighbours.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kMostColumns = 16384, kWidth = 256;
// The ratio of a row's least neighbour to its median entry. It is 2 for uniform noise, up to 5 for Gaussian
// noise, and 10 or more for the slowest kernel, 1/r, from n = 4,000 on.
constexpr float kClearPeak = 7;
// Of a tile's entries.
constexpr double kWellCompressed = 0.4;

template <class Real>
Real nth_largest(std::vector<Real>& values, Index nth) {
  std::ranges::nth_element(values, values.begin() + nth, std::greater{});
  return values[nth];
}

template <Entry E>
Wide upper_median(View<const E> entries, Index stride = 1) {
  std::vector<double> sizes;
  for (Index j = 0; j < entries.cols; j += stride) {
    for (Index i = 0; i < entries.rows; ++i) {
      if (entries(i, j) != E{}) sizes.push_back(modulus(entries(i, j)));
    }
  }
  return sizes.empty() ? 1 : nth_largest(sizes, std::ssize(sizes) / 2);
}

// The sample's rows as columns, with evenly spaced runs of their entries. Each row and then each column of A
// is divided by its typical entry: dividing by the largest would flatten the peaks that are looked for.
template <Entry E>
Matrix<LowPrecision<E>> normalised(RowBlock<E> sample) {
  const Index runs = std::min(sample.n, kMostColumns) / kWidth;
  const Matrix<E> entries(runs * kWidth, sample.rows);
  for (Index i = 0; i < sample.rows; ++i) {
    for (Index run = 0; run < runs; ++run)
      std::copy_n(&sample.row(i)[run * (sample.n / runs)], kWidth, &entries(run * kWidth, i));
    const Wide typical = upper_median<E>(entries.col_range(i, i + 1));
    for (Index j = 0; j < entries.rows; ++j) entries(j, i) = E(widened(entries(j, i)) / typical);
  }
  const Matrix<LowPrecision<E>> result(entries.rows, entries.cols);
  for (Index j = 0; j < entries.rows; ++j) {
    const double typical = double(upper_median<E>(entries.row_range(j, j + 1), 4));
    for (Index i = 0; i < entries.cols; ++i) result(j, i) = LowPrecision<E>(entries(j, i) / typical);
  }
  return result;
}

// Whether most rows have neighbours that stand out, by which the unknowns can be ordered.
template <Scalar T>
bool has_peaks(View<const T> rows) {
  Index peaked = 0;
  for (Index i = 0; i < rows.cols; ++i) {
    std::vector<float> sizes;
    for (const T& entry : std::span(rows.column(i), rows.rows)) sizes.push_back(worst(0.0f, modulus(entry)));
    peaked += nth_largest(sizes, kNeighbours) > kClearPeak * nth_largest(sizes, rows.rows / 2);
  }
  return 2 * peaked > rows.cols;
}

// Whether most tiles have low rank as they stand.
template <Scalar T>
bool has_low_rank(View<const T> rows) {
  constexpr Index kTiles = 8;
  Index compressed = 0;
  for (Index tile = 0; tile < kTiles; ++tile) {
    const Index first = tile * (rows.rows / kWidth) / kTiles * kWidth;
    const Tile<T> dense{{}, Matrix<T>::copy_of(rows.row_range(first, first + kWidth))};
    compressed +=
        double(compress(dense, Accuracy().tolerance).entries()) < kWellCompressed * double(dense.entries());
  }
  return 2 * compressed > kTiles;
}

}  // namespace

template <Entry E>
bool looks_compressible(RowBlock<E> sample) {
  if (sample.n < kWidth) return false;
  const Matrix<LowPrecision<E>> rows = normalised(sample);
  return has_low_rank<LowPrecision<E>>(rows) || has_peaks<LowPrecision<E>>(rows);
}

#define INSTANTIATE(E) template bool looks_compressible<E>(RowBlock<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
