#pragma once

#include "numeric/kernels/narrow_product.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {

// A ← U·Σ·Vᴴ with the least rank that is within `tolerance` of it, relatively, in the Frobenius norm.
template <Entry E>
void truncate(View<E> a, double tolerance) {
  const Index m = a.rows, n = a.cols, most = std::min(m, n);
  // OpenBLAS's zgemv reads one column past the end of a row that it is given, so each has a spare one.
  const Matrix<E> work(m, n + 1), u(m, most + 1), v(most, n + 1);
  copy<E>(a, work.col_range(0, n));
  std::vector<double> values(most);
  if constexpr (std::floating_point<E>) {
    LAPACKE_dgesdd(LAPACK_COL_MAJOR, 'S', m, n, work.data, m, values.data(), u.data, m, v.data, most);
  } else {
    const auto raw = [](View<E> view) { return reinterpret_cast<lapack_complex_double*>(view.data); };
    LAPACKE_zgesdd(LAPACK_COL_MAJOR, 'S', m, n, raw(work), m, values.data(), raw(u), m, raw(v), most);
  }
  double spare = 0;
  for (const double value : values) spare += tolerance * tolerance * value * value;
  Index rank = most;
  while (rank > 0 && (spare -= values[rank - 1] * values[rank - 1]) >= 0) --rank;
  for (Index k = 0; k < rank; ++k) {
    for (Index i = 0; i < m; ++i) u(i, k) *= -values[k];
  }
  copy<E>(Matrix<E>::zeros(m, n), a);
  subtract_product<E>(a, Op::plain, u.col_range(0, rank), v.block(0, 0, rank, n));
}

// A copy of S in which each entry is off by `accuracy` of those near it in its row, zeros too.
template <Entry E>
FineCopy<E> perturbed_copy(const Scaling& scaling, RowBlock<E> a, double accuracy = 1e-9) {
  constexpr Index kRun = 64;
  const Matrix<E> s = scaled_matrix<E>(scaling, a);
  const Matrix<E> noise = gaussian<E>(8191, 1, 5);
  std::vector<double> sizes(a.n);
  for (Index first = 0, drawn = 0; first < a.n; first += kRun) {
    const Index end = std::min(a.n, first + kRun);
    std::ranges::fill(sizes, 0);
    for (Index j = first; j < end; ++j) {
      for (Index i = 0; i < a.n; ++i) sizes[i] += std::norm(s(i, j)) / kRun;
    }
    for (Index j = first; j < end; ++j, drawn += j * j % 1009) {
      for (Index i = 0; i < a.n; ++i)
        s(i, j) += accuracy * std::sqrt(sizes[i]) * noise.data[++drawn % noise.rows];
    }
  }
  const auto multiply = [s](Op op, View<const E> y) {
    const auto product = Matrix<E>::zeros(y.rows, y.cols);
    subtract_narrow_product<E>(product, op, s, y);
    for (E& entry : product.buffer().template as<E>()) entry = -entry;
    return std::optional(product);
  };
  return {multiply, accuracy};
}

// The factors are a low-precision LU of S, cut into 8 × 8 tiles of which the off-diagonal ones are truncated.
template <Entry E>
RemoteSystem<E> roughly_factored(const ProblemOf<E>& problem, double tolerance = 1e-3) {
  using Low = LowPrecision<E>;
  RemoteSystem<E> system = problem.template factored<Low>(64);
  const Matrix<E> s = scaled_matrix<E>(system.scaling, problem.rows());
  const Index n = problem.n, width = ceil_div(n, Index(8));
  for (Index i = 0; i < n; i += width) {
    for (Index j = 0; j < n; j += width) {
      if (i != j) truncate<E>(s.clipped(i, j, width, width), tolerance);
    }
  }
  system.solve = [lu = SquareLu<Low>(converted<Low, E>(s))](Op op, View<const E> b) {
    const Matrix<Low> x = converted<Low, E>(b);
    lu.solve(op, x);
    return converted<E, Low>(x);
  };
  system.rough = true;
  return system;
}

}  // namespace farsolve::numeric
