#include "codec/kernels/kernels.hpp"

#ifdef __x86_64__
#include <immintrin.h>

#define FARSOLVE_TARGET [[gnu::target("avx2,fma,bmi,bmi2,lzcnt,popcnt")]]

namespace farsolve::codec {
namespace {

constexpr Index kLanes = 4, kVectorsInPatch = 2;
using Vector = __m256d;

FARSOLVE_TARGET [[gnu::always_inline]] inline Vector fused(Vector a, Vector b, Vector c) {
  return _mm256_fmadd_pd(a, b, c);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline Vector swap_pairs(Vector x) {
  return _mm256_permute_pd(x, 0x5);
}

}  // namespace
}  // namespace farsolve::codec

#include "codec/kernels/avx2_integers.hpp"
#endif

const farsolve::codec::Kernels* farsolve::codec::avx2_kernels() {
#ifdef __x86_64__
  static constexpr Kernels kKernels = {"avx2",          multiply,          subtract,        add_to_bundle,
                                       avx2::exponents, avx2::differences, avx2::restore,   avx2::lengths,
                                       avx2::symbols,   loops::widths,     avx2::put_unary, avx2::put_plain,
                                       avx2::get_plain, loops::find_ones};
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2"))
    return &kKernels;
#endif
  return nullptr;
}
