// One round of Higham and Tisseur's block form of Hager's estimator (SIAM J. Matrix Anal. Appl. 21, 2000).
// Columns are cheap and solves are not, so it is wider and shorter than LAPACK's.
#include "numeric/condition.hpp"

#include <numeric>
#include <random>

namespace farsolve::numeric {
namespace {

constexpr Index kWidth = 4;

// Ones, and then random signs.
Matrix<double> starting_signs(Index n, Index width) {
  std::mt19937_64 random(1);
  const Matrix<double> signs(n, width);
  for (Index k = 0; k < width; ++k) {
    for (Index i = 0; i < n; ++i) signs(i, k) = k == 0 || random() % 2 == 0 ? 1 : -1;
  }
  return signs;
}

double column_sum(View<const double> a, Index k) {
  double sum = 0;
  for (Index i = 0; i < a.rows; ++i) sum += std::abs(a(i, k));
  return worst(0.0, sum);
}

// The a.cols rows that hold the largest entries of diag(2^exponents)·A, or of A if there are no exponents.
std::vector<Index> heaviest_rows(View<const double> a, std::span<const int> exponents) {
  std::vector<Wide> weight(a.rows);
  for (Index i = 0; i < a.rows; ++i) {
    for (Index k = 0; k < a.cols; ++k) weight[i] = worst<Wide>(weight[i], std::abs(a(i, k)));
    if (!exponents.empty()) weight[i] *= wide_power_of_two(exponents[i]);
  }
  std::vector<Index> rows(a.rows);
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::partial_sort(rows, rows.begin() + a.cols, std::greater(), [&](Index i) { return weight[i]; });
  rows.resize(a.cols);
  return rows;
}

}  // namespace

InverseNorms estimate_inverse_norms(const RemoteSystem& system) {
  const Index n = system.n(), width = std::min(kWidth, n);
  const std::vector<int>& col_exponents = system.scaling.col_exponents;
  InverseNorms norms;
  Matrix<double> b, x;
  std::vector<Index> rows;

  // Where S⁻¹·signs is large, S⁻¹ has a heavy row. Its signs are the direction in which the 1-norm grows.
  system.compute([&] { b = starting_signs(n, width); });
  x = system.solve(Op::plain, b);
  system.compute([&] {
    rows = heaviest_rows(x, col_exponents);
    b = Matrix<double>::zeros(n, 2 * width);
    for (Index k = 0; k < width; ++k) {
      norms.scaled = std::max(norms.scaled, column_sum(x, k) / double(n));
      for (Index i = 0; i < n; ++i) b(i, k) = x(i, k) < 0 ? -1 : 1;
      b(rows[k], width + k) = 1;
    }
  });

  // This fetches those rows, and points at the heavy columns.
  x = system.solve(Op::adjoint, b);
  system.compute([&] {
    const std::vector<Index> columns = heaviest_rows(x.col_range(0, width), {});
    norms.scaled = std::max(norms.scaled, max_abs<double>(x));
    b = Matrix<double>::zeros(n, width);
    for (Index k = 0; k < width; ++k) {
      const Wide row_sum = column_sum(x, width + k) * wide_power_of_two(col_exponents[rows[k]]);
      norms.unscaled = std::max(norms.unscaled, row_sum);
      b(columns[k], k) = 1;
    }
  });

  // This fetches those columns.
  x = system.solve(Op::plain, b);
  for (Index k = 0; k < width; ++k) norms.scaled = std::max(norms.scaled, column_sum(x, k));
  return norms;
}

}  // namespace farsolve::numeric
