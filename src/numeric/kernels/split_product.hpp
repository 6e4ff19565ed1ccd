#pragma once

#include "numeric/kernels/kernels.hpp"

// FP32 products on the CPU's bf16 matrix unit (Intel AMX). Each factor is split into two bf16 numbers,
// x ≈ high + low, and a·b ≈ low(a)·high(b) + high(a)·high(b) + high(a)·low(b) is summed in FP32.
// A term's relative error is typically 2⁻¹⁸, and at most 2⁻¹⁵.
namespace farsolve::numeric::split {

// Whether the CPU has the unit and the system lets this process use it.
bool available();

// C -= A·B, if available(). Subnormal numbers count as zero. It borrows about 5 MiB.
void subtract_product(View<float> c, In<float> a, In<float> b);

}  // namespace farsolve::numeric::split
