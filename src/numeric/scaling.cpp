#include "numeric/scaling.hpp"

#include "core/error.hpp"

namespace farsolve::numeric {
namespace {

// As many rows as the hardware can prefetch at once, and a cache line of FP32 output.
constexpr Index kStripRows = 16;
constexpr Index kPrefetchColumns = 16;

double times_power_of_two(double x, int exponent) { return std::ldexp(x, exponent); }
Complex times_power_of_two(Complex z, int exponent) {
  return {std::ldexp(z.real(), exponent), std::ldexp(z.imag(), exponent)};
}

template <Scalar T>
void scale_strip(const Scaling& scaling, Index first_row, RowBlock<EntryOf<T>> strip,
                 std::span<const Index> columns, View<T> out) {
  const auto exponents = std::span(scaling.row_exponents).subspan(first_row, strip.rows);
  const auto [lowest, highest] = std::ranges::minmax(exponents);
  const bool ordinary_rows = is_ordinary(lowest) && is_ordinary(highest);
  double row_scale[kStripRows] = {};
  if (ordinary_rows) std::ranges::transform(exponents, row_scale, power_of_two);

  for (Index j = 0; j < out.cols; ++j) {
    // The output's columns are pages apart, which no hardware prefetcher follows.
    const T* ahead = out.column(std::min(j + kPrefetchColumns, out.cols - 1));
    __builtin_prefetch(ahead, 1);
    __builtin_prefetch(ahead + strip.rows / 2, 1);
    __builtin_prefetch(ahead + strip.rows - 1, 1);

    const EntryOf<T>* from = strip.data + columns[j];
    T* to = out.column(j);
    const int c = scaling.col_exponents[columns[j]];
    if (ordinary_rows && is_ordinary(c) && is_ordinary(lowest + c) && is_ordinary(highest + c)) {
      const double col_scale = power_of_two(c);
      for (Index i = 0; i < strip.rows; ++i) to[i] = T(from[i * strip.n] * (row_scale[i] * col_scale));
    } else {
      for (Index i = 0; i < strip.rows; ++i)
        to[i] = T(times_power_of_two(from[i * strip.n], exponents[i] + c));
    }
  }
}

}  // namespace

template <Scalar T>
void scaled_columns(const Scaling& scaling, Index first_row, RowBlock<EntryOf<T>> block,
                    std::span<const Index> columns, View<T> out) {
  require(out.rows == block.rows && out.cols == std::ssize(columns), "the output fits the rows and columns");
  require(first_row + block.rows <= std::ssize(scaling.row_exponents), "the rows are in the matrix");
  for (Index first = 0; first < block.rows; first += kStripRows) {
    const RowBlock<EntryOf<T>> strip{block.row(first).data(), std::min(kStripRows, block.rows - first),
                                     block.n};
    scale_strip(scaling, first_row + first, strip, columns, out.row_range(first, first + strip.rows));
  }
}

bool may_scale_columns_later(const Scaling& scaling) { return std::ranges::max(scaling.col_exponents) <= 64; }

template <Scalar T>
void scale_columns(const Scaling& scaling, std::span<const Index> columns, View<T> a) {
  for (Index j = 0; j < a.cols; ++j) {
    const RealOf<T> factor = power_of_two(scaling.col_exponents[columns[j]]);
    if (factor == 1) continue;
    for (T& entry : std::span(a.column(j), a.rows)) entry *= factor;
  }
}

#define INSTANTIATE(T)                                                          \
  template void scale_columns(const Scaling&, std::span<const Index>, View<T>); \
  template void scaled_columns(const Scaling&, Index, RowBlock<EntryOf<T>>, std::span<const Index>, View<T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
