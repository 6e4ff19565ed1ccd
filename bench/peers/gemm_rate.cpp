// Prints the floating-point operations a second that one core reaches in the update C -= L·U.
#include <cblas.h>

#include <chrono>
#include <cstdio>
#include <vector>

int main() {
  using Clock = std::chrono::steady_clock;
  constexpr int kSide = 2048, kPanelWidth = 512;
  constexpr std::chrono::seconds kDuration{3};
  const std::vector<double> factor(kSide * kPanelWidth, 0.01);
  std::vector<double> trailing(kSide * kSide);
  const auto update = [&] {
    cblas_dgemm(CblasColMajor, CblasNoTrans, CblasNoTrans, kSide, kSide, kPanelWidth, -1, factor.data(),
                kSide, factor.data(), kPanelWidth, 1, trailing.data(), kSide);
  };

  update();  // pays for the page faults
  const Clock::time_point start = Clock::now();
  int updates = 0;
  for (; Clock::now() - start < kDuration; ++updates) update();
  const std::chrono::duration<double> elapsed = Clock::now() - start;
  std::printf("%.0f\n", 2.0 * kSide * kSide * kPanelWidth * updates / elapsed.count());
}
