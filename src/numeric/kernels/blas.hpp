#pragma once

#include "numeric/kernels/kernels.hpp"

// Typed calls into OpenBLAS, for this layer's own use. Linking them pins the library to one thread.
namespace farsolve::numeric::blas {

enum class Triangle { unit_lower, upper };

// C ← alpha·op(A)·B + beta·C
template <Scalar T>
void gemm(T alpha, Op op, In<T> a, In<T> b, T beta, View<T> c);

// B ← op(triangle of A)⁻¹·B
template <Scalar T>
void trsm(Triangle triangle, Op op, In<T> a, View<T> b);

// The family of kernels that the library chose for this CPU.
const char* core_name();

}  // namespace farsolve::numeric::blas
