#pragma once

#include <numeric>
#include <optional>

#include "core/vectorize.hpp"
#include "numeric/kernels/complex_kernels.hpp"
#include "numeric/low_rank/compression/products.hpp"

namespace farsolve::numeric::low_rank {

template <Scalar To, Scalar From>
FARSOLVE_VECTORIZED static Matrix<To> converted(const Matrix<From>& a) {
  const Matrix<To> result(a.rows, a.cols);
  std::copy_n(as_reals<From>(a).data, a.rows * a.cols * kRealsIn<From>, as_reals<To>(result).data);
  return result;
}

// The Cholesky factorisation of a Gram matrix of vectors, with the largest remaining vector first. It
// reveals their rank like a pivoted QR. Squaring costs half the digits, so it works in double precision.
template <Entry E>
class PivotedCholesky {
 public:
  explicit PivotedCholesky(Matrix<E> gram)
      : gram_(std::move(gram)), factor_(gram_.rows, gram_.rows), weights_(gram_.rows, 1) {
    squares_.reserve(gram_.rows), pivots_.reserve(gram_.rows);
    for (Index i = 0; i < gram_.rows; ++i) squares_.push_back(std::real(gram_(i, i)));
  }

  // Before the first step, given the vectors as columns. If the Gram matrix cannot show squared distances as
  // small as `least`, the steps are Gram and Schmidt's on a copy of them, which is several times slower.
  // Vectors that come from single precision have no such digits.
  template <Scalar Source>
  void resolve(const Matrix<E>& vectors, double least) {
    constexpr double kWidestRange = 1e10;
    if (!std::same_as<Source, E> || !(residual() > kWidestRange * least)) return;
    rest_ = Matrix<E>::copy_of(vectors), basis_ = Matrix<E>(vectors.rows, vectors.cols);
  }

  const std::vector<Index>& pivots() const { return pivots_; }
  Index rank() const { return std::ssize(pivots_); }
  // The sum of the squared distances of the vectors from the span of the pivots.
  double residual() const { return std::accumulate(squares_.begin(), squares_.end(), 0.0); }

  // The greatest of them.
  double largest() const { return squares_.empty() ? 0 : std::ranges::max(squares_); }

  // Takes one more pivot. The residual must be positive.
  void step() {
    const Index pivot = std::ranges::max_element(squares_) - squares_.begin(), size = gram_.rows;
    if (rest_) return step_on_vectors(pivot);
    E* const column = factor_.column(rank());
    std::copy_n(gram_.column(pivot), size, column);
    for (Index k = 0; k < rank(); ++k) weights_(k, 0) = conjugate(factor_(pivot, k));
    subtract_weighted(factor_.col_range(rank(), rank() + 1), factor_.col_range(0, rank()));
    const double root = std::sqrt(squares_[pivot]), inverse = 1 / root;
    for (Index i = 0; i < size; ++i) {
      column[i] = squares_[i] > 0 ? column[i] * inverse : E{};
      squares_[i] = std::max(0.0, squares_[i] - std::norm(column[i]));
    }
    column[pivot] = root;
    squares_[pivot] = 0;
    pivots_.push_back(pivot);
  }

  // B·C⁻¹, where C is the lower triangular matrix that the pivots' rows of the factor make.
  Matrix<E> divided(Matrix<E> b) const {
    for (Index j = rank() - 1; j >= 0; --j) {
      for (Index k = j + 1; k < rank(); ++k) weights_(k - j - 1, 0) = factor_(pivots_[k], j);
      subtract_weighted(b.col_range(j, j + 1), b.col_range(j + 1, rank()));
      const double inverse = 1 / std::real(factor_(pivots_[j], j));
      for (Index i = 0; i < b.rows; ++i) b(i, j) *= inverse;
    }
    return b;
  }

  // Row i holds the weights with which the pivots come nearest to vector i.
  Matrix<E> interpolation() const { return divided(Matrix<E>::copy_of(factor_.col_range(0, rank()))); }

  // Orthonormal columns that span the pivots, if the Gram matrix was YᴴY.
  Matrix<E> basis_of(const Matrix<E>& y) const {
    if (rest_) return Matrix<E>::copy_of(basis_.col_range(0, rank()));
    const auto identity = Matrix<E>::zeros(rank(), rank());
    for (Index k = 0; k < rank(); ++k) identity(k, k) = 1;
    const auto weights = Matrix<E>::zeros(gram_.rows, rank());
    add_to_rows<E>(weights, pivots_, adjoint<E>(divided(identity)));
    return product<E>(y, weights);
  }

 private:
  static double square_of(const E* column, Index rows) {
    return std::accumulate(column, column + rows, 0.0, [](double sum, E x) { return sum + std::norm(x); });
  }

  // q = the pivot's remainder, made orthogonal once more; and Y −= q·qᴴY
  void step_on_vectors(Index pivot) {
    const View<E> q = basis_.col_range(rank(), rank() + 1), earlier = basis_.col_range(0, rank());
    std::copy_n(rest_->column(pivot), q.rows, q.data);
    if (rank() > 0)
      multiply<E>(q, Accumulation::subtract, earlier, adjoint<E>(product<E>(adjoint<E>(q), earlier)));
    const double inverse = 1 / std::sqrt(square_of(q.data, q.rows));
    for (Index i = 0; i < q.rows; ++i) q.data[i] *= inverse;
    const Matrix<E> shares = product<E>(adjoint<E>(q), *rest_);
    multiply<E>(*rest_, Accumulation::subtract, q, shares);
    for (Index i = 0; i < shares.cols; ++i) {
      factor_(i, rank()) = squares_[i] > 0 ? conjugate(shares(0, i)) : E{};
      squares_[i] = squares_[i] > 0 && i != pivot ? square_of(rest_->column(i), q.rows) : 0;
    }
    pivots_.push_back(pivot);
  }

  void subtract_weighted(View<E> column, In<E> others) const {
    const View<const E> weights = weights_.row_range(0, others.cols);
    if constexpr (std::floating_point<E>) {
      multiply<E>(column, Accumulation::subtract, others, weights);
    } else {
      subtract_columns<double>(column, others, weights);
    }
  }

  const Matrix<E> gram_, factor_, weights_;
  std::optional<Matrix<E>> rest_;  // of the vectors, if the steps are on those
  Matrix<E> basis_;
  std::vector<double> squares_;
  std::vector<Index> pivots_;
};

}  // namespace farsolve::numeric::low_rank
