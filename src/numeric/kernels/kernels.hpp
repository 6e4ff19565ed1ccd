#pragma once

#include <optional>
#include <vector>

#include "core/error.hpp"
#include "numeric/matrix.hpp"

// The one seam to the numerical libraries. Every kernel runs on the calling thread and accepts empty
// matrices.
namespace farsolve::numeric {

enum class Op { plain, adjoint };

// C -= op(A)·B. In single precision, subnormal numbers may count as zero.
template <Scalar T>
void subtract_product(View<T> c, Op op, In<T> a, In<T> b);

// How an attempt multiplies in its trailing updates. `split` lets FP32 factors be cut into two bf16
// numbers each, where that is faster: see split_product.hpp.
enum class Multiplication { full, split };

// C -= A·B. How an entry is rounded does not depend on the shape of C, which replays rely on.
template <Scalar T>
void subtract_product(View<T> c, Multiplication how, In<T> a, In<T> b);

template <Scalar T>
void copy(In<T> from, View<T> to);

// The largest magnitude, or infinity if there is a NaN.
template <Scalar T>
double max_abs(View<const T> a);

// P·A = L·U by partial pivoting, for a square A.
template <Scalar T>
class SquareLu {
 public:
  explicit SquareLu(View<const T> a);

  // Whether a pivot is exactly zero. Solving then gives infinities or NaNs.
  bool singular() const { return first_zero_pivot().has_value(); }
  // That column depends on those before it.
  std::optional<Index> first_zero_pivot() const;
  double max_abs_u() const;
  // Whether the determinant is, if the entries are real.
  bool is_negative() const;
  // The size that this share of the pivots do not exceed.
  double pivot_quantile(double share) const;
  // B ← op(A)⁻¹·B
  void solve(Op op, View<T> b) const;
  // B ← B·A⁻¹, backward stably
  void solve_from_right(View<T> b) const;

 private:
  Matrix<T> padded_;  // with the identity, to whole patches for our own kernels
  View<T> factors_;
  std::vector<Index> swaps_;  // row k changed places with row swaps_[k]
};

// The first min(rows, cols) rows that partial pivoting picks, in order. Works on a copy. Where a
// column has no nonzero candidate, any unused row serves.
template <Scalar T>
std::vector<Index> pivot_order(View<const T> a);

// Checks every kernel above against plain loops, on shapes that reach the library's edge cases.
Status test_kernels();

}  // namespace farsolve::numeric
