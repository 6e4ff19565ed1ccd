#include "numeric/avx2_product.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#include "numeric/blocked_product.hpp"
#include "numeric/subnormals.hpp"

namespace farsolve::numeric::avx2 {
namespace {

// Twelve of the sixteen registers hold a patch of C.
struct Unit {
  static constexpr Index kLanes = 8, kHeight = 2 * kLanes, kWidth = 6, kGrain = 1;
  static constexpr Bytes kBlockBytes = 192 * kKiB;

  static void pack_left(View<const float> a, View<float> runs) {
    for (Index k = 0; k < a.cols; ++k) {
      for (Index top = 0; top < a.rows; top += kHeight) {
        float* const run = &runs(k * kHeight, top / kHeight);
        if (top + kHeight <= a.rows) {
          __builtin_memcpy(run, &a(top, k), kHeight * sizeof(float));
        } else {
          std::fill(std::copy_n(&a(top, k), a.rows - top, run), run + kHeight, 0);
        }
      }
    }
  }

  static void pack_right(View<const float> b, float* run) {
    for (Index j = 0; j < kWidth; ++j) {
      for (Index k = 0; k < b.rows; ++k) run[k * kWidth + j] = j < b.cols ? b(k, j) : 0;
    }
  }

  [[gnu::target("avx2,fma")]] static void subtract(View<float> c, View<float> left, const float* right,
                                                   Index depth, const Prefetcher&) {
    for (Index top = 0; top < c.rows; top += kHeight) {
      const float* const strip = left.column(top / kHeight);
      __m256 sums[kWidth][2] = {};
      for (Index j = 0; j < c.cols; ++j) __builtin_prefetch(&c(top, j));
      for (Index k = 0; k < depth; ++k) {
        const __m256 upper = _mm256_loadu_ps(strip + k * kHeight),
                     lower = _mm256_loadu_ps(strip + k * kHeight + kLanes);
#pragma GCC unroll 6
        for (Index j = 0; j < kWidth; ++j) {
          const __m256 entry = _mm256_set1_ps(right[k * kWidth + j]);
          sums[j][0] = _mm256_fmadd_ps(upper, entry, sums[j][0]);
          sums[j][1] = _mm256_fmadd_ps(lower, entry, sums[j][1]);
        }
      }
      float patch[kWidth][kHeight];
#pragma GCC unroll 6
      for (Index j = 0; j < kWidth; ++j)
        _mm256_storeu_ps(patch[j], sums[j][0]), _mm256_storeu_ps(patch[j] + kLanes, sums[j][1]);
      for (Index j = 0; j < c.cols; ++j) {
        for (Index i = 0; i < std::min(kHeight, c.rows - top); ++i) c(top + i, j) -= patch[j][i];
      }
    }
  }
};

}  // namespace

bool available() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"); }

void subtract_product(View<float> c, In<float> a, In<float> b) {
  const FlushSubnormals mode;
  BlockedProduct<float, Unit>::subtract(c, a, b);
}

}  // namespace farsolve::numeric::avx2

#else

bool farsolve::numeric::avx2::available() { return false; }

void farsolve::numeric::avx2::subtract_product(View<float>, In<float>, In<float>) {
  require(false, "AVX2 products run only where the CPU has them");
}

#endif
