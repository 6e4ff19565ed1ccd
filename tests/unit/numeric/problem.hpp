#pragma once

#include <lapacke.h>

#include "examples/example.hpp"
#include "matrices.hpp"
#include "numeric/local_system.hpp"

namespace farsolve::numeric {

struct BackwardErrors {
  double normwise = 0;
  double componentwise = 0;
};

struct LapackAnswer {
  lapack_int info;
  Matrix<double> x;
  double rcond = 0, ferr = 0, berr = 0;
};

// A system in memory, and judgements of answers to it that owe nothing to the code under test.
struct Problem {
  Problem(std::string_view family, Index size, examples::Seed seed = 1) : n(size), stored(n, n), b(n, 1) {
    examples::make_example(family, n, seed)
        .value()
        ->fill(0, std::span(stored.data, n * n), std::span(b.data, n));
  }

  double& a(Index i, Index j) const { return stored(j, i); }
  RowBlock<double> rows() const { return {stored.data, n, n}; }

  template <Scalar T = double>
  RemoteSystem<double> factored(Index d = 16) const {
    return local_system<T>(rows(), d, Dealing::cyclic(n, 4, 8, 4));
  }

  // b ← A·x
  void aim_at(View<const double> x) { b = product<double>(adjoint<double>(stored), x); }

  // By their definitions, in extended precision. The worst over the columns.
  BackwardErrors errors_of(View<const double> x) const {
    BackwardErrors errors;
    for (Index k = 0; k < x.cols; ++k) {
      Wide norm_r = 0, norm_a = 0;
      for (Index i = 0; i < n; ++i) {
        Wide residual = b(i, k), size = std::abs(residual), row_sum = 0;
        for (Index j = 0; j < n; ++j) {
          residual -= Wide(a(i, j)) * x(j, k);
          size += std::abs(Wide(a(i, j)) * x(j, k));
          row_sum += std::abs(a(i, j));
        }
        if (residual != 0)
          errors.componentwise = worst(errors.componentwise, double(std::abs(residual) / size));
        norm_r = worst(norm_r, std::abs(residual));
        norm_a = std::max(norm_a, row_sum);
      }
      const Wide scale = norm_a * max_abs(x.col_range(k, k + 1)) + max_abs<double>(b.col_range(k, k + 1));
      if (norm_r != 0) errors.normwise = worst(errors.normwise, double(norm_r / scale));
    }
    return errors;
  }

  LapackAnswer by_dgesvx() const {
    const Matrix<double> matrix = adjoint<double>(stored), rhs = Matrix<double>::copy_of(b), factors(n, n);
    std::vector<double> r(n), c(n), work(4 * n);
    std::vector<lapack_int> pivots(n), iwork(n);
    char equilibrated = 0;
    LapackAnswer answer{.x = Matrix<double>(n, 1)};
    answer.info =
        LAPACKE_dgesvx_work(LAPACK_COL_MAJOR, 'E', 'N', n, 1, matrix.data, n, factors.data, n, pivots.data(),
                            &equilibrated, r.data(), c.data(), rhs.data, n, answer.x.data, n, &answer.rcond,
                            &answer.ferr, &answer.berr, work.data(), iwork.data());
    return answer;
  }

  // Reorders the unknowns, as the ladder's last rungs do.
  void shuffle_columns() const {
    for (Index i = 0; i < n; ++i) std::shuffle(&a(i, 0), &a(i, 0) + n, std::mt19937(1));
  }

  Index n;
  Matrix<double> stored;  // column i is row i of A
  Matrix<double> b;
};

}  // namespace farsolve::numeric
