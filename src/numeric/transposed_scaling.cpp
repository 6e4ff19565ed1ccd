#include "numeric/transposed_scaling.hpp"

#include <numeric>

#include "core/validation.hpp"
#include "core/vectorize.hpp"

namespace farsolve::numeric {
namespace {

[[gnu::always_inline]] inline double larger_part(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double larger_part(const Complex& z) {
  const double a = std::abs(z.real()), b = std::abs(z.imag());
  return a > b ? a : b;
}

// Beyond that of any product of two quotients of doubles.
constexpr Index kExponentLimit = 4400;

int exponent_of(Wide magnitude) { return std::isnormal(magnitude) ? std::ilogb(magnitude) : 0; }

// Sizes are taken in FP64 first, which is ten times as quick. They stand unless something that counts may
// have left its range.
bool stands(double largest, double sum) { return largest >= 0x1p-900 && sum < kInfinity; }

// Or else NaN, so that nothing stands.
double scale_for(int exponent) { return is_ordinary(exponent) ? power_of_two(exponent) : std::nan(""); }

constexpr Index kLanes = 32, kColumnsAtOnce = 1024;

template <Entry E>
FARSOLVE_VECTORIZED void add_to_columns(const E* entries, Index count, double scale,
                                        double* __restrict largest, double* __restrict sums) {
  for (Index j = 0; j < count; ++j) {
    const E scaled = entries[j] * scale;
    const double part = larger_part(scaled), so_far = largest[j];
    largest[j] = so_far > part ? so_far : part;
    sums[j] += modulus(scaled);
  }
}

// Its largest entry, and its sum.
template <Entry E>
FARSOLVE_VECTORIZED std::pair<double, double> size_of_row(std::span<const E> row, const double* scales) {
  double largest[kLanes] = {}, sums[kLanes] = {};
  const auto add = [&](Index lane, Index j) __attribute__((always_inline)) {
    const E scaled = row[j] * scales[j];
    const double part = larger_part(scaled), so_far = largest[lane];
    largest[lane] = so_far > part ? so_far : part;
    sums[lane] += modulus(scaled);
  };
  const Index whole = std::ssize(row) / kLanes * kLanes;
  for (Index first = 0; first < whole; first += kLanes) {
    for (Index k = 0; k < kLanes; ++k) add(k, first + k);
  }
  for (Index j = whole; j < std::ssize(row); ++j) add(j - whole, j);
  return {std::ranges::max(largest), std::accumulate(sums, sums + kLanes, 0.0)};
}

}  // namespace

template <Entry E>
void ColumnSizes::add(RowBlock<E> block, std::span<const int> exponents, Index first_col) {
  require(first_col + block.n <= std::ssize(sums_), "the rows are in the matrix");
  const auto exponent = [&](Index i) { return exponents.empty() ? 0 : exponents[i]; };
  for (Index first = 0; first < block.n; first += kColumnsAtOnce) {
    const Index count = std::min(kColumnsAtOnce, block.n - first);
    double largest[kColumnsAtOnce] = {}, sums[kColumnsAtOnce] = {};
    for (Index i = 0; i < block.rows; ++i)
      add_to_columns(&block.row(i)[first], count, scale_for(exponent(i)), largest, sums);
    std::vector<Index> again;
    for (Index k = 0, j = first_col + first; k < count; ++k, ++j) {
      if (!stands(largest[k], sums[k]))
        again.push_back(first + k);
      else
        largest_[j] = std::max<Wide>(largest_[j], largest[k]), sums_[j] += sums[k];
    }
    for (Index i = 0; i < block.rows && !again.empty(); ++i) {
      const Wide scale = wide_power_of_two(exponent(i));
      for (const Index j : again) {
        const E entry = block.row(i)[j];
        if (entry == E{}) continue;
        largest_[first_col + j] = std::max(largest_[first_col + j], larger_part(entry) * scale);
        sums_[first_col + j] += modulus(widened(entry)) * scale;
      }
    }
  }
}

void ColumnSizes::add(const ColumnSizes& other) {
  require(other.sums_.size() == sums_.size(), "the sizes are of one matrix");
  for (std::size_t j = 0; j < sums_.size(); ++j) {
    largest_[j] = std::max(largest_[j], other.largest_[j]);
    sums_[j] += other.sums_[j];
  }
}

Scaling ColumnSizes::scaling() const {
  Scaling scaling{.row_exponents = std::vector<int>(largest_.size())};
  for (const Wide largest : largest_) scaling.col_exponents.push_back(-exponent_of(largest));
  return scaling;
}

double ColumnSizes::scaled_norm1() const {
  double norm = 0;
  for (std::size_t j = 0; j < sums_.size(); ++j)
    norm = std::max(norm, double(std::ldexp(sums_[j], -exponent_of(largest_[j]))));
  return norm;
}

// Of the largest entry only the exponent counts. The sum goes in that unit, so that it cannot overflow.
Buffer ColumnSizes::encode() const {
  const Matrix<double> numbers(2, std::ssize(sums_));
  for (Index j = 0; j < numbers.cols; ++j) {
    numbers(0, j) = exponent_of(largest_[j]);
    numbers(1, j) = double(std::ldexp(sums_[j], -exponent_of(largest_[j])));
  }
  return numbers.buffer();
}

ColumnSizes ColumnSizes::decode(Index n, const Buffer& bytes) {
  validate(bytes.size() == n * kEncodedBytes, "every column has its size");
  const Matrix<double> numbers(bytes, 2, n);
  ColumnSizes sizes(n);
  for (Index j = 0; j < n; ++j) {
    const double exponent = numbers(0, j), sum = numbers(1, j);
    validate(std::abs(exponent) < kExponentLimit && sum >= 0 && sum < kInfinity, "a column is finite");
    sizes.largest_[j] = sum == 0 ? 0 : wide_power_of_two(int(exponent));
    sizes.sums_[j] = sizes.largest_[j] * sum;
  }
  return sizes;
}

void RowSize::add(const RowSize& other) {
  if (other.sum == 0) return;
  const Index least = sum == 0 ? other.exponent : std::min(exponent, other.exponent);
  *this = {least,
           std::ldexp(sum, int(least - exponent)) + std::ldexp(other.sum, int(least - other.exponent))};
}

void RowSize::check() const {
  validate(-kExponentLimit < exponent && exponent < kExponentLimit && sum >= 1 && sum < kInfinity,
           "a row is finite, and not all zeros");
}

template <Entry E>
void measure_rows(const Scaling& of_columns, RowBlock<E> block, std::span<RowSize> sizes) {
  require(std::ssize(of_columns.col_exponents) == block.n && std::ssize(sizes) == block.rows,
          "the rows are in the matrix, and each has a size");
  std::vector<double> scales;
  std::ranges::transform(of_columns.col_exponents, std::back_inserter(scales), scale_for);
  for (Index i = 0; i < block.rows; ++i) {
    const auto quick = size_of_row(block.row(i), scales.data());
    const bool is_known = stands(quick.first, quick.second);
    Wide largest = is_known ? quick.first : 0, sum = is_known ? quick.second : 0;
    for (Index j = 0; !is_known && j < block.n; ++j) {
      const E entry = block.row(i)[j];
      if (entry == E{}) continue;
      const Wide scale = wide_power_of_two(of_columns.col_exponents[j]);
      largest = std::max(largest, larger_part(entry) * scale);
      sum += modulus(widened(entry)) * scale;
    }
    const int exponent = std::isnormal(largest) ? -std::ilogb(largest) : 0;
    sizes[i] = {exponent, double(sum * wide_power_of_two(exponent))};
  }
}

TransposedScaling::TransposedScaling(const ColumnSizes& columns, std::span<const RowSize> rows)
    : of_stored(columns.scaling()), balancing(of_stored) {
  require(rows.size() == of_stored.row_exponents.size(), "every row has its size");
  const Wide norm_inf = columns.largest_sum();
  validate(std::isnormal(norm_inf), "a matrix that is factored has a norm");
  for (Index i = 0; const RowSize& row : rows) {
    row.check();
    of_stored.row_exponents[i] = int(row.exponent);
    balancing.row_exponents[i++] = row.exponent_by_sum();
    of_transpose.norm1 = std::max(of_transpose.norm1, row.sum);
  }
  of_transpose.row_exponents = of_stored.col_exponents;
  of_transpose.col_exponents = of_stored.row_exponents;
  of_transpose.set_norm_inf(norm_inf);
}

template <Entry E>
TransposedScaling TransposedScaling::of(RowBlock<E> a) {
  ColumnSizes columns(a.n);
  columns.add(a);
  std::vector<RowSize> rows(a.rows);
  measure_rows(columns.scaling(), a, std::span(rows));
  return {columns, rows};
}

#define INSTANTIATE(E)                                                         \
  template void ColumnSizes::add(RowBlock<E>, std::span<const int>, Index);    \
  template void measure_rows(const Scaling&, RowBlock<E>, std::span<RowSize>); \
  template TransposedScaling TransposedScaling::of(RowBlock<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
