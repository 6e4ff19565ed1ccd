#pragma once

#include <lapacke.h>

#include "examples/complex_formula.hpp"
#include "examples/example.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {

struct BackwardErrors {
  double normwise = 0;
  double componentwise = 0;
  double relative_residual = 0;    // with each row divided by its largest entry
  double relative_residual_2 = 0;  // the same in the 2-norm
  double guarded = 0;  // componentwise, without the rows that are rounding noise beside the scaled x
};

struct LapackAnswer {
  lapack_int info;
  Matrix<double> x;
  double rcond = 0, ferr = 0, berr = 0;
};

inline Wide magnitude(Wide x) { return std::abs(x); }
inline Wide magnitude(const std::complex<Wide>& z) { return std::sqrt(std::norm(z)); }

// A system in memory, and judgements of answers to it that owe nothing to the code under test.
template <Entry E>
struct ProblemOf {
  ProblemOf(std::string_view family, Index size, examples::Seed seed = 1) : ProblemOf(size) {
    examples::make_example(family, n, seed)
        .value()
        ->fill(0, as_reals(std::span(stored.data, n * n)), as_reals(std::span(b.data, n)));
  }
  explicit ProblemOf(Index size) : n(size), stored(n, n), b(n, 1) {}

  E& a(Index i, Index j) const { return stored(j, i); }
  RowBlock<E> rows() const { return {stored.data, n, n}; }

  template <Scalar T = E>
  RemoteSystem<E> factored(Index d = 16) const {
    return local_system<T>(rows(), d, RowDistribution::cyclic(n, 4, 8, 4));
  }

  // b ← A·x
  void aim_at(View<const E> x) { b = product<E>(transposed<E>(stored), x); }

  // A random x, in which each unknown has the size that its column gives it.
  Matrix<E> natural_x(Index columns, std::uint64_t seed) const {
    const Matrix<E> x = gaussian<E>(n, columns, seed);
    for (Index j = 0; const int exponent : scaling_of(rows()).col_exponents) {
      for (Index k = 0; k < columns; ++k) x(j, k) *= power_of_two(exponent);
      ++j;
    }
    return x;
  }

  // By their definitions, in extended precision. The worst over the columns.
  BackwardErrors errors_of(View<const E> x) const {
    BackwardErrors errors;
    for (Index k = 0; k < x.cols; ++k) {
      Wide norm_r = 0, norm_a = 0, norm_x = 0, norm_b = 0, scaled_r = 0, scaled_b = 0, norm_y = 0;
      Wide r_squares = 0, b_squares = 0;
      std::vector<std::pair<Wide, Wide>> rows;  // the residual and the terms, scaled
      for (Index i = 0; i < n; ++i) {
        auto residual = widened(b(i, k));
        Wide size = magnitude(residual), row_sum = 0, row_max = 0, largest_term = 0;
        norm_b = worst(norm_b, size), norm_x = worst(norm_x, magnitude(widened(x(i, k))));
        for (Index j = 0; j < n; ++j) {
          const auto entry = widened(a(i, j)), term = entry * widened(x(j, k));
          residual -= term, size += magnitude(term), row_sum += magnitude(entry);
          row_max = std::max(row_max, magnitude(entry)),
          largest_term = std::max(largest_term, magnitude(term));
        }
        rows.emplace_back(magnitude(residual) / row_max, size / row_max);
        r_squares += std::norm(residual / row_max), b_squares += std::norm(widened(b(i, k)) / row_max);
        norm_y = worst(norm_y, largest_term / row_max);
        scaled_r = worst(scaled_r, magnitude(residual) / row_max);
        scaled_b = worst(scaled_b, magnitude(widened(b(i, k))) / row_max);
        if (size != 0) errors.componentwise = worst(errors.componentwise, double(magnitude(residual) / size));
        norm_r = worst(norm_r, magnitude(residual)), norm_a = worst(norm_a, row_sum);
      }
      if (norm_r == 0) continue;
      errors.normwise = worst(errors.normwise, double(norm_r / (norm_a * norm_x + norm_b)));
      errors.relative_residual = worst(errors.relative_residual, double(scaled_r / scaled_b));
      errors.relative_residual_2 =
          worst(errors.relative_residual_2, double(std::sqrt(r_squares / b_squares)));
      // The gate's scales are powers of two, which may put its limits up to four times higher.
      const Wide noise = 4 * kEpsilon * norm_y;
      for (const auto& [error, terms] : rows) {
        if (!(error <= noise && terms <= 1000 * n * noise))
          errors.guarded = worst(errors.guarded, double(error / terms));
      }
    }
    return errors;
  }

  LapackAnswer by_dgesvx() const requires std::same_as<E, double> {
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

  // Whether dgesvx or zgesvx solves it with INFO = 0, and bounds its error by a tenth.
  bool is_trusted_by_lapack() const {
    if constexpr (std::same_as<E, double>) {
      const LapackAnswer answer = by_dgesvx();
      return answer.info == 0 && answer.ferr < 0.1 && max_abs<E>(answer.x) < kInfinity;
    } else {
      // OpenBLAS's zgemv reads one column past the end of a matrix.
      const Matrix<E> matrix(n, n + 1), factors(n, n + 1), rhs = Matrix<E>::copy_of(b), x(n, 2);
      transpose<E>(stored, matrix);
      const auto raw = [](View<E> view) { return reinterpret_cast<lapack_complex_double*>(view.data); };
      std::vector<double> r(n), c(n);
      std::vector<lapack_int> pivots(n);
      char equilibrated = 0;
      double rcond = 0, ferr = 0, berr = 0, growth = 0;
      return LAPACKE_zgesvx(LAPACK_COL_MAJOR, 'E', 'N', n, 1, raw(matrix), n, raw(factors), n, pivots.data(),
                            &equilibrated, r.data(), c.data(), raw(rhs), n, raw(x), n, &rcond, &ferr, &berr,
                            &growth) == 0 &&
             ferr < 0.1 && max_abs<E>(x.col_range(0, 1)) < kInfinity;
    }
  }

  // Reorders the unknowns, as the ladder's last rungs do.
  void shuffle_columns() const {
    for (Index i = 0; i < n; ++i) std::shuffle(&a(i, 0), &a(i, 0) + n, std::mt19937(1));
  }

  Index n;
  Matrix<E> stored;  // column i is row i of A
  Matrix<E> b;
};

using Problem = ProblemOf<double>;
using ComplexProblem = ProblemOf<Complex>;

// A phase for each equation and each unknown leaves it as hard as it was.
inline ComplexProblem with_phases(const Problem& real) {
  const Index n = real.n;
  const ComplexProblem problem(n);
  const examples::Noise phases(1);
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j)
      problem.a(i, j) = real.a(i, j) * examples::phasor(phases.uniform(i) + phases.uniform(n + j));
    problem.b(i, 0) = real.b(i, 0) * examples::phasor(phases.uniform(i));
  }
  return problem;
}

// Low precision, and then FP64.
template <Entry E>
Answer<E> solve_dense(const ProblemOf<E>& problem) {
  const Answer<E> low = find_answer(problem.template factored<LowPrecision<E>>(), problem.b);
  return low.verdict == Verdict::solved ? low : find_answer(problem.factored(), problem.b);
}

}  // namespace farsolve::numeric
