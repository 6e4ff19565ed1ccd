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

// Terms of the given depths and a C, all windows on larger matrices of small integers.
template <Scalar T>
class SumOfProducts {
 public:
  SumOfProducts(Index m, Index n, const std::vector<Index>& depths) : m_(m), n_(n) {
    for (const Index k : depths) {
      const auto a = integers(m + 3, k), b = integers(k + 2, n);
      kept_.insert(kept_.end(), {a, b});
      terms_.push_back({a.row_range(1, m + 1), b.row_range(1, k + 1)});
    }
  }

  bool is_subtracted_exactly(Multiplication how) const {
    const auto frame = integers(m_ + 50, n_ + 40), expected = Matrix<T>::copy_of(frame);
    for (const auto& [a, b] : terms_) {
      subtract_product<T>(expected.block(1, 1, m_, n_), Op::adjoint, adjoint<T>(a), b);  // by OpenBLAS
    }
    for (const auto& [a, b] : terms_) subtract_product<T>(frame.block(1, 1, m_, n_), how, a, b);
    return distance<T>(frame, expected) == 0;
  }

 private:
  Matrix<T> integers(Index rows, Index cols) const {
    std::minstd_rand random(kept_.size() + 1);
    const Matrix<T> a(rows, cols);
    for (T& entry : std::span(a.data, rows * cols)) entry = float(random() % 9) - 4;
    return a;
  }

  Index m_, n_;
  std::vector<Matrix<T>> kept_;
  std::vector<std::pair<View<const T>, View<const T>>> terms_;
};

}  // namespace farsolve::numeric
