#include "numeric/kernels.hpp"

#include "numeric/avx512.hpp"
#include "numeric/blas.hpp"
#include "numeric/kernel_choice.hpp"
#include "numeric/range.hpp"
#include "numeric/split_product.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric {
namespace {

template <std::floating_point T>
FARSOLVE_VECTORIZED double largest_magnitude(View<const T> a) {
  auto largest = magnitude_bits(T(0));
  for (Index j = 0; j < a.cols; ++j) {
    const T* column = a.column(j);
    for (Index i = 0; i < a.rows; ++i) largest = std::max(largest, magnitude_bits(column[i]));
  }
  return worst<double>(0, std::bit_cast<T>(largest));
}

template <class Real>
double largest_magnitude(View<const std::complex<Real>> a) {
  Wide largest_square = 0;
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) {
      const Wide re = a(i, j).real(), im = a(i, j).imag();
      largest_square = worst(largest_square, re * re + im * im);
    }
  }
  return double(std::sqrt(largest_square));
}

}  // namespace

template <Scalar T>
void subtract_product(View<T> c, Op op, In<T> a, In<T> b) {
  if (op == Op::plain) return subtract_product<T>(c, Multiplication::full, a, b);
  blas::gemm<T>(-1, op, a, b, 1, c);
}

template <Scalar T>
void subtract_products(View<T> c, Multiplication how, std::span<const Product<T>> terms) {
  for (const auto& [a, b] : terms) {
    require(a.rows == c.rows && a.cols == b.rows && b.cols == c.cols, "the shapes of a product agree");
  }
  if constexpr (std::same_as<T, float>) {
    if (how == Multiplication::split && kernels_in_use().split) return split::subtract_products(c, terms);
  }
  if constexpr (std::floating_point<T>) {
    // Packing A does not pay for a single column.
    if (kernels_in_use().avx512 && c.cols > 1) return avx512::subtract_products(c, terms);
  }
  for (const auto& [a, b] : terms) blas::gemm<T>(-1, Op::plain, a, b, 1, c);
}

template <Scalar T>
void copy(In<T> from, View<T> to) {
  require(from.rows == to.rows && from.cols == to.cols, "a copy has the shape of its original");
  for (Index j = 0; j < from.cols; ++j) std::copy_n(from.column(j), from.rows, to.column(j));
}

template <Scalar T>
double max_abs(View<const T> a) {
  return largest_magnitude(a);
}

#define INSTANTIATE(T)                                                                      \
  template void subtract_product<T>(View<T>, Op, In<T>, In<T>);                             \
  template void subtract_products<T>(View<T>, Multiplication, std::span<const Product<T>>); \
  template void copy<T>(In<T>, View<T>);                                                    \
  template double max_abs<T>(View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
