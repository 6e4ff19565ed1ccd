#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// Makes rows of S, in single precision and with the columns in a given order, from rows of A.
class ScaledRows {
 public:
  // Both must outlive it.
  ScaledRows(const Scaling& scaling, std::span<const Index> columns);

  // As many entries as `of_s` has room for, from that of columns[first] on.
  template <Entry E>
  void fill(Index row, std::span<const E> of_a, std::span<LowPrecision<E>> of_s, Index first = 0) const;

 private:
  const Scaling& scaling_;
  std::span<const Index> columns_;
  std::vector<double> factors_;  // of the columns, in that order; empty if one is extreme
};

}  // namespace farsolve::numeric::low_rank
