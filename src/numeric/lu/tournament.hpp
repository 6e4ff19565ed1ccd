#pragma once

#include <span>
#include <vector>

#include "numeric/matrix.hpp"

namespace farsolve::numeric {

// Up to d rows of a d-column panel that are candidates to be its pivot rows.
template <Scalar T>
struct Proposal {
  std::vector<Index> ids;
  Matrix<T> rows;  // as they stand in the panel, not eliminated
};

// The best rows of one slice of the panel. Row i of the slice is called ids[i].
template <Scalar T>
Proposal<T> propose(View<const T> slice, std::span<const Index> ids);

// The best rows of several proposals, at least one, any of which may be short, empty or rank deficient.
template <Scalar T>
Proposal<T> merge(std::span<const Proposal<T>> proposals);

}  // namespace farsolve::numeric
