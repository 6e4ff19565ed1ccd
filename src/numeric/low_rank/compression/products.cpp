#include "numeric/low_rank/compression/products.hpp"

#include <cstring>

#include "core/vectorize.hpp"
#include "numeric/kernels/kernel_choice.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Packing pays only if every dimension is larger.
constexpr Index kThin = 48;

template <Scalar T>
bool is_thin(View<T> c, Index depth) {
  return std::min({c.rows * kRealsIn<T>, c.cols, depth * kRealsIn<T>}) <= kThin;
}

template <Scalar T>
void multiply_packed(View<T> c, Accumulation how, In<T> a, In<T> b) {
  for (Index j = 0; j < c.cols && how != Accumulation::subtract; ++j) std::fill_n(c.column(j), c.rows, T{});
  subtract_product<T>(c, Multiplication::full, a, b);
  for (Index j = 0; j < c.cols && how == Accumulation::set; ++j) {
    for (auto& number : as_reals(std::span(c.column(j), c.rows))) number = -number;
  }
}

// A·B = [A, i·A]·[Re B; Im B], where each complex row is read as two real ones.
template <Scalar T>
void multiply_doubling_left(View<T> c, Accumulation how, In<T> a, In<T> b) {
  const Matrix<T> doubled(a.rows, 2 * a.cols);
  for (Index k = 0; k < a.cols; ++k) {
    std::copy_n(a.column(k), a.rows, doubled.column(2 * k));
    for (Index i = 0; i < a.rows; ++i) doubled(i, 2 * k + 1) = {-a(i, k).imag(), a(i, k).real()};
  }
  multiply<RealOf<T>>(as_reals(c), how, as_reals(doubled), as_reals(b));
}

// A·B = A·Re B + i·(A·Im B), which does not copy A.
template <Scalar T>
void multiply_splitting_right(View<T> c, Accumulation how, In<T> a, In<T> b) {
  const Matrix<RealOf<T>> parts(b.rows, 2 * b.cols);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index k = 0; k < b.rows; ++k) parts(k, 2 * j) = b(k, j).real(), parts(k, 2 * j + 1) = b(k, j).imag();
  }
  const Matrix<T> sums(c.rows, parts.cols);
  const bool keeps = how == Accumulation::subtract;
  multiply<RealOf<T>>(as_reals(sums), keeps ? Accumulation::set_negated : how, as_reals(a), parts);
  for (Index j = 0; j < c.cols; ++j) {
    for (Index i = 0; i < c.rows; ++i) {
      const T sum = sums(i, 2 * j) + T(-sums(i, 2 * j + 1).imag(), sums(i, 2 * j + 1).real());
      c(i, j) = keeps ? c(i, j) + sum : sum;
    }
  }
}

template <class Word>
struct Four {
  using Type [[gnu::vector_size(4 * sizeof(Word))]] = Word;
};

// In squares of four by four, of which the last may overlap those before. A Word is as large as a T.
template <class Word, class T>
FARSOLVE_VECTORIZED void transpose_squares(View<const T> from, View<T> to) {
  using V = typename Four<Word>::Type;
  constexpr Index kRun = 16;
  for (Index first = 0; first < from.cols; first += kRun) {
    for (Index top = 0; top < from.rows; top += 4) {
      for (Index left = first; left < std::min(first + kRun, from.cols); left += 4) {
        const Index i = std::min(top, from.rows - 4), j = std::min(left, from.cols - 4);
        V x[4];
#pragma GCC unroll 4
        for (Index k = 0; k < 4; ++k) std::memcpy(&x[k], &from(i, j + k), sizeof(V));
        const V a = __builtin_shufflevector(x[0], x[1], 0, 4, 1, 5),
                b = __builtin_shufflevector(x[2], x[3], 0, 4, 1, 5),
                c = __builtin_shufflevector(x[0], x[1], 2, 6, 3, 7),
                d = __builtin_shufflevector(x[2], x[3], 2, 6, 3, 7);
        const V y[4] = {__builtin_shufflevector(a, b, 0, 1, 4, 5), __builtin_shufflevector(a, b, 2, 3, 6, 7),
                        __builtin_shufflevector(c, d, 0, 1, 4, 5), __builtin_shufflevector(c, d, 2, 3, 6, 7)};
#pragma GCC unroll 4
        for (Index k = 0; k < 4; ++k) std::memcpy(static_cast<void*>(&to(j, i + k)), &y[k], sizeof(V));
      }
    }
  }
}

}  // namespace

template <Scalar T>
void multiply(View<T> c, Accumulation how, In<T> a, In<T> b) {
  require(a.rows == c.rows && a.cols == b.rows && b.cols == c.cols, "the shapes of a product agree");
  const OwnKernels* own = kernels_in_use().own;
  if (!own || !is_thin(c, a.cols)) return multiply_packed<T>(c, how, a, b);
  if constexpr (std::floating_point<T>) {
    own->of<T>().multiply_thin(c, how, a, b);
  } else {
    a.cols <= c.cols ? multiply_doubling_left<T>(c, how, a, b) : multiply_splitting_right<T>(c, how, a, b);
  }
}

template <Scalar T>
Matrix<T> product(View<const T> a, View<const T> b) {
  const Matrix<T> c(a.rows, b.cols);
  multiply<T>(c, Accumulation::set, a, b);
  return c;
}

template <Scalar T>
void transpose_into(In<T> a, View<T> result) {
  if (sizeof(T) > sizeof(double) || a.rows < 4 || a.cols < 4) return transpose<T>(a, result);
  transpose_squares<std::conditional_t<sizeof(T) == sizeof(float), float, double>, T>(a, result);
}

template <Scalar T>
Matrix<T> transpose_of(View<const T> a) {
  const Matrix<T> result(a.cols, a.rows);
  transpose_into<T>(a, result);
  return result;
}

template <Scalar T>
Matrix<T> adjoint(View<const T> a) {
  const Matrix<T> result = transpose_of(a);
  if constexpr (!std::floating_point<T>) {
    for (T& entry : result.buffer().template as<T>()) entry = std::conj(entry);
  }
  return result;
}

#define INSTANTIATE(T)                                            \
  template void multiply<T>(View<T>, Accumulation, In<T>, In<T>); \
  template Matrix<T> product<T>(View<const T>, View<const T>);    \
  template void transpose_into<T>(In<T>, View<T>);                \
  template Matrix<T> transpose_of<T>(View<const T>);              \
  template Matrix<T> adjoint<T>(View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
