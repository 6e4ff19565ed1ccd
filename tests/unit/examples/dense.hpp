#pragma once

#include <lapacke.h>

#include <vector>

#include "examples/example.hpp"

namespace farsolve::examples {

// A whole example in memory, row after row, and what LAPACK makes of it.
struct Dense {
  explicit Dense(const Example& example) : n(example.n()), a(n * n), b(n) { example.fill(0, a, b); }
  Dense(std::string_view name, Index n, Seed seed = 1) : Dense(*make_example(name, n, seed).value()) {}

  double operator()(Index i, Index j) const { return a[i * n + j]; }

  std::vector<double> solution() const {
    std::vector<double> factors = a, x = b;
    std::vector<lapack_int> pivots(n);
    require(LAPACKE_dgesv(LAPACK_ROW_MAJOR, n, 1, factors.data(), n, pivots.data(), x.data(), 1) == 0,
            "no pivot is zero");
    return x;
  }

  // Largest first.
  std::vector<double> singular_values() const {
    std::vector<double> copy = a, values(n);
    require(LAPACKE_dgesdd(LAPACK_COL_MAJOR, 'N', n, n, copy.data(), n, values.data(), nullptr, 1, nullptr,
                           1) == 0,
            "the SVD converges");
    return values;
  }

  Index n;
  std::vector<double> a;
  std::vector<double> b;
};

}  // namespace farsolve::examples
