#pragma once

#include <vector>

#include "numeric/entry.hpp"

namespace farsolve::numeric {

// What the generalised conjugate residual method remembers of a matrix F: directions U whose images F·U are
// orthonormal (Eisenstat, Elman and Schultz, SIAM J. Numer. Anal. 20, 1983). They serve any right-hand side.
template <Entry E>
class Directions {
 public:
  Directions(Index n, Index capacity) : n_(n), capacity_(capacity) {}

  Index size() const { return std::ssize(lengths_); }
  // ‖F⁻¹‖₂ is at least this.
  double longest() const { return longest_; }

  // Takes what is new in `u`, and returns the number of the first direction that it added. Each column of
  // `images`, which is F·u, is left as its new part, or as zeros. To make room, the shortest directions go.
  Index add(View<E> u, View<E> images);
  // Takes from the residuals all that the directions from `first` on can, and adds that to the solutions.
  void reduce(View<E> residuals, View<E> solutions, Index first) const;

  void clear() { lengths_.clear(), longest_ = 0; }
  // A copy of so many of the longest, at most, in their order.
  Matrix<E> longest_ones(Index most) const;

 private:
  std::vector<Index> places_of_longest(Index most) const;
  void orthogonalise(View<E> u, View<E> images, Index first) const;
  void make_room(Index count);

  const Index n_, capacity_;
  Matrix<E> u_, images_;
  std::vector<double> lengths_;  // of the directions
  double longest_ = 0;
};

template <Entry E>
double norm2(std::span<const E> a);

}  // namespace farsolve::numeric
