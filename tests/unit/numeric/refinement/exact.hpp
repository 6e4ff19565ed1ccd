#pragma once

#include "tests/unit/numeric/problem.hpp"

// Gaussian elimination with 113 bits. It shares nothing with the code under test.
namespace farsolve::numeric {

template <Entry E>
class ExactSolution {
 public:
  // Of one right-hand side.
  explicit ExactSolution(const ProblemOf<E>& problem, Index rhs = 0)
      : n_(problem.n), rhs_(rhs), x_(n_, Number(1)) {
    // Pivots are chosen beside their rows' terms, first for x = 1 and then for the x that that gives.
    for (int round = 0; round < 2 && least_error_ > 1e-30; ++round) factor(problem), solve(problem);
  }

  // ‖(x − exact) / scales‖∞ / ‖exact / scales‖∞
  double error_of(View<const E> x, std::span<const double> scales = {}) const {
    __float128 error = 0, size = 0;
    for (Index j = 0; j < n_; ++j) {
      const __float128 scale = scales.empty() ? 1 : scales[j],
                       off = size_of(exact(x(j, rhs_)) - x_[j]) / scale;
      if (!(off >= 0)) return kInfinity;
      error = std::max(error, off), size = std::max(size, size_of(x_[j]) / scale);
    }
    return error == 0 ? 0 : double(error / size);
  }

 private:
  using Number = std::conditional_t<std::same_as<E, double>, __float128, std::complex<__float128>>;
  struct Row {
    Index equation;
    __float128 terms;
    std::vector<Number> entries;
  };

  static __float128 exact(double x) { return x; }
  static std::complex<__float128> exact(Complex z) { return {z.real(), z.imag()}; }
  static __float128 size_of(__float128 x) { return x < 0 ? -x : x; }
  static __float128 size_of(std::complex<__float128> z) { return std::hypot(Wide(z.real()), Wide(z.imag())); }

  void factor(const ProblemOf<E>& problem) {
    rows_.clear();
    for (Index i = 0; i < n_; ++i) {
      Row& row = rows_.emplace_back(Row{i, 0x1p-4000L, {}});
      __float128 entries = 0, unknowns = 0;
      for (Index j = 0; j < n_; ++j) {
        row.entries.push_back(exact(problem.a(i, j)));
        const __float128 entry = size_of(row.entries[j]), unknown = size_of(x_[j]);
        row.terms += entry * unknown, entries += entry, unknowns += unknown;
      }
      row.terms += 1e-60 * entries * unknowns;
    }
    for (Index k = 0; k < n_; ++k) {
      const auto weight = [k](const Row& row) { return size_of(row.entries[k]) / row.terms; };
      std::swap(rows_[k], *std::ranges::max_element(rows_.begin() + k, rows_.end(), {}, weight));
      for (Index i = k + 1; i < n_; ++i) {
        const Number multiplier = rows_[i].entries[k] /= rows_[k].entries[k];
        for (Index j = k + 1; j < n_; ++j) rows_[i].entries[j] -= multiplier * rows_[k].entries[j];
      }
    }
  }

  // With refinement. Of all iterates, it keeps the one with the least componentwise backward error.
  void solve(const ProblemOf<E>& problem) {
    std::vector<Number> x(n_), r(n_);
    for (int step = 0; step < 4; ++step) {
      __float128 error = 0;
      for (Index i = 0; i < n_; ++i) {
        r[i] = exact(problem.b(rows_[i].equation, rhs_));
        __float128 terms = size_of(r[i]);
        for (Index j = 0; j < n_; ++j) {
          const Number term = exact(problem.a(rows_[i].equation, j)) * x[j];
          r[i] -= term, terms += size_of(term);
        }
        if (terms != 0) error += size_of(r[i]) / terms;
      }
      if (step > 0 && error < least_error_) least_error_ = error, x_ = x;
      for (Index i = 0; i < n_; ++i) {
        for (Index j = 0; j < i; ++j) r[i] -= rows_[i].entries[j] * r[j];
      }
      for (Index i = n_ - 1; i >= 0; --i) {
        for (Index j = i + 1; j < n_; ++j) r[i] -= rows_[i].entries[j] * r[j];
        x[i] += r[i] /= rows_[i].entries[i];
      }
    }
  }

  const Index n_, rhs_;
  std::vector<Number> x_;
  __float128 least_error_ = kInfinity;
  std::vector<Row> rows_;
};

}  // namespace farsolve::numeric
