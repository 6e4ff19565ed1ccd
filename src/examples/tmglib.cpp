#include "examples/tmglib.hpp"

#include <array>

#include "core/error.hpp"

// Fortran passes everything by address, followed by the length of each string.
extern "C" {
void dlatms_(const int& m, const int& n, const char* dist, int* seed, const char* sym, double* d,
             const int& mode, const double& cond, const double& dmax, const int& kl, const int& ku,
             const char* pack, double* a, const int& lda, double* work, int& info, std::size_t, std::size_t,
             std::size_t);
void dlatmr_(const int& m, const int& n, const char* dist, int* seed, const char* sym, double* d,
             const int& mode, const double& cond, const double& dmax, const char* rsign, const char* grade,
             double* dl, const int& model, const double& condl, double* dr, const int& moder,
             const double& condr, const char* pivoting, int* pivots, const int& kl, const int& ku,
             const double& sparse, const double& anorm, const char* pack, double* a, const int& lda,
             int* work, int& info, std::size_t, std::size_t, std::size_t, std::size_t, std::size_t,
             std::size_t);
double dlaran_(int* seed);

// cmake/tmglib.cmake sends the generators' calls here. dlatms asks only for normal deviates, which LAPACK
// makes with log and cos, whose last bits depend on the CPU. A sum of twelve uniform ones is normal enough.
void __wrap_dlarnv_(const int& /*distribution*/, int* seed, const int& n, double* x) {
  for (int i = 0; i < n; ++i) {
    x[i] = -6;
    for (int term = 0; term < 12; ++term) x[i] += dlaran_(seed);
  }
}

void __wrap_xerbla_() { farsolve::require(false, "LAPACK's generators get valid arguments"); }
}

namespace farsolve::examples::tmglib {
namespace {

constexpr int kAsGiven = 0;  // a mode: use the values that are passed in
constexpr double kUnused = 1;

// Four numbers below 4096, the last of them odd.
std::array<int, 4> lapack_seed(Noise noise) {
  const auto part = [&](Index k) { return int(noise.below(k, 4096)); };
  return {part(0), part(1), part(2), part(3) | 1};
}

}  // namespace

std::vector<double> with_singular_values(std::vector<double> values, Shape shape, Noise noise) {
  const int n = int(values.size());
  if (shape == Shape::indefinite) {
    for (int k = 1; k < n; k += 2) values[k] = -values[k];
  }
  const bool symmetric = shape == Shape::positive_definite || shape == Shape::indefinite;
  const int subdiagonals = shape == Shape::triangular ? 0 : n - 1;
  std::vector<double> a(Index(n) * n), work(3 * n);
  int info = 0;
  dlatms_(n, n, "S", lapack_seed(noise).data(), symmetric ? "S" : "N", values.data(), kAsGiven, kUnused,
          kUnused, subdiagonals, n - 1, "N", a.data(), n, work.data(), info, 1, 1, 1);
  require(info == 0, "dlatms succeeds");
  return a;
}

std::vector<double> graded(std::vector<double> grades, double zero_fraction, Noise noise) {
  constexpr double kNoRescaling = -1;
  const int n = int(grades.size());
  std::vector<double> a(Index(n) * n), diagonal = noise.branch(0).vector(n);
  std::vector<int> work(n);
  int info = 0;
  dlatmr_(n, n, "S", lapack_seed(noise).data(), "N", diagonal.data(), kAsGiven, kUnused, kUnused, "F", "S",
          grades.data(), kAsGiven, kUnused, grades.data(), kAsGiven, kUnused, "N", work.data(), n - 1, n - 1,
          zero_fraction, kNoRescaling, "N", a.data(), n, work.data(), info, 1, 1, 1, 1, 1, 1);
  require(info == 0, "dlatmr succeeds");
  return a;
}

}  // namespace farsolve::examples::tmglib
