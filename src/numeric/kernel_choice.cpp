#include "numeric/kernel_choice.hpp"

#include <ctime>

#include "numeric/blas.hpp"
#include "numeric/split_product.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kRows = 800, kCols = 384, kDepth = 384;
constexpr int kRounds = 10;
// Like machines should choose alike in spite of noise.
constexpr double kClearlyFaster = 1.5;
// Split products may cost a step of refinement.
constexpr double kWorthSplitting = 1.3;

KernelChoice in_use;

// The thread's own clock stands still while other processes have the core.
double thread_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return double(now.tv_sec) + 1e-9 * double(now.tv_nsec);
}

void keep_best(double& rate, const auto& product) {
  const double start = thread_seconds();
  product();
  const double seconds = thread_seconds() - start;
  if (seconds > 0) rate = std::max(rate, 2e-9 * kRows * kCols * kDepth / seconds);
}

Matrix<float> ones(Index rows, Index cols) {
  const Matrix<float> a(rows, cols);
  std::fill_n(a.data, rows * cols, 1);
  return a;
}

}  // namespace

KernelRates measure_kernels() {
  const Matrix<float> a = ones(kRows, kDepth), b = ones(kDepth, kCols), c = ones(kRows, kCols);
  KernelRates rates;
  // By turns, so that a busy spell slows all alike.
  for (int round = 0; round < kRounds; ++round) {
    keep_best(rates.openblas, [&] { blas::gemm<float>(-1, Op::plain, a, b, 1, c); });
    if (avx512::available()) keep_best(rates.avx512, [&] { avx512::subtract_product<float>(c, a, b); });
    if (split::available()) keep_best(rates.split, [&] { split::subtract_product(c, a, b); });
  }
  return rates;
}

KernelChoice fastest(const KernelRates& rates) {
  return {.avx512 = kClearlyFaster * rates.avx512 > rates.openblas,
          .split = rates.split > kWorthSplitting * std::max(rates.openblas, rates.avx512)};
}

void use_kernels(KernelChoice choice) { in_use = choice; }

KernelChoice kernels_in_use() { return in_use; }

std::string describe(KernelChoice choice, const KernelRates& rates) {
  return fmt::format(
      "Products use {}{}. FP32 Gflop/s of a core: OpenBLAS ({}) {:.0f}, AVX-512 {:.0f}, split bf16 {:.0f}",
      choice.avx512 ? "our AVX-512 kernels" : "OpenBLAS",
      choice.split ? ", or split bf16 where an attempt allows it" : "", blas::core_name(), rates.openblas,
      rates.avx512, rates.split);
}

}  // namespace farsolve::numeric
