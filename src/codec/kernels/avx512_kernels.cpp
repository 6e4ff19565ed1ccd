#include "codec/kernels/kernels.hpp"

#ifdef __x86_64__
#include <immintrin.h>

#define FARSOLVE_TARGET \
  [[gnu::target("avx512f,avx512dq,avx512bw,avx512vl,avx512cd,fma,bmi,bmi2,lzcnt,popcnt")]]

namespace farsolve::codec {
namespace {

constexpr Index kLanes = 8, kVectorsInPatch = 4;
using Vector = __m512d;

FARSOLVE_TARGET [[gnu::always_inline]] inline Vector fused(Vector a, Vector b, Vector c) {
  return _mm512_fmadd_pd(a, b, c);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline Vector swap_pairs(Vector x) {
  return _mm512_shuffle_pd(x, x, 0x55);
}

}  // namespace
}  // namespace farsolve::codec

#include "codec/kernels/integers.hpp"
#endif

const farsolve::codec::Kernels* farsolve::codec::avx512_kernels() {
#ifdef __x86_64__
  static constexpr Kernels kKernels = looped_kernels("avx512");
  if (avx2_kernels() != nullptr && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512cd"))
    return &kKernels;
#endif
  return nullptr;
}
