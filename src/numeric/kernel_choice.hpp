#pragma once

#include <string>

#include "numeric/avx512.hpp"

// Which kernels compute with real matrices in this process. Until use_kernels() is called, the choice
// depends only on the kind of CPU.
namespace farsolve::numeric {

struct KernelChoice {
  bool avx512 = avx512::available();  // or else OpenBLAS
  bool split = false;                 // or else Multiplication::split is the same as full
};

// FP32 Gflop/s of one core, on a product shaped like a trailing update. Zero if the CPU cannot.
struct KernelRates {
  double openblas = 0;
  double avx512 = 0;
  double split = 0;
};

// Takes about a tenth of a second of the calling thread's CPU time.
KernelRates measure_kernels();

KernelChoice fastest(const KernelRates& rates);

// No other thread may be computing.
void use_kernels(KernelChoice choice);
KernelChoice kernels_in_use();

// A line for the log.
std::string describe(KernelChoice choice, const KernelRates& rates);

}  // namespace farsolve::numeric
