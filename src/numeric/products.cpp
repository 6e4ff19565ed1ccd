// R·A·X and R·|A|·|X| from the stored rows: what every answer is verified by.
#include <numeric>

#include "numeric/answer.hpp"
#include "numeric/blas.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric {
namespace {

// An entry of R·A that underflows is then at most 2⁻⁵⁰⁰ of its column's largest.
constexpr int kMaxOrdinaryColExponent = 500;

template <class Real>
struct Sums {
  Real with_signs = 0;
  Real absolute = 0;
};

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

// Short runs, summed in extra precision: the rounding error does not grow with n, and each run of
// the row is read from memory once for all columns.
void multiply_by_few(std::span<const int> exponents, RowBlock block, View<const double> x,
                     View<double> signed_sum, View<double> absolute_sum) {
  constexpr Index kRun = 1024;
  for (Index i = 0; i < block.rows; ++i) {
    Sums<Wide> total[kFewColumns];
    for (Index first = 0; first < block.n; first += kRun) {
      const Index count = std::min(kRun, block.n - first);
      for (Index k = 0; k < x.cols; ++k) {
        const Sums<double> run = dot(&block.row(i)[first], power_of_two(exponents[i]), &x(first, k), count);
        total[k].with_signs += run.with_signs;
        total[k].absolute += run.absolute;
      }
    }
    for (Index k = 0; k < x.cols; ++k) {
      signed_sum(i, k) = double(total[k].with_signs);
      absolute_sum(i, k) = double(total[k].absolute);
    }
  }
}

FARSOLVE_VECTORIZED void scale(const double* from, Index count, double factor, double* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = from[j] * factor;
}

FARSOLVE_VECTORIZED void magnitudes(View<const double> from, View<double> to) {
  for (Index k = 0; k < from.cols; ++k) {
    for (Index j = 0; j < from.rows; ++j) to(j, k) = std::abs(from(j, k));
  }
}

// Knuth's two-sum: `carry` is left with what `sum` could not hold.
FARSOLVE_VECTORIZED void move_into(View<double> sum, View<double> carry) {
  for (Index k = 0; k < sum.cols; ++k) {
    for (Index i = 0; i < sum.rows; ++i) {
      const double a = sum(i, k), b = carry(i, k), total = a + b, b_taken = total - a;
      sum(i, k) = total;
      carry(i, k) = (a - (total - b_taken)) + (b - b_taken);
    }
  }
}

void multiply_by_many(std::span<const int> exponents, RowBlock block, View<const double> x,
                      View<double> signed_sum, View<double> absolute_sum) {
  constexpr Index kRun = 256, kGroup = 64;
  const Matrix<double> a_scratch(kRun, block.rows), abs_a_scratch(kRun, block.rows), x_scratch(kRun, kGroup);
  const auto sum = Matrix<double>::zeros(block.rows, x.cols),
             carry = Matrix<double>::zeros(block.rows, x.cols),
             absolute = Matrix<double>::zeros(block.rows, x.cols);
  for (Index first = 0; first < block.n; first += kRun) {
    const Index count = std::min(kRun, block.n - first);
    const View<double> a = a_scratch.row_range(0, count), abs_a = abs_a_scratch.row_range(0, count);
    for (Index i = 0; i < block.rows; ++i)
      scale(&block.row(i)[first], count, power_of_two(exponents[i]), a.column(i));
    magnitudes(a, abs_a);
    for (Index k = 0; k < x.cols; k += kGroup) {
      const Index end = std::min(k + kGroup, x.cols);
      const View<const double> run = x.block(first, k, count, end - k);
      const View<double> abs_run = x_scratch.block(0, 0, count, end - k);
      magnitudes(run, abs_run);
      blas::gemm<double>(1, Op::adjoint, a, run, 1, carry.col_range(k, end));
      blas::gemm<double>(1, Op::adjoint, abs_a, abs_run, 1, absolute.col_range(k, end));
      move_into(sum.col_range(k, end), carry.col_range(k, end));
    }
  }
  copy<double>(sum, signed_sum);
  copy<double>(absolute, absolute_sum);
}

void multiply_extremes(std::span<const int> exponents, RowBlock block, View<const double> x,
                       View<double> signed_sum, View<double> absolute_sum) {
  for (Index i = 0; i < block.rows; ++i) {
    for (Index k = 0; k < x.cols; ++k) {
      Sums<Wide> total;
      for (Index j = 0; j < block.n; ++j) {
        const Wide term = Wide(block.row(i)[j]) * x(j, k);
        total.with_signs += term;
        total.absolute += std::abs(term);
      }
      signed_sum(i, k) = double(std::ldexp(total.with_signs, exponents[i]));
      absolute_sum(i, k) = double(std::ldexp(total.absolute, exponents[i]));
    }
  }
}

}  // namespace

void multiply_rows(const Scaling& scaling, Index first_row, RowBlock block, View<const double> x,
                   View<double> signed_sum, View<double> absolute_sum) {
  require(x.rows == block.n && first_row + block.rows <= std::ssize(scaling.row_exponents),
          "the rows and x belong to one system");
  for (const View<double>& out : {signed_sum, absolute_sum}) {
    require(out.rows == block.rows && out.cols == x.cols, "the products have a row for each of the block's");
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

}  // namespace farsolve::numeric
