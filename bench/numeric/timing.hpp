#pragma once

#include <random>
#include <string>

#include "bench/stopwatch.hpp"
#include "core/error.hpp"
#include "numeric/entry.hpp"

namespace farsolve::bench {

template <class T>
numeric::Matrix<T> random_matrix(Index rows, Index cols) {
  static std::minstd_rand random(1);
  numeric::Matrix<T> a(rows, cols);
  using Real = numeric::RealOf<T>;
  for (Real& part : a.buffer().template as<Real>()) part = Real(random()) / Real(1 << 30) - 1;
  return a;
}

// The best of a few runs. `amount` is in flops or bytes.
void time(const std::string& name, double amount, const auto& run, int runs = 7) {
  const double seconds = seconds_of(run, runs);
  fmt::print("{},{:.2f},{:.1f}\n", name, seconds * 1e3, amount / seconds / 1e9);
}

}  // namespace farsolve::bench
