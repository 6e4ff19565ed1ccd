#pragma once

#include <span>
#include <vector>

#include "numeric/entry.hpp"
#include "numeric/matrix.hpp"

// The rows of a sweep, in no more bits than rough factors can use. All of them pass through the caller's one
// link, which takes longer than the shelves' arithmetic (journal/4884).
//
// Factors that err by their tolerance leave at least that much of a load as its residual. An entry that errs
// by the same part of the load's typical entry adds no more, whether it is still part of the load or already
// part of the solution. So the error is absolute, and a solution that is larger than its load takes more
// bits.
namespace farsolve::lu::skeleton {

// By column: the root mean square of the error that an entry may get.
template <numeric::Scalar T>
std::vector<double> allowed_errors(numeric::In<T> loads, double tolerance);

// Without `errors`, the rows are as they are.
template <numeric::Scalar T>
Buffer pack_rows(const numeric::Matrix<T>& rows, std::span<const double> errors);
// Throws Failure unless the bytes are such rows.
template <numeric::Scalar T>
numeric::Matrix<T> unpack_rows(const Buffer& bytes, Index rows, Index cols, bool are_packed);

}  // namespace farsolve::lu::skeleton
