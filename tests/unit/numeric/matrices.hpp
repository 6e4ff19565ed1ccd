#pragma once

#include <random>
#include <span>

#include "numeric/kernels.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric {

template <Scalar T>
inline constexpr double kEpsilonOf = std::numeric_limits<decltype(std::abs(T{}))>::epsilon();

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

}  // namespace farsolve::numeric
