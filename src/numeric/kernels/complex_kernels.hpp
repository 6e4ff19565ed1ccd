#pragma once

#include "numeric/kernels/kernels.hpp"

// Complex arithmetic that a replay repeats, so it rounds an entry alike on every CPU and in every shape.
namespace farsolve::numeric {

// C -= A·B. Since a·b = a·Re b + (i·a)·Im b, it is one real product with no wasted arithmetic: Van Zee,
// "Implementing high-performance complex matrix multiplication via the 1m method", SIAM J. Sci. Comput. 42.
template <class Real>
void subtract_as_real(View<std::complex<Real>> c, Multiplication how, In<std::complex<Real>> a,
                      In<std::complex<Real>> b);

// c -= A·b, for one column.
template <class Real>
void subtract_columns(View<std::complex<Real>> c, In<std::complex<Real>> a, In<std::complex<Real>> b);

template <class Real>
void multiply(std::complex<Real>* x, Index count, std::complex<Real> factor);

}  // namespace farsolve::numeric
