#include "codec/kernels/kernels.hpp"

#ifdef __x86_64__
// GCC 12 takes the intrinsics' "undefined" vectors for mistakes.
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wuninitialized"
#include <immintrin.h>

#define FARSOLVE_FEATURES "avx512f,avx512dq,avx512bw,avx512vl,avx512cd,fma,bmi,bmi2,lzcnt,popcnt"
#define FARSOLVE_TARGET [[gnu::target(FARSOLVE_FEATURES)]]
#define FARSOLVE_LAMBDA_TARGET __attribute__((target(FARSOLVE_FEATURES)))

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

#include "codec/kernels/avx512_integers.hpp"
#endif

const farsolve::codec::Kernels* farsolve::codec::avx512_kernels() {
#ifdef __x86_64__
  static constexpr Kernels kKernels = {"avx512",          multiply,          subtract,
                                       add_to_bundle,     avx512::exponents, avx512::differences,
                                       avx512::restore,   avx512::lengths,   avx512::symbols,
                                       loops::widths,     avx512::put_unary, avx512::put_plain,
                                       avx512::get_plain, loops::find_ones};
  if (avx2_kernels() != nullptr && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512cd"))
    return &kKernels;
#endif
  return nullptr;
}
