#pragma once

#include "numeric/refinement/directions.hpp"

namespace farsolve::numeric {

// A load that excites a very soft motion has a huge solution. Rounded to single precision, that leaves a
// residual as large as the load, and another at each solve, so an iteration stands still. This remembers such
// solutions with their loads. What is left of a load without those has a small solution, and little rounding.
template <Entry E>
class Deflation {
 public:
  Deflation(Index n, Index capacity) : capacity_(capacity), known_(n, capacity) {}

  bool empty() const { return known_.size() == 0; }

  // The loads, less those whose solutions make up the known motions in `solved`.
  Matrix<E> without_them(View<const E> loads, View<const E> solved) const {
    const auto left = Matrix<E>::zeros(loads.rows, loads.cols);
    known_.reduce(Matrix<E>::copy_of(solved), left, 0);
    for (Index k = 0; k < left.cols; ++k) {
      for (Index i = 0; i < left.rows; ++i) left(i, k) = loads(i, k) - left(i, k);
    }
    return left;
  }

  void learn(View<const E> loads, View<const E> solved) {
    for (Index k = 0; k < loads.cols && known_.size() < capacity_; ++k) {
      const auto length = [&](View<const E> a) { return norm2<E>({a.column(k), std::size_t(a.rows)}); };
      if (length(solved) > kHuge * length(loads))
        known_.add(Matrix<E>::copy_of(loads.col_range(k, k + 1)),
                   Matrix<E>::copy_of(solved.col_range(k, k + 1)));
    }
  }

 private:
  // Of the load. The matrix's largest entries are about 1.
  static constexpr double kHuge = 1e4;

  const Index capacity_;
  Directions<E> known_;  // the loads, whose images are their solutions
};

}  // namespace farsolve::numeric
