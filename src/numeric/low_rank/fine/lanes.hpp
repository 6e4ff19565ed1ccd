#pragma once

namespace farsolve::numeric::low_rank {

// Four doubles, anywhere in memory. GCC moves a wider vector through the stack unless the CPU has AVX-512.
using Lanes [[gnu::vector_size(4 * sizeof(double)), gnu::aligned(sizeof(double)), gnu::may_alias]] = double;

// In the same order on every machine.
[[gnu::always_inline]] inline double sum_of_lanes(const Lanes& a, const Lanes& b, const Lanes& c,
                                                  const Lanes& d) {
  const Lanes all = (a + c) + (b + d);
  return (all[0] + all[2]) + (all[1] + all[3]);
}

}  // namespace farsolve::numeric::low_rank
