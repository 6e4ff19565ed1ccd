// The problem of circle.c. Four threads each assemble a range of columns, and hand it over when it is done.
//
//   cmake -B build && cmake --build build
#include <farsolve.h>

#include <cmath>
#include <cstdio>
#include <future>
#include <numeric>
#include <stdexcept>
#include <vector>

constexpr int n = 600, kThreads = 4;
constexpr double kLength = M_PI / n;

double influence(int i, int j) {
  const double distance = std::abs(std::sin(M_PI * (i - j) / n));
  return -kLength / (2 * M_PI) * (i == j ? std::log(kLength / 2) - 1 : std::log(distance));
}

void check(int code) {
  if (code != FARSOLVE_OK) throw std::runtime_error(farsolve_message());
}

void assemble(farsolve_job job, int first, int end) {
  std::vector<double> columns;
  for (int j = first; j < end; ++j) {
    for (int i = 0; i < n; ++i) columns.push_back(influence(i, j));
  }
  check(farsolve_put(job, 0, first, farsolve_col_major(FARSOLVE_REAL, columns.data(), n, end - first, n)));
}

int main() {
  farsolve_job job;
  check(farsolve_open(nullptr, n, FARSOLVE_REAL, &job));
  std::vector<std::future<void>> threads;
  for (int t = 0; t < kThreads; ++t)
    threads.push_back(
        std::async(std::launch::async, assemble, job, n * t / kThreads, n * (t + 1) / kThreads));
  for (auto& thread : threads) thread.get();

  std::vector<double> x(n, 1);  // the potential, and then the density
  check(farsolve_set(job, "label", "a charged circle"));
  check(farsolve_commit(job, farsolve_vector(FARSOLVE_REAL, x.data(), n)));
  check(farsolve_result(job, farsolve_vector(FARSOLVE_REAL, x.data(), n)));
  check(farsolve_close(job));
  std::printf("charge %.2f\n", kLength * std::accumulate(x.begin(), x.end(), 0.0));
}
