#pragma once

#include "numeric/kernels.hpp"

// The FP32 product for CPUs with AVX2. OpenBLAS's rounds an entry by its position in C there, so a replay
// would not repeat it.
namespace farsolve::numeric::avx2 {

bool available();

// C -= A·B, if available(). Subnormal numbers count as zero.
void subtract_product(View<float> c, In<float> a, In<float> b);

}  // namespace farsolve::numeric::avx2
