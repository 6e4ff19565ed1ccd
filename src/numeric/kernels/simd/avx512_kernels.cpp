// Our kernels, compiled for AVX-512.
#include "numeric/kernels/own_kernels.hpp"

#ifdef __x86_64__
#include <immintrin.h>

#define FARSOLVE_TARGET [[gnu::target("avx512f,avx512dq,fma")]]

namespace farsolve::numeric {
namespace {

constexpr Index kVectorBytes = 64;
constexpr Index kColumnsInRegisters = 8;  // 24 of the 32
// Half of the smallest second-level cache, or of a thread's share of a larger one.
constexpr Bytes kResidentBytes = 512 * kKiB;

unsigned first_lanes(Index count) { return (1U << count) - 1; }

FARSOLVE_TARGET [[gnu::always_inline]] inline __m512 load_first(const float* from, Index count) {
  return _mm512_maskz_loadu_ps(first_lanes(count), from);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline __m512d load_first(const double* from, Index count) {
  return _mm512_maskz_loadu_pd(first_lanes(count), from);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void store_first(float* to, Index count, __m512 x) {
  _mm512_mask_storeu_ps(to, first_lanes(count), x);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void store_first(double* to, Index count, __m512d x) {
  _mm512_mask_storeu_pd(to, first_lanes(count), x);
}

// Left to itself, GCC moves a patch from register to register and then spills it.
FARSOLVE_TARGET [[gnu::always_inline]] inline void fuse(__m512& sum, __m512 x, __m512 y) {
  asm("vfmadd231ps %2, %1, %0" : "+v"(sum) : "v"(x), "v"(y));
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void fuse(__m512d& sum, __m512d x, __m512d y) {
  asm("vfmadd231pd %2, %1, %0" : "+v"(sum) : "v"(x), "v"(y));
}

}  // namespace
}  // namespace farsolve::numeric

#include "numeric/kernels/simd/strip_elimination.hpp"
#include "numeric/kernels/simd/strip_product.hpp"
#include "numeric/kernels/simd/thin_product.hpp"
#endif

const farsolve::numeric::OwnKernels* farsolve::numeric::avx512_kernels() {
#ifdef __x86_64__
  static constexpr OwnKernels kKernels{
      "AVX-512",
      {multiply<float>, factor<float>, solve_from_right<float>, multiply_thin<float>},
      {multiply<double>, factor<double>, solve_from_right<double>, multiply_thin<double>}};
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq")) return &kKernels;
#endif
  return nullptr;
}
