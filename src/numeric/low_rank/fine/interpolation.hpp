#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "numeric/entry.hpp"

namespace farsolve::numeric::low_rank {

// An interpolative decomposition, A ≈ L·L[rows, :]⁻¹·A[rows, :], found from a sketch of A: Halko, Martinsson
// and Tropp, "Finding structure with randomness", SIAM Review 53 (2011), section 5.2. Its terms come in the
// order of their weight, so any number of the first ones are a rougher decomposition.
template <Entry E>
class Interpolation {
 public:
  Interpolation() = default;
  // Takes terms until the error is within allowed(A's norm), or there are `most`. Overwrites the sketch.
  Interpolation(View<E> sketch, const std::function<double(double norm)>& allowed, Index most);

  // Norms are Frobenius norms, as the sketch's probes measure them.
  double norm() const { return errors_[0]; }
  // The fewest terms that err by no more, if there are enough.
  std::optional<Index> rank_for(double error) const;
  // The same, extrapolated if need be. It may be larger than any tile.
  Index foreseen_rank_for(double error) const;

  Index rank() const { return std::ssize(rows_); }
  // Drops the later terms.
  void cut(Index rank);
  // The *skeleton*, term by term.
  const std::vector<Index>& rows() const { return rows_; }
  // L. No entry is much over 1, and L[rows, :] is unit lower triangular.
  View<const E> left() const { return left_.col_range(0, rank()); }
  // Turns A[rows, :]ᵀ into Uᵀ, so that A ≈ L·U.
  void solve(View<E> skeleton) const;

 private:
  std::vector<Index> rows_;
  std::vector<double> errors_{0};  // by the number of terms
  Matrix<E> left_;
};

// X ← X·U⁻¹, for a unit upper triangular U. Given only U's last columns, it finishes those of X.
template <Entry E>
void divide_by_unit_upper(View<E> x, In<E> upper);

}  // namespace farsolve::numeric::low_rank
