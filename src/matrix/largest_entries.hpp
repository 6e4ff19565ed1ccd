#pragma once

#include "matrix/strip_surveys.hpp"
#include "numeric/low_rank/ordering/neighbours.hpp"

namespace farsolve::matrix {

// The search for the rows' largest entries in the parts of a matrix. Of a strip that has been surveyed, it
// decodes only the few tiles whose bounds reach them, and finds the same.
class LargestEntries {
 public:
  // The scaling is in the stored order. The rows must outlive it.
  LargestEntries(const Rows& rows, numeric::Scaling scaling)
      : rows_(rows), scaling_(std::move(scaling)), columns_(rows.shape().cols.members()) {}
  LargestEntries(const LargestEntries&) = delete;

  // A record for each row: see numeric::low_rank::Neighbours. The survey may be null. Waits in a fiber, and
  // throws Failure.
  template <numeric::Entry E>
  Buffer of(const Part& part, const StripSurvey* survey) const;

 private:
  const Rows& rows_;
  const numeric::Scaling scaling_;
  const std::vector<Index> columns_;
  const numeric::low_rank::NeighbourSearch search_{scaling_};
};

}  // namespace farsolve::matrix
