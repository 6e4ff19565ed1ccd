#pragma once

#include "matrix/rows.hpp"
#include "matrix/stretch.hpp"
#include "numeric/system/products.hpp"

// Products of parts with an X. Its rows, and the scaling's exponents, are by the positions of A's columns.
// The bits do not depend on the worker. Calls wait in a fiber, and throw Failure.
namespace farsolve::matrix {

// A part's product, as it is sent: its rows of R·A·X, followed by those of R·|A|·|X|.
template <numeric::Entry E>
inline constexpr Bytes kSumBytes = sizeof(E) + sizeof(double);

// For an X of a few columns.
template <numeric::Entry E>
Buffer multiply(const Rows& rows, const Part& part, const numeric::Scaling& scaling, numeric::In<E> x);

// For more: the first part with each X, then the second, and so on. See numeric::multiply_together().
template <numeric::Entry E>
std::vector<Buffer> multiply_together(const Rows& rows, std::span<const Part> parts,
                                      const numeric::Scaling& scaling,
                                      std::span<const numeric::View<const E>> xs, bool only_signed,
                                      Stretch stretch = {});

// Likewise, with twice the digits. The remainders follow the absolute sums.
template <numeric::Entry E>
std::vector<Buffer> multiply_doubled(const Rows& rows, std::span<const Part> parts,
                                     const numeric::Scaling& scaling,
                                     std::span<const numeric::View<const E>> xs, Stretch stretch = {});

}  // namespace farsolve::matrix
