#pragma once

#include "numeric/kernels/kernels.hpp"

namespace farsolve::numeric {

// C -= op(A)·B, for an A that lies outside the caches. With a few columns in B, the libraries spend most of
// their time packing A. This reads it once, at the speed of memory.
template <Scalar T>
void subtract_narrow_product(View<T> c, Op op, In<T> a, In<T> b);

}  // namespace farsolve::numeric
