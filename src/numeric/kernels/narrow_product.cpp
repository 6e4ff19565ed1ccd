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
template <class T, Index Streams>
[[gnu::always_inline]] inline void prefetch_streams(View<const T> a, Index row) {
  const Index ahead = row + 4 * kLanes<T>;
  for (Index j = 0; j < Streams; ++j) {
    __builtin_prefetch(&a(ahead, j));
    __builtin_prefetch(&a(ahead + kLanes<T> / 2, j));
  }
}

// In this function and the next, A has Streams columns, and whole runs of lanes.
template <class T, Index Streams>
FARSOLVE_VECTORIZED void subtract_streams(View<T> c, View<const T> a, View<const T> b) {
  for (Index i = 0; i < a.rows; i += kLanes<T>) {
    prefetch_streams<T, Streams>(a, i);
    for (Index k = 0; k < b.cols; ++k) {
      T* to = &c(i, k);
#pragma GCC ivdep
#pragma GCC unroll 1
      for (Index lane = 0; lane < kLanes<T>; ++lane) {
        T sum = 0;
#pragma GCC unroll 8
        for (Index j = 0; j < Streams; ++j) sum += a(i + lane, j) * b(j, k);
        to[lane] -= sum;
      }
    }
  }
}

template <class T, Index Streams>
FARSOLVE_VECTORIZED void subtract_adjoint_streams(View<T> c, View<const T> a, View<const T> b) {
  T sums[kMostColumns][Streams][kLanes<T>];
  std::fill_n(&sums[0][0][0], b.cols * Streams * kLanes<T>, T(0));
  for (Index i = 0; i < a.rows; i += kLanes<T>) {
    prefetch_streams<T, Streams>(a, i);
    for (Index k = 0; k < b.cols; ++k) {
#pragma GCC ivdep
#pragma GCC unroll 1
      for (Index lane = 0; lane < kLanes<T>; ++lane) {
#pragma GCC unroll 8
        for (Index j = 0; j < Streams; ++j) sums[k][j][lane] += a(i + lane, j) * b(i + lane, k);
      }
    }
  }
  for (Index k = 0; k < b.cols; ++k) {
    for (Index j = 0; j < Streams; ++j) c(j, k) -= std::reduce(sums[k][j], sums[k][j] + kLanes<T>);
  }
}

template <std::floating_point T>
void subtract_real(View<T> c, Op op, In<T> a, In<T> b) {
  constexpr auto kKernels = []<Index... Less>(std::integer_sequence<Index, Less...>) {
    return std::array{std::pair(&subtract_streams<T, Less + 1>, &subtract_adjoint_streams<T, Less + 1>)...};
  }
  (std::make_integer_sequence<Index, kStreams>());
  const Index rows = a.rows - a.rows % kLanes<T>;
  if (b.cols > kMostColumns || rows == 0) return subtract_product<T>(c, op, a, b);
  const bool plain = op == Op::plain;
  require(c.rows == (plain ? a.rows : a.cols) && b.rows == (plain ? a.cols : a.rows) && b.cols == c.cols,
          "the shapes of a product agree");
  [[maybe_unused]] const SubnormalMode<T> mode{};
  for (Index j = 0; j < a.cols; j += kStreams) {
    const View<const T> streams = a.clipped(0, j, rows, kStreams);
    const auto& kernels = kKernels[streams.cols - 1];
    plain ? kernels.first(c, streams, b.row_range(j, j + streams.cols))
          : kernels.second(c.row_range(j, j + streams.cols), streams, b);
  }
  if (rows == a.rows) return;
  const View<const T> edge = a.row_range(rows, a.rows);
  plain ? subtract_product<T>(c.row_range(rows, a.rows), op, edge, b)
        : subtract_product<T>(c, op, edge, b.row_range(rows, a.rows));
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
