#pragma once

#include "numeric/kernels.hpp"

// Typed calls into oneDNN, for this layer's own use. They run on the calling thread and keep no memory.
namespace farsolve::numeric::onednn {

// C -= op(A)·B
void subtract_product(View<float> c, Op op, View<const float> a, View<const float> b);

// The vector instructions that the library may use on this CPU.
const char* instruction_set();

}  // namespace farsolve::numeric::onednn
