#include "examples/noise.hpp"

namespace farsolve::examples {

// The arithmetic is exact, so every clone gives the same bits.
#ifdef __x86_64__
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#endif
static void
fill_uniform(Noise noise, double* out, Index count) {
  for (Index k = 0; k < count; ++k) out[k] = noise.uniform(k);
}

void Noise::fill(std::span<double> out) const { fill_uniform(*this, out.data(), std::ssize(out)); }

}  // namespace farsolve::examples
