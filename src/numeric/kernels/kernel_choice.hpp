#pragma once

#include <cstdint>

#include "numeric/kernels/own_kernels.hpp"

// Which kernels compute in this process. Until use_kernels() is called, they are the widest that the CPU has.
namespace farsolve::numeric {

const OwnKernels* widest_kernels(Index most_vector_bits = 512);

struct KernelChoice {
  const OwnKernels* own = widest_kernels();  // or else OpenBLAS
  bool split = false;                        // or else Multiplication::split is the same as full

  // The rest is what measure_kernels() found. Rates are FP32 Gflop/s of a core, in a trailing update.
  double full_rate = 0;
  double split_rate = 0;
  // Workers with the same digest round alike, so that one can replay another's tiles.
  std::uint64_t rounding = 0;

  bool gains_from_splitting() const;
};

// No other thread may be computing.
void use_kernels(KernelChoice choice);
const KernelChoice& kernels_in_use();

// Of the kernels in use. Takes about a tenth of a second of the calling thread's CPU time.
KernelChoice measure_kernels();

// The digest of what the kernels in use make of fixed matrices, in all that a replay repeats.
std::uint64_t rounding_digest();

// A line for the log.
std::string describe(const KernelChoice& choice);

}  // namespace farsolve::numeric
