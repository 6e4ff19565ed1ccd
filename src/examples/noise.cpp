#include "examples/noise.hpp"

#include "core/vectorize.hpp"

namespace farsolve::examples {

// The arithmetic is exact, so every clone gives the same bits.
FARSOLVE_VECTORIZED static void fill_uniform(Noise noise, double* out, Index count) {
  for (Index k = 0; k < count; ++k) out[k] = noise.uniform(k);
}

void Noise::fill(std::span<double> out) const { fill_uniform(*this, out.data(), std::ssize(out)); }

}  // namespace farsolve::examples
