#include "numeric/kernels/narrow_product.hpp"

#include <numeric>

#include "core/vectorize.hpp"
#include "numeric/entry.hpp"
#include "numeric/kernels/subnormals.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kMostColumns = 8;  // of B
constexpr Index kStreams = 8;      // columns of A that are read side by side

template <class T>
constexpr Index kLanes = 128 / sizeof(T);

// Otherwise memory stands still while the lanes in hand go through B's columns.
template <class T>
[[gnu::always_inline]] inline void prefetch_streams(View<const T> a, Index row) {
  const Index ahead = row + 4 * kLanes<T>;
  for (Index j = 0; j < kStreams; ++j) {
    __builtin_prefetch(&a(ahead, j));
    __builtin_prefetch(&a(ahead + kLanes<T> / 2, j));
  }
}

// In this function and the next, A has kStreams columns, and whole runs of lanes.
template <class T>
FARSOLVE_VECTORIZED void subtract_streams(View<T> c, View<const T> a, View<const T> b) {
  for (Index i = 0; i < a.rows; i += kLanes<T>) {
    prefetch_streams(a, i);
    for (Index k = 0; k < b.cols; ++k) {
      T* to = &c(i, k);
#pragma GCC ivdep
#pragma GCC unroll 1
      for (Index lane = 0; lane < kLanes<T>; ++lane) {
        T sum = 0;
#pragma GCC unroll kStreams
        for (Index j = 0; j < kStreams; ++j) sum += a(i + lane, j) * b(j, k);
        to[lane] -= sum;
      }
    }
  }
}

template <class T>
FARSOLVE_VECTORIZED void subtract_adjoint_streams(View<T> c, View<const T> a, View<const T> b) {
  T sums[kMostColumns][kStreams][kLanes<T>];
  std::fill_n(&sums[0][0][0], b.cols * kStreams * kLanes<T>, T(0));
  for (Index i = 0; i < a.rows; i += kLanes<T>) {
    prefetch_streams(a, i);
    for (Index k = 0; k < b.cols; ++k) {
#pragma GCC ivdep
#pragma GCC unroll 1
      for (Index lane = 0; lane < kLanes<T>; ++lane) {
#pragma GCC unroll kStreams
        for (Index j = 0; j < kStreams; ++j) sums[k][j][lane] += a(i + lane, j) * b(i + lane, k);
      }
    }
  }
  for (Index k = 0; k < b.cols; ++k) {
    for (Index j = 0; j < kStreams; ++j) c(j, k) -= std::reduce(sums[k][j], sums[k][j] + kLanes<T>);
  }
}

template <std::floating_point T>
void subtract_real(View<T> c, Op op, In<T> a, In<T> b) {
  const Index rows = a.rows - a.rows % kLanes<T>, cols = a.cols - a.cols % kStreams;
  if (b.cols > kMostColumns || rows == 0 || cols == 0) return subtract_product<T>(c, op, a, b);
  const bool plain = op == Op::plain;
  require(c.rows == (plain ? a.rows : a.cols) && b.rows == (plain ? a.cols : a.rows) && b.cols == c.cols,
          "the shapes of a product agree");
  [[maybe_unused]] const SubnormalMode<T> mode{};
  for (Index j = 0; j < cols; j += kStreams) {
    const View<const T> streams = a.block(0, j, rows, kStreams);
    plain ? subtract_streams<T>(c, streams, b.row_range(j, j + kStreams))
          : subtract_adjoint_streams<T>(c.row_range(j, j + kStreams), streams, b);
  }
  const auto subtract_edge = [&](Index first_row, Index first_col, Index end_row) {
    const View<const T> edge = a.row_range(first_row, end_row).col_range(first_col, a.cols);
    plain ? subtract_product<T>(c.row_range(first_row, end_row), op, edge, b.row_range(first_col, a.cols))
          : subtract_product<T>(c.row_range(first_col, a.cols), op, edge, b.row_range(first_row, end_row));
  };
  if (cols < a.cols) subtract_edge(0, cols, rows);
  if (rows < a.rows) subtract_edge(rows, 0, a.rows);
}

// A is read as it lies, as a real matrix of twice the height. A·B = A·Re B + i·(A·Im B).
template <class T, class Real = RealOf<T>>
void subtract_complex(View<T> c, In<T> a, In<T> b) {
  const Matrix<Real> parts(b.rows, 2 * b.cols);
  for (Index k = 0; k < b.cols; ++k) {
    for (Index j = 0; j < b.rows; ++j) parts(j, 2 * k) = b(j, k).real(), parts(j, 2 * k + 1) = b(j, k).imag();
  }
  const auto sums = Matrix<T>::zeros(c.rows, parts.cols);
  subtract_real<Real>(as_reals(sums), Op::plain, as_reals(a), parts);
  for (Index k = 0; k < c.cols; ++k) {
    for (Index i = 0; i < c.rows; ++i)
      c(i, k) += sums(i, 2 * k) + T(-sums(i, 2 * k + 1).imag(), sums(i, 2 * k + 1).real());
  }
}

// Likewise. The real product of two such columns is Re aᴴb, and Im aᴴb = Re aᴴ(−i·b).
template <class T, class Real = RealOf<T>>
void subtract_complex_adjoint(View<T> c, In<T> a, In<T> b) {
  const Matrix<T> both(b.rows, 2 * b.cols);
  for (Index k = 0; k < b.cols; ++k) {
    for (Index i = 0; i < b.rows; ++i)
      both(i, 2 * k) = b(i, k), both(i, 2 * k + 1) = {b(i, k).imag(), -b(i, k).real()};
  }
  const auto sums = Matrix<Real>::zeros(c.rows, both.cols);
  subtract_real<Real>(sums, Op::adjoint, as_reals(a), as_reals(both));
  for (Index k = 0; k < c.cols; ++k) {
    for (Index j = 0; j < c.rows; ++j) c(j, k) += T(sums(j, 2 * k), sums(j, 2 * k + 1));
  }
}

}  // namespace

template <Scalar T>
void subtract_narrow_product(View<T> c, Op op, In<T> a, In<T> b) {
  if constexpr (std::floating_point<T>) {
    subtract_real<T>(c, op, a, b);
  } else {
    op == Op::plain ? subtract_complex<T>(c, a, b) : subtract_complex_adjoint<T>(c, a, b);
  }
}

#define INSTANTIATE(T) template void subtract_narrow_product<T>(View<T>, Op, In<T>, In<T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
