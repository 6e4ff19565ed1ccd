#pragma once

#include "numeric/entry.hpp"
#include "numeric/kernels/own_kernels.hpp"

// Products and transposes of the factors of tiles, most of which have only a few rows or columns. The bits of
// a result depend on the operands alone.
namespace farsolve::numeric::low_rank {

// C = A·B, C = −A·B, or C −= A·B
template <Scalar T>
void multiply(View<T> c, Accumulation how, In<T> a, In<T> b);

// A·B
template <Scalar T>
Matrix<T> product(View<const T> a, View<const T> b);

// Aᵀ and Aᴴ
template <Scalar T>
void transpose_into(In<T> a, View<T> result);
template <Scalar T>
Matrix<T> transpose_of(View<const T> a);
template <Scalar T>
Matrix<T> adjoint(View<const T> a);

}  // namespace farsolve::numeric::low_rank
