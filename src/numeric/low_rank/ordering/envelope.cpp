#include "numeric/low_rank/ordering/envelope.hpp"

#include "core/vectorize.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr double kLeast = 0x1p-100;

// Past its own rounding, and that of the few operations behind it. Zero stays.
float rounded_up(double x) { return x == 0 ? 0 : float(std::max(x, kLeast) * (1 + 0x1p-20)); }

[[gnu::always_inline]] inline double size_of(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double size_of(const Complex& z) {
  return std::abs(z.real()) + std::abs(z.imag());
}

template <Entry E>
FARSOLVE_VECTORIZED void raise_to(std::span<const E> row, double weight, double* __restrict largest) {
  for (std::size_t j = 0; j < row.size(); ++j) {
    const double size = size_of(row[j] * weight), so_far = largest[j];
    largest[j] = so_far > size ? so_far : size;
  }
}

template <Entry E>
FARSOLVE_VECTORIZED double largest_of(std::span<const E> row, double weight, const double* factors) {
  std::int64_t bits = 0;
  for (std::size_t j = 0; j < row.size(); ++j)
    bits = std::max(bits, std::bit_cast<std::int64_t>(size_of(row[j] * weight) * factors[j]));
  return std::bit_cast<double>(bits);
}

}  // namespace

template <Entry E>
void Envelope::add(RowBlock<E> tile) {
  require(tile.rows == std::ssize(row_exponents_), "a tile has all the rows");
  std::vector<double> columns(tile.n);
  for (Index i = 0; i < tile.rows; ++i) {
    if (is_ordinary(row_exponents_[i]))
      raise_to(tile.row(i), power_of_two(row_exponents_[i]), columns.data());
  }
  for (double& column : columns) column = 1 / double(of_columns_.emplace_back(rounded_up(column + kLeast)));
  for (Index i = 0; i < tile.rows; ++i) {
    const int exponent = row_exponents_[i];
    of_rows_.push_back(is_ordinary(exponent)
                           ? rounded_up(largest_of(tile.row(i), power_of_two(exponent), columns.data()))
                           : std::numeric_limits<float>::infinity());
  }
  starts_.push_back(std::ssize(of_columns_));
}

Matrix<double> Envelope::bounds(const Scaling& scaling, Index first_row) const {
  require(std::ssize(scaling.col_exponents) == starts_.back(), "every column has come");
  const Matrix<double> bounds(std::ssize(row_exponents_), std::ssize(starts_) - 1);
  std::vector<double> factors;
  for (Index i = 0; i < bounds.rows; ++i)
    factors.push_back(std::ldexp(1.0, scaling.row_exponents[first_row + i] - row_exponents_[i]));
  for (Index tile = 0; tile < bounds.cols; ++tile) {
    double largest = 0;
    for (Index j = starts_[tile]; j < starts_[tile + 1]; ++j)
      largest = std::max(largest, std::ldexp(double(of_columns_[j]), scaling.col_exponents[j]));
    for (Index i = 0; i < bounds.rows; ++i) {
      const double bound = largest * factors[i] * of_rows_[tile * bounds.rows + i];
      bounds(i, tile) = std::isnan(bound) ? kInfinity : bound;
    }
  }
  return bounds;
}

template void Envelope::add(RowBlock<double>);
template void Envelope::add(RowBlock<Complex>);

}  // namespace farsolve::numeric::low_rank
