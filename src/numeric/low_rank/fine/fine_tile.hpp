#pragma once

#include "numeric/entry.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::numeric::low_rank {

// A tile of the fine copy: a sum of terms x·yᵀ, or else its rows. Each vector has only the digits that its
// weight calls for, which halves the bytes.
class FineTile {
 public:
  // Throws Failure unless the bytes are a tile of this shape.
  FineTile(Buffer bytes, Index rows, Index cols, Index reals_per_entry);
  // X·Yᵀ, and Yᵀ. Rounding adds no more than about `error` to either, in the Frobenius norm.
  template <Entry E>
  static FineTile of_terms(View<const E> x, In<E> y, double error);
  template <Entry E>
  static FineTile of_rows(View<const E> y, double error);

  const Buffer& bytes() const { return bytes_; }

  // Xᵀ, in which each complex column x is followed by i·x. Its product with a complex matrix is then a real
  // one.
  template <Entry E>
  static Matrix<E> spread(Matrix<E> x_transposed);
  // Z −= A·X or Z −= Aᵀ·X, given Xᵀ spread.
  template <Entry E>
  void subtract_product(View<E> z, bool transposed, In<E> spread_x) const;

 private:
  FineTile(Buffer bytes, Index rows, Index cols) : bytes_(std::move(bytes)), rows_(rows), cols_(cols) {}

  Buffer bytes_;
  Index rows_, cols_;
};

}  // namespace farsolve::numeric::low_rank
