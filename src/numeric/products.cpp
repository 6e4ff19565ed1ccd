#include "numeric/products.hpp"

#include <numeric>

#include "numeric/blas.hpp"
#include "numeric/summation.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric {
namespace {

// An entry of R·A that underflows is then at most 2⁻⁵⁰⁰ of its column's largest.
constexpr int kMaxOrdinaryColExponent = 500;

template <class T>
struct Sums {
  T with_signs = 0;
  RealOf<T> absolute = 0;
};

template <Entry E>
using WideSums = Sums<decltype(widened(E{}))>;

FARSOLVE_VECTORIZED int largest(std::span<const int> exponents) {
  int result = 0;
  for (const int exponent : exponents) result = std::max(result, exponent);
  return result;
}

FARSOLVE_VECTORIZED Sums<double> dot(const double* a, double scale, const double* x, Index count) {
  constexpr Index kLanes = 32;
  double with_signs[kLanes] = {}, absolute[kLanes] = {};
  const auto add = [&](Index lane, Index j) {
    const double term = a[j] * scale * x[j];
    with_signs[lane] += term;
    absolute[lane] += std::abs(term);
  };
  const Index whole = count - count % kLanes;
  for (Index j = 0; j < whole; j += kLanes) {
    for (Index lane = 0; lane < kLanes; ++lane) add(lane, j + lane);
  }
  for (Index j = whole; j < count; ++j) add(j - whole, j);
  return {std::reduce(with_signs, with_signs + kLanes), std::reduce(absolute, absolute + kLanes)};
}

FARSOLVE_VECTORIZED Sums<Complex> dot(const Complex* a, double scale, const Complex* x, Index count) {
  constexpr Index kLanes = 32;
  double real[kLanes] = {}, imaginary[kLanes] = {}, absolute[kLanes] = {};
  for (Index first = 0; first < count; first += kLanes) {
    for (Index lane = 0; lane < std::min(kLanes, count - first); ++lane) {
      const Index j = first + lane;
      const double p = a[j].real() * scale, q = a[j].imag() * scale;
      const double re = p * x[j].real() - q * x[j].imag(), im = p * x[j].imag() + q * x[j].real();
      real[lane] += re;
      imaginary[lane] += im;
      absolute[lane] += modulus(re, im);
    }
  }
  return {{std::reduce(real, real + kLanes), std::reduce(imaginary, imaginary + kLanes)},
          std::reduce(absolute, absolute + kLanes)};
}

// Short runs, summed in extra precision: the rounding error does not grow with n, and each run of
// the row is read from memory once for all columns.
template <Entry E>
void multiply_by_few(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                     View<double> absolute_sum) {
  constexpr Index kRun = 1024;
  for (Index i = 0; i < block.rows; ++i) {
    WideSums<E> total[kFewColumns];
    for (Index first = 0; first < block.n; first += kRun) {
      const Index count = std::min(kRun, block.n - first);
      for (Index k = 0; k < x.cols; ++k) {
        const Sums<E> run = dot(&block.row(i)[first], power_of_two(exponents[i]), &x(first, k), count);
        total[k].with_signs += run.with_signs;
        total[k].absolute += run.absolute;
      }
    }
    for (Index k = 0; k < x.cols; ++k) {
      signed_sum(i, k) = E(total[k].with_signs);
      absolute_sum(i, k) = double(total[k].absolute);
    }
  }
}

template <Entry E>
FARSOLVE_VECTORIZED void scale_and_conjugate(const E* from, Index count, double factor, E* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = conjugate(from[j]) * factor;
}

template <Entry E>
void multiply_by_many(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                      View<double> absolute_sum) {
  constexpr Index kRun = 256, kGroup = 64;
  const Matrix<E> a_scratch(kRun, block.rows);
  const Matrix<double> abs_a_scratch(kRun, block.rows), x_scratch(kRun, kGroup);
  const auto sum = Matrix<E>::zeros(block.rows, x.cols), carry = Matrix<E>::zeros(block.rows, x.cols);
  const auto absolute = Matrix<double>::zeros(block.rows, x.cols);
  for (Index first = 0; first < block.n; first += kRun) {
    const Index count = std::min(kRun, block.n - first);
    const View<E> a = a_scratch.row_range(0, count);  // the adjoint of these rows of R·A
    const View<double> abs_a = abs_a_scratch.row_range(0, count);
    for (Index i = 0; i < block.rows; ++i)
      scale_and_conjugate(&block.row(i)[first], count, power_of_two(exponents[i]), a.column(i));
    magnitudes<E>(a, abs_a);
    for (Index k = 0; k < x.cols; k += kGroup) {
      const Index end = std::min(k + kGroup, x.cols);
      const View<const E> run = x.block(first, k, count, end - k);
      const View<double> abs_run = x_scratch.block(0, 0, count, end - k);
      magnitudes<E>(run, abs_run);
      blas::gemm<E>(1, Op::adjoint, a, run, 1, carry.col_range(k, end));
      blas::gemm<double>(1, Op::adjoint, abs_a, abs_run, 1, absolute.col_range(k, end));
      move_into(as_reals(sum.col_range(k, end)), as_reals(carry.col_range(k, end)));
    }
  }
  copy<E>(sum, signed_sum);
  copy<double>(absolute, absolute_sum);
}

template <Entry E>
void multiply_extremes(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                       View<double> absolute_sum) {
  for (Index i = 0; i < block.rows; ++i) {
    for (Index k = 0; k < x.cols; ++k) {
      WideSums<E> total;
      for (Index j = 0; j < block.n; ++j) {
        const auto term = widened(block.row(i)[j]) * widened(x(j, k));
        total.with_signs += term;
        total.absolute += modulus(term);
      }
      signed_sum(i, k) = E(total.with_signs * wide_power_of_two(exponents[i]));
      absolute_sum(i, k) = double(std::ldexp(total.absolute, exponents[i]));
    }
  }
}

}  // namespace

template <Entry E>
void multiply_rows(const Scaling& scaling, Index first_row, RowBlock<E> block, In<E> x, View<E> signed_sum,
                   View<double> absolute_sum) {
  require(x.rows == block.n && first_row + block.rows <= std::ssize(scaling.row_exponents),
          "the rows and x belong to one system");
  for (const auto& shape :
       {std::pair(signed_sum.rows, signed_sum.cols), {absolute_sum.rows, absolute_sum.cols}}) {
    require(shape == std::pair(block.rows, x.cols), "the products have a row for each of the block's");
  }
  const auto exponents = std::span(scaling.row_exponents).subspan(first_row, block.rows);
  if (!std::ranges::all_of(exponents, is_ordinary) ||
      largest(scaling.col_exponents) > kMaxOrdinaryColExponent) {
    multiply_extremes(exponents, block, x, signed_sum, absolute_sum);
  } else if (x.cols <= kFewColumns) {
    multiply_by_few(exponents, block, x, signed_sum, absolute_sum);
  } else {
    multiply_by_many(exponents, block, x, signed_sum, absolute_sum);
  }
}

#define INSTANTIATE(E) \
  template void multiply_rows<E>(const Scaling&, Index, RowBlock<E>, In<E>, View<E>, View<double>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
