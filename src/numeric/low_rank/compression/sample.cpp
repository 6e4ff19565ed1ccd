#include "numeric/low_rank/compression/sample.hpp"

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/compression/noise_floor.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kMostRuns = 16, kWidth = 256;
// A tile is well compressed if it comes within the tolerance with so many of its entries.
constexpr double kTolerance = 1e-3, kWellCompressed = 0.4;
// The root mean square of the correlations between rows. Chance gives 0.02, and kernels 0.1 or more.
constexpr double kCorrelated = 0.06;
// Logarithms that vary less than this may show only rounding, or one stray entry.
constexpr double kLeastSpread = 0.015;

// With the last, refinement takes about twenty steps (journal/1263).
constexpr std::array kTolerances{Accuracy().tolerance, 1e-3, 3e-3, 1e-2, 3e-2};
constexpr double kOverRelativeNoise = 1.5, kOverAbsoluteNoise = 1500, kFullShareUpTo = 32'768;

// The sample's rows as columns, with evenly spaced runs of their entries.
template <Entry E>
Matrix<E> some_entries(RowBlock<E> sample) {
  const Index runs = std::min(sample.n / kWidth, kMostRuns);
  const Matrix<E> entries(runs * kWidth, sample.rows);
  for (Index i = 0; i < sample.rows; ++i) {
    for (Index run = 0; run < runs; ++run)
      std::copy_n(&sample.row(i)[run * (sample.n / runs)], kWidth, &entries(run * kWidth, i));
  }
  return entries;
}

// From those of its entries that are finite.
void subtract_mean(View<double> logarithms) {
  double sum = 0, count = 0;
  for (Index j = 0; j < logarithms.cols; ++j) {
    for (Index i = 0; i < logarithms.rows; ++i) {
      if (std::isfinite(logarithms(i, j))) sum += logarithms(i, j), ++count;
    }
  }
  for (Index j = 0; j < logarithms.cols && count > 0; ++j) {
    for (Index i = 0; i < logarithms.rows; ++i) logarithms(i, j) -= sum / count;
  }
}

// log|a|, less the mean of its row and of its column, so that no choice of units changes it.
template <Entry E>
Matrix<double> centred_logarithms(View<const E> entries) {
  const Matrix<double> logarithms(entries.rows, entries.cols);
  for (Index j = 0; j < entries.cols; ++j) {
    for (Index i = 0; i < entries.rows; ++i) logarithms(i, j) = std::log(modulus(entries(i, j)));
  }
  for (int round = 0; round < 2; ++round) {  // one would do, but for zeros
    for (Index j = 0; j < entries.cols; ++j) subtract_mean(logarithms.col_range(j, j + 1));
    for (Index i = 0; i < entries.rows; ++i) subtract_mean(logarithms.row_range(i, i + 1));
  }
  return logarithms;
}

// The size of a kernel is a smooth function of two places, whatever the wavelength. So the logarithms of any
// rows are correlated, near each other or not, and in any order of the columns. Those of noise are not.
bool are_correlated(View<const double> logarithms) {
  const auto finite = Matrix<double>::copy_of(logarithms);
  for (double& number : finite.buffer().as<double>()) number = std::isfinite(number) ? number : 0;
  const Matrix<double> gram = product<double>(adjoint<double>(finite), finite);
  const double least = double(finite.rows) * kLeastSpread * kLeastSpread, others = double(gram.rows - 1);
  double squares = 0;
  for (Index j = 0; j < gram.cols; ++j) {
    for (Index i = 0; i < j; ++i) {
      // Taking out the columns' means has by itself given them a correlation of −1/(rows − 1).
      if (std::min(gram(i, i), gram(j, j)) > least)
        squares += std::norm(gram(i, j) / std::sqrt(gram(i, i) * gram(j, j)) + 1 / others);
    }
  }
  return 2 * squares > kCorrelated * kCorrelated * others * double(gram.rows);
}

// Whether most tiles have low rank as they stand, once their entries are about 1.
template <Entry E, Scalar T = LowPrecision<E>>
bool has_low_rank(View<const E> entries, View<const double> logarithms) {
  constexpr Index kTiles = 8;
  Index compressed = 0;
  for (Index tile = 0; tile < kTiles; ++tile) {
    const Index first = tile * (entries.rows / kWidth) / kTiles * kWidth;
    const Tile<T> dense{{}, Matrix<T>::zeros(kWidth, entries.cols)};
    for (Index j = 0; j < entries.cols; ++j) {
      for (Index i = 0; i < kWidth; ++i) {
        const E entry = entries(first + i, j);
        if (entry != E{}) dense.right(i, j) = T(entry / modulus(entry) * std::exp(logarithms(first + i, j)));
      }
    }
    compressed += double(compress(dense, kTolerance).entries()) < kWellCompressed * double(dense.entries());
  }
  return 2 * compressed > kTiles;
}

// A transform, such as Fourier's, has no near field to order by, and its pivots lie everywhere.
template <Entry E>
bool has_no_peaks(RowBlock<E> sample) {
  for (Index i = 0; i < sample.rows; ++i) {
    const double size = modulus(sample.row(i)[0]);
    const auto is_alike = [size](E entry) { return std::abs(modulus(entry) - size) < 1e-6 * size; };
    if (!std::ranges::all_of(sample.row(i), is_alike)) return false;
  }
  return true;
}

// The tolerance that leaves the noise out of the tiles. A faint tile's share of it falls as n grows. Where
// the entries are of one size, either kind of noise passes for the other, and the milder is believed.
double tolerance_above(NoiseFloors noise, Index n) {
  const double relative = kOverRelativeNoise * noise.relative,
               absolute = kOverAbsoluteNoise * noise.absolute * std::max(1.0, double(n) / kFullShareUpTo);
  return relative > 0 && absolute > 0 ? std::min(relative, absolute) : relative + absolute;
}

}  // namespace

template <Entry E>
bool is_scattered(RowBlock<E> sample) {
  constexpr Index kFewest = 12, kMost = 256;  // of a row's entries
  std::vector<std::vector<Index>> patterns(sample.rows);
  for (Index i = 0; i < sample.rows; ++i) {
    for (Index j = 0; j < sample.n && std::ssize(patterns[i]) <= kMost; ++j) {
      if (sample.row(i)[j] != E{}) patterns[i].push_back(j);
    }
    if (std::ssize(patterns[i]) < kFewest || std::ssize(patterns[i]) > kMost) return false;
    for (Index other = 0; other < i; ++other) {
      std::vector<Index> common;
      std::ranges::set_intersection(patterns[i], patterns[other], std::back_inserter(common));
      if (4 * common.size() >= patterns[i].size()) return false;
    }
  }
  return true;
}

template <Entry E>
std::optional<double> tolerance_for(RowBlock<E> sample) {
  if (sample.n < kWidth || has_no_peaks(sample) || is_scattered(sample)) return std::nullopt;
  const Matrix<E> entries = some_entries(sample);
  const Matrix<double> logarithms = centred_logarithms<E>(entries);
  if (!are_correlated(logarithms) && !has_low_rank<E>(entries, logarithms)) return std::nullopt;
  const auto tolerance =
      std::ranges::lower_bound(kTolerances, tolerance_above(find_noise_floors(sample), sample.n));
  return tolerance == kTolerances.end() ? std::nullopt : std::optional(*tolerance);
}

#define INSTANTIATE(E)                        \
  template bool is_scattered<E>(RowBlock<E>); \
  template std::optional<double> tolerance_for<E>(RowBlock<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
