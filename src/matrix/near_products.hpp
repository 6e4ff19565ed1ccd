#pragma once

#include "matrix/rows.hpp"
#include "numeric/system/products.hpp"

// Products with a coded matrix by its tiles' own factors, wherever those claim to be good to nearly the last
// bit. That spares most of the decoding. See numeric::Summation::near. Calls wait in a fiber, and throw
// Failure.
namespace farsolve::matrix {

// As multiply_together() in part_products.hpp, but the last bits of a product depend on the others.
template <numeric::Entry E>
std::vector<Buffer> multiply_nearly(const Rows& rows, std::span<const Part> parts,
                                    const numeric::Scaling& scaling,
                                    std::span<const numeric::View<const E>> xs);

}  // namespace farsolve::matrix
