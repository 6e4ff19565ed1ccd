#pragma once

#include <random>
#include <span>

#include "numeric/kernels/kernels.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric {

template <Scalar T>
inline constexpr double kEpsilonOf = std::numeric_limits<RealOf<T>>::epsilon();

template <Scalar T = double>
Matrix<T> gaussian(Index rows, Index cols, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::normal_distribution<double> normal;
  Matrix<T> a(rows, cols);
  for (T& entry : std::span(a.data, rows * cols)) {
    entry = normal(random);
    if constexpr (!std::floating_point<T>) entry.imag(normal(random));
  }
  return a;
}

template <Scalar T>
Matrix<T> adjoint(View<const T> a) {
  Matrix<T> result(a.cols, a.rows);
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) {
      result(j, i) = a(i, j);
      if constexpr (!std::floating_point<T>) result(j, i) = std::conj(a(i, j));
    }
  }
  return result;
}

// By plain loops.
template <Scalar T>
Matrix<T> product(View<const T> a, View<const T> b) {
  auto c = Matrix<T>::zeros(a.rows, b.cols);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index k = 0; k < a.cols; ++k) {
      for (Index i = 0; i < a.rows; ++i) c(i, j) += a(i, k) * b(k, j);
    }
  }
  return c;
}

template <Scalar T>
double distance(View<const T> a, View<const T> b) {
  double result = 0;
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) result = worst<double>(result, std::abs(a(i, j) - b(i, j)));
  }
  return result;
}

template <Scalar T>
Matrix<T> small_integers(Index rows, Index cols, unsigned seed) {
  std::minstd_rand random(seed);
  const Matrix<T> a(rows, cols);
  for (T& entry : std::span(a.data, rows * cols)) entry = float(random() % 9) - 4;
  return a;
}

// For an m × n product of this depth, whose A, B and C are windows on larger matrices of small integers.
template <Scalar T>
bool is_subtracted_exactly(Multiplication how, Index m, Index n, Index depth) {
  const auto around_a = small_integers<T>(m + 3, depth, 1), around_b = small_integers<T>(depth + 2, n, 2);
  const View<const T> a = around_a.row_range(1, m + 1), b = around_b.row_range(1, depth + 1);
  const auto around_c = small_integers<T>(m + 50, n + 40, 3), expected = Matrix<T>::copy_of(around_c);
  subtract_product<T>(expected.block(1, 1, m, n), Op::adjoint, adjoint<T>(a), b);  // by OpenBLAS
  subtract_product<T>(around_c.block(1, 1, m, n), how, a, b);
  return distance<T>(around_c, expected) == 0;
}

}  // namespace farsolve::numeric
