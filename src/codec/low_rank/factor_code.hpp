#pragma once

#include "codec/low_rank/factors.hpp"
#include "codec/low_rank/integer_code.hpp"

// Each vector of the factors is whole multiples of a power of two, its step.
namespace farsolve::codec {

// Rounds the factors to steps that leave an error somewhat under 2^noise, and writes them. False if they are
// over the writer's budget.
bool write_factors(Factors& factors, double noise, const Kernels& kernels, IntegerWriter& to);

// Reads as many as the shape in `factors` has. Throws Failure.
// Returns a bound on the sum of the terms' sizes, in the leaf's scales.
double read_factors(IntegerReader& from, const Kernels& kernels, Factors& factors);

}  // namespace farsolve::codec
