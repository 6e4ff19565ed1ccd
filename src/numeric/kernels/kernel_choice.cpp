#include "numeric/kernels/kernel_choice.hpp"

#include <ctime>
#include <random>

#include "core/digest.hpp"
#include "numeric/kernels/blas.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kRows = 800, kCols = 384, kDepth = 384;
constexpr int kRounds = 10;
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

// Its entries use every digit, so that each operation on them rounds.
template <Scalar T>
Matrix<T> noise(Index rows, Index cols) {
  using Real = RealOf<T>;
  std::mt19937_64 random(rows + cols);
  const Matrix<T> a(rows, cols);
  for (Real& part : a.buffer().template as<Real>()) part = Real(std::int64_t(random())) * Real(0x1p-63);
  return a;
}

// `d` is wide enough for the kernels to cut their sums, and no shape fits their registers.
template <Scalar T>
std::uint64_t digest_of_a_step(Index d, std::uint64_t so_far) {
  const Matrix<T> m = noise<T>(61, d), a22 = noise<T>(61, 29);
  SquareLu<T>(noise<T>(d, d)).solve_from_right(m);
  subtract_product<T>(a22, Multiplication::full, m, noise<T>(d, 29));
  return checksum(a22.buffer().view(), checksum(m.buffer().view(), so_far));
}

}  // namespace

const OwnKernels* widest_kernels(Index most_vector_bits) {
  if (most_vector_bits >= 512 && avx512_kernels() != nullptr) return avx512_kernels();
  return most_vector_bits >= 256 ? avx2_kernels() : nullptr;
}

bool KernelChoice::gains_from_splitting() const { return split && split_rate > kWorthSplitting * full_rate; }

void use_kernels(KernelChoice choice) { in_use = choice; }

const KernelChoice& kernels_in_use() { return in_use; }

KernelChoice measure_kernels() {
  const auto a = noise<float>(kRows, kDepth), b = noise<float>(kDepth, kCols), c = noise<float>(kRows, kCols);
  KernelChoice measured = in_use;
  // By turns, so that a busy spell slows both alike.
  for (int round = 0; round < kRounds; ++round) {
    keep_best(measured.full_rate, [&] { subtract_product<float>(c, Multiplication::full, a, b); });
    if (!measured.split) continue;
    keep_best(measured.split_rate, [&] { subtract_product<float>(c, Multiplication::split, a, b); });
  }
  measured.rounding = rounding_digest();
  return measured;
}

std::uint64_t rounding_digest() {
  const std::uint64_t real = digest_of_a_step<double>(531, digest_of_a_step<float>(531, 0));
  return digest_of_a_step<std::complex<double>>(133, digest_of_a_step<std::complex<float>>(133, real));
}

std::string describe(const KernelChoice& choice) {
  const std::string kernels = choice.own ? fmt::format("our {} kernels", choice.own->name)
                                         : fmt::format("OpenBLAS's {} kernels", blas::core_name());
  const std::string split = choice.split
                                ? fmt::format(", or {:.0f} in split bf16, which is {}worth it",
                                              choice.split_rate, choice.gains_from_splitting() ? "" : "not ")
                                : "";
  const bool borrows = !choice.own && avx2_kernels() != nullptr;
  return fmt::format("Products use {}{}, with rounding {:016x}. FP32 Gflop/s of a core: {:.0f}{}", kernels,
                     borrows ? " in FP64 and our AVX2 kernel in FP32" : "", choice.rounding, choice.full_rate,
                     split);
}

}  // namespace farsolve::numeric
