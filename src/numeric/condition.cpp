// One round of Higham and Tisseur's block form of Hager's estimator (SIAM J. Matrix Anal. Appl. 21, 2000).
// Columns are cheap and solves are not, so it is wider and shorter than LAPACK's.
#include "numeric/condition.hpp"

#include <numeric>
#include <random>

namespace farsolve::numeric {
namespace {

constexpr Index kWidth = 4;

// Ones, and then random signs.
template <Entry E>
Matrix<E> starting_signs(Index n, Index width) {
  std::mt19937_64 random(1);
  const Matrix<E> signs(n, width);
  for (Index k = 0; k < width; ++k) {
    for (Index i = 0; i < n; ++i) signs(i, k) = k == 0 || random() % 2 == 0 ? 1 : -1;
  }
  return signs;
}

double sign(double x) { return x < 0 ? -1 : 1; }
Complex sign(Complex z) { return z == 0.0 ? 1 : z / modulus(z); }

template <Entry E>
double column_sum(In<E> a, Index k) {
  double sum = 0;
  for (Index i = 0; i < a.rows; ++i) sum += modulus(a(i, k));
  return worst(0.0, sum);
}

// The a.cols rows that hold the largest entries of diag(2^exponents)·A, or of A if there are no exponents.
template <Entry E>
std::vector<Index> heaviest_rows(In<E> a, std::span<const int> exponents) {
  std::vector<Wide> weight(a.rows);
  for (Index i = 0; i < a.rows; ++i) {
    for (Index k = 0; k < a.cols; ++k) weight[i] = worst<Wide>(weight[i], modulus(a(i, k)));
    if (!exponents.empty()) weight[i] *= wide_power_of_two(exponents[i]);
  }
  std::vector<Index> rows(a.rows);
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::partial_sort(rows, rows.begin() + a.cols, std::greater(), [&](Index i) { return weight[i]; });
  rows.resize(a.cols);
  return rows;
}

}  // namespace

template <Entry E>
InverseNorms estimate_inverse_norms(const RemoteSystem<E>& system) {
  const Index n = system.n(), width = std::min(kWidth, n);
  const std::vector<int>& col_exponents = system.scaling.col_exponents;
  InverseNorms norms;
  Matrix<E> b, x;
  std::vector<Index> rows;

  // Where S⁻¹·signs is large, S⁻¹ has a heavy row. Its signs are the direction in which the 1-norm grows.
  system.compute([&] { b = starting_signs<E>(n, width); });
  x = system.solve(Op::plain, b);
  system.compute([&] {
    rows = heaviest_rows<E>(x, col_exponents);
    b = Matrix<E>::zeros(n, 2 * width);
    for (Index k = 0; k < width; ++k) {
      norms.scaled = std::max(norms.scaled, column_sum<E>(x, k) / double(n));
      for (Index i = 0; i < n; ++i) b(i, k) = sign(x(i, k));
      b(rows[k], width + k) = 1;
    }
  });

  // This fetches those rows, conjugated, and points at the heavy columns.
  x = system.solve(Op::adjoint, b);
  system.compute([&] {
    const std::vector<Index> columns = heaviest_rows<E>(x.col_range(0, width), {});
    norms.scaled = std::max(norms.scaled, max_abs<E>(x));
    b = Matrix<E>::zeros(n, width);
    for (Index k = 0; k < width; ++k) {
      const Wide row_sum = column_sum<E>(x, width + k) * wide_power_of_two(col_exponents[rows[k]]);
      norms.unscaled = std::max(norms.unscaled, row_sum);
      b(columns[k], k) = 1;
    }
  });

  // This fetches those columns.
  x = system.solve(Op::plain, b);
  for (Index k = 0; k < width; ++k) norms.scaled = std::max(norms.scaled, column_sum<E>(x, k));
  return norms;
}

#define INSTANTIATE(E) template InverseNorms estimate_inverse_norms(const RemoteSystem<E>&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
