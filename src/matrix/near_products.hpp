#pragma once

#include "matrix/rows.hpp"
#include "numeric/system/products.hpp"

// Products with a coded matrix by its tiles' own factors, wherever those claim to be good to nearly the last
// bit. That spares most of the decoding. See numeric::Summation::near. Calls wait in a fiber, and throw
// Failure.
namespace farsolve::matrix {

// As multiply() in part_products.hpp, for any number of columns.
template <numeric::Entry E>
Buffer multiply_nearly(const Rows& rows, const Part& part, const numeric::Scaling& scaling, numeric::In<E> x);

}  // namespace farsolve::matrix
