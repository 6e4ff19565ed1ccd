// It works on vectors of real numbers. Given std::complex, GCC fuses some products whatever it is told.
#include "numeric/kernels/complex_kernels.hpp"

#include <cstring>

#include "core/vectorize.hpp"
#include "numeric/entry.hpp"
#include "numeric/kernels/cache.hpp"

namespace farsolve::numeric {
namespace {

// In complex entries. The real kernels take twice this depth at once, and twice this grain is whole patches.
constexpr Index kMostDepth = 256, kDepthGrain = 16, kRowGrain = 48;
constexpr Bytes kDoubledBytes = 4608 * kKiB;

// A few neighbouring entries of a column.
template <class Real>
struct Run {
  using Parts [[gnu::vector_size(32)]] = Real;
  static constexpr Index kLength = sizeof(Parts) / sizeof(std::complex<Real>);

  [[gnu::always_inline]] void load(const std::complex<Real>* from, Index count) {
    std::memcpy(&parts, from, count * sizeof(*from));
  }
  [[gnu::always_inline]] void store(std::complex<Real>* to, Index count) const {
    std::memcpy(static_cast<void*>(to), &parts, count * sizeof(*to));
  }

  [[gnu::always_inline]] void multiply_by_i() {
    if constexpr (kLength == 2) {
      parts = __builtin_shufflevector(parts, parts, 1, 0, 3, 2) * Parts{-1, 1, -1, 1};
    } else {
      parts =
          __builtin_shufflevector(parts, parts, 1, 0, 3, 2, 5, 4, 7, 6) * Parts{-1, 1, -1, 1, -1, 1, -1, 1};
    }
  }

  [[gnu::always_inline]] void multiply_by(const std::complex<Real>& factor) {
    const Parts by_real = parts * factor.real();
    multiply_by_i();
    parts = by_real + parts * factor.imag();
  }

  Parts parts = {};
};

// Calls visit(first, length). All but the last length are a constant, which makes their loads plain ones.
template <class Real>
[[gnu::always_inline]] inline void for_each_run(Index count, auto visit) {
  constexpr Index kLength = Run<Real>::kLength;
  const Index whole = count - count % kLength;
  for (Index i = 0; i < whole; i += kLength) visit(i, kLength);
  if (whole < count) visit(whole, (count - whole) % kLength);
}

// Column k of A becomes two: itself, and i times itself.
template <class Real>
FARSOLVE_VECTORIZED void double_columns(View<const std::complex<Real>> a, View<std::complex<Real>> doubled) {
  for (Index k = 0; k < a.cols; ++k) {
    for_each_run<Real>(
        a.rows, [=](Index i, Index length) __attribute__((always_inline)) {
          Run<Real> run;
          run.load(&a(i, k), length);
          run.store(&doubled(i, 2 * k), length);
          run.multiply_by_i();
          run.store(&doubled(i, 2 * k + 1), length);
        });
  }
}

template <class Real>
FARSOLVE_VECTORIZED void subtract_multiple(std::complex<Real>* c, const std::complex<Real>* a, Index count,
                                           std::complex<Real> factor) {
  for_each_run<Real>(
      count, [=](Index i, Index length) __attribute__((always_inline)) {
        Run<Real> sum, term;
        sum.load(c + i, length), term.load(a + i, length);
        term.multiply_by(factor);
        sum.parts -= term.parts;
        sum.store(c + i, length);
      });
}

template <class Real>
FARSOLVE_VECTORIZED void multiply_runs(std::complex<Real>* x, Index count, std::complex<Real> factor) {
  for_each_run<Real>(
      count, [=](Index i, Index length) __attribute__((always_inline)) {
        Run<Real> run;
        run.load(x + i, length);
        run.multiply_by(factor);
        run.store(x + i, length);
      });
}

}  // namespace

template <class Real>
void subtract_as_real(View<std::complex<Real>> c, Multiplication how, In<std::complex<Real>> a,
                      In<std::complex<Real>> b) {
  using T = std::complex<Real>;
  if (c.rows == 0 || c.cols == 0 || a.cols == 0) return;
  const Index depth = piece_size(a.cols, kMostDepth, kDepthGrain);
  const Index height = piece_size(c.rows, kDoubledBytes / (2 * kMostDepth * Bytes(sizeof(T))), kRowGrain);
  const Matrix<T> scratch(padded_stride<T>(height), 2 * depth);
  for (Index i = 0; i < c.rows; i += height) {
    for (Index k = 0; k < a.cols; k += depth) {
      const View<const T> block = a.clipped(i, k, height, depth);
      const View<T> doubled = scratch.block(0, 0, block.rows, 2 * block.cols);
      double_columns<Real>(block, doubled);
      subtract_product<Real>(as_reals(c.clipped(i, 0, height, kAll)), how, as_reals(doubled),
                             as_reals(b.clipped(k, 0, depth, kAll)));
    }
  }
}

template <class Real>
void subtract_columns(View<std::complex<Real>> c, In<std::complex<Real>> a, In<std::complex<Real>> b) {
  for (Index k = 0; k < a.cols; ++k) subtract_multiple(c.data, a.column(k), c.rows, b(k, 0));
}

template <class Real>
void multiply(std::complex<Real>* x, Index count, std::complex<Real> factor) {
  multiply_runs(x, count, factor);
}

#define INSTANTIATE(T)                                                              \
  template void subtract_as_real<RealOf<T>>(View<T>, Multiplication, In<T>, In<T>); \
  template void subtract_columns<RealOf<T>>(View<T>, In<T>, In<T>);                 \
  template void multiply(T*, Index, T);
INSTANTIATE(std::complex<float>)
INSTANTIATE(Complex)

}  // namespace farsolve::numeric
