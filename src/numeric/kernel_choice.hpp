#pragma once

#include <string>

// Which library multiplies FP32 matrices in this process. OpenBLAS does, until use_kernels() is called.
namespace farsolve::numeric {

enum class Library { openblas, onednn };

struct KernelChoice {
  Library fp32 = Library::openblas;
  bool avx512 = false;
  bool split = false;  // or else Multiplication::split is the same as full
};

// Gflop/s of one core, on a product shaped like a trailing update.
struct KernelRates {
  double openblas = 0;
  double onednn = 0;
  double split = 0;  // zero if the CPU cannot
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
