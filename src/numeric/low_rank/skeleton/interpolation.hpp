#pragma once

#include "numeric/low_rank/skeleton/sketch.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// F[redundant, :] ≈ mix·F[skeleton, :]. In the paper, mix is Tᵀ.
template <Scalar T>
struct Interpolation {
  std::vector<Index> skeleton, redundant;  // ascending
  Matrix<T> mix;

  // Every row is in the skeleton.
  static Interpolation none(Index rows);
  // These places in `redundant`, ascending, join the skeleton. No other row leans on them.
  void keep(std::span<const Index> places);
  // An error in a skeleton row reaches every row that leans on it: its weight is the norm of [1; mix[:, s]].
  std::vector<float> weights() const;
  // M[redundant, :] − mix·M[skeleton, :]
  Matrix<T> reduced(View<const T> m) const;
};

// Misses no more of any row than the tolerance, with at least one row in the skeleton. Gives none() if that
// takes more than `most` rows, or if F is not finite. Overwrites F.
template <Scalar T>
Interpolation<T> interpolate(Matrix<T> f, double tolerance, Index most, Random& random);

}  // namespace farsolve::numeric::low_rank::skeleton
