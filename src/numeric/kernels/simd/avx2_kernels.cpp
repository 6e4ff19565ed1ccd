// Our kernels, compiled for AVX2.
#include "numeric/kernels/own_kernels.hpp"

#ifdef __x86_64__
#include <immintrin.h>

#define FARSOLVE_TARGET [[gnu::target("avx2,fma")]]

namespace farsolve::numeric {
namespace {

constexpr Index kVectorBytes = 32;
constexpr Index kColumnsInRegisters = 4;      // 12 of the 16
constexpr Bytes kResidentBytes = 192 * kKiB;  // of a second-level cache that may have only 256

FARSOLVE_TARGET [[gnu::always_inline]] inline __m256i first_words(Index count) {
  return _mm256_cmpgt_epi32(_mm256_set1_epi32(int(count)), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
}

// Some CPUs are slow with masks, so whole vectors do without.
FARSOLVE_TARGET [[gnu::always_inline]] inline __m256 load_first(const float* from, Index count) {
  return count == 8 ? _mm256_loadu_ps(from) : _mm256_maskload_ps(from, first_words(count));
}
FARSOLVE_TARGET [[gnu::always_inline]] inline __m256d load_first(const double* from, Index count) {
  return count == 4 ? _mm256_loadu_pd(from) : _mm256_maskload_pd(from, first_words(2 * count));
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void store_first(float* to, Index count, __m256 x) {
  count == 8 ? _mm256_storeu_ps(to, x) : _mm256_maskstore_ps(to, first_words(count), x);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void store_first(double* to, Index count, __m256d x) {
  count == 4 ? _mm256_storeu_pd(to, x) : _mm256_maskstore_pd(to, first_words(2 * count), x);
}

// Not in assembly, as for AVX-512: with no register to spare, that would make GCC spill the patch.
FARSOLVE_TARGET [[gnu::always_inline]] inline void fuse(__m256& sum, __m256 x, __m256 y) {
  sum = _mm256_fmadd_ps(x, y, sum);
}
FARSOLVE_TARGET [[gnu::always_inline]] inline void fuse(__m256d& sum, __m256d x, __m256d y) {
  sum = _mm256_fmadd_pd(x, y, sum);
}

}  // namespace
}  // namespace farsolve::numeric

#include "numeric/kernels/simd/strip_elimination.hpp"
#include "numeric/kernels/simd/strip_product.hpp"
#include "numeric/kernels/simd/thin_product.hpp"
#endif

const farsolve::numeric::OwnKernels* farsolve::numeric::avx2_kernels() {
#ifdef __x86_64__
  static constexpr OwnKernels kKernels{
      "AVX2",
      {multiply<float>, factor<float>, solve_from_right<float>, multiply_thin<float>},
      {multiply<double>, factor<double>, solve_from_right<double>, multiply_thin<double>}};
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return &kKernels;
#endif
  return nullptr;
}
