#include "numeric/transposed_scaling.hpp"

#include "core/validation.hpp"

namespace farsolve::numeric {
namespace {

double larger_part(double x) { return std::abs(x); }
double larger_part(Complex z) { return std::max(std::abs(z.real()), std::abs(z.imag())); }

// Beyond that of any product of two quotients of doubles.
constexpr Index kExponentLimit = 4400;

int exponent_of(Wide magnitude) { return std::isnormal(magnitude) ? std::ilogb(magnitude) : 0; }

}  // namespace

template <Entry E>
void ColumnSizes::add(RowBlock<E> block, std::span<const int> exponents, Index first_col) {
  require(first_col + block.n <= std::ssize(sums_), "the rows are in the matrix");
  for (Index i = 0; i < block.rows; ++i) {
    const Wide scale = wide_power_of_two(exponents.empty() ? 0 : exponents[i]);
    for (Index j = first_col; const E entry : block.row(i)) {
      largest_[j] = std::max(largest_[j], larger_part(entry) * scale);
      sums_[j++] += modulus(widened(entry)) * scale;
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
  std::vector<Wide> scales;
  for (const int exponent : of_columns.col_exponents) scales.push_back(wide_power_of_two(exponent));
  for (Index i = 0; i < block.rows; ++i) {
    Wide largest = 0, sum = 0;
    for (Index j = 0; const E entry : block.row(i)) {
      largest = std::max(largest, larger_part(entry) * scales[j]);
      sum += modulus(widened(entry)) * scales[j++];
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
