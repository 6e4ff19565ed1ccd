#include "numeric/refinement/transposed_system.hpp"

#include <gtest/gtest.h>

#include "numeric/refinement/adjoint_products.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

// As two workers do it: each sums its own rows, in two strips, and one adds the other's sums.
template <Entry E>
Products<E> multiply_adjoint(const Scaling& scaling, RowBlock<E> a, In<E> y) {
  AdjointProducts<E> upper(scaling, y), lower(scaling, y);
  const Index middle = a.n / 3;
  using Strip = typename AdjointProducts<E>::Strip;
  for (const Strip strip : {Strip{0, middle}, Strip{middle, a.n}}) {
    upper.add_rows(strip, 0, {a.data, middle, a.n});
    lower.add_rows(strip, middle, {a.row(middle).data(), a.n - middle, a.n});
  }
  upper.add_sums({0, a.n}, lower.sums());
  return upper.sums();
}

template <Scalar T>
RemoteSystem<EntryOf<T>> transpose_of(const ProblemOf<EntryOf<T>>& problem,
                                      Transposition how = Transposition::plain) {
  using E = EntryOf<T>;
  const RemoteSystem<E> system = problem.template factored<T>();
  return transposed_system<E>(system, how, [scaling = system.scaling, a = problem.rows()](View<const E> y) {
    return multiply_adjoint(scaling, a, y);
  });
}

// A problem that stores the transpose of this one's matrix, so that transposing it gives this one back.
template <Entry E>
ProblemOf<E> stored_transposed(const ProblemOf<E>& problem, Transposition how = Transposition::plain) {
  ProblemOf<E> other(problem.n);
  other.stored = how == Transposition::plain ? transposed<E>(problem.stored) : adjoint<E>(problem.stored);
  return other;
}

template <Entry E>
void expect_solved(const ProblemOf<E>& problem, const Answer<E>& answer) {
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  const BackwardErrors errors = problem.errors_of(answer.x);
  EXPECT_LE(errors.componentwise, 10 * kEpsilon);
  EXPECT_NEAR(answer.backward_error, errors.normwise, 2 * kEpsilon);
}

TEST(TransposedSystem, IsSolvedToFullAccuracyThroughEitherPrecisionOfFactors) {
  for (const char* family : {"random", "dam", "bridge"}) {
    for (const Index n : {1, 2, 70, 300}) {
      SCOPED_TRACE(fmt::format("{} {}", family, n));
      const Problem problem(family, n), stored = stored_transposed(problem);
      expect_solved(problem, find_answer(transpose_of<double>(stored), problem.b));
      expect_solved(problem, find_answer(transpose_of<float>(stored), problem.b));
    }
  }
}

TEST(TransposedSystem, IsConjugatedOnlyOnRequest) {
  ComplexProblem problem("complex-random", 90);
  problem.b = gaussian<Complex>(90, 7, 1);
  for (const Transposition how : {Transposition::plain, Transposition::conjugate}) {
    const ComplexProblem stored = stored_transposed(problem, how);
    expect_solved(problem, find_answer(transpose_of<std::complex<float>>(stored, how), problem.b));
  }
}

TEST(TransposedSystem, HasTheNormsOfTheTransposeAtAnyScale) {
  for (const int exponent : {0, 490, -490}) {
    const Problem problem("random", 40);
    Wide norm_inf = 0;
    for (Index i = 0; i < problem.n; ++i) {
      Wide sum = 0;
      for (Index j = 0; j < problem.n; ++j)
        sum += std::abs(problem.a(i, j) = std::ldexp(problem.a(i, j), exponent * int(i % 2 + j % 2)));
      problem.b(i, 0) = std::ldexp(problem.b(i, 0), exponent * int(i % 2));
      norm_inf = std::max(norm_inf, sum);
    }
    const Problem stored = stored_transposed(problem);
    const RemoteSystem<double> system = transpose_of<double>(stored);
    const Scaling& scaling = system.scaling;
    EXPECT_NEAR(double(scaling.norm_inf * wide_power_of_two(scaling.norm_inf_exponent) / norm_inf), 1, 1e-12);
    const Matrix<double> s = scaled_matrix<double>(scaling, problem.rows());
    EXPECT_NEAR(scaling.norm1, LAPACKE_dlange(LAPACK_COL_MAJOR, '1', 40, 40, s.data, 40), 1e-10);
    expect_solved(problem, find_answer(system, problem.b));
  }
}

TEST(TransposedSystem, IsRefusedIfTheMatrixIsSingular) {
  const Problem problem("random", 60);
  for (Index j = 0; j < problem.n; ++j) problem.a(7, j) = problem.a(3, j) / 3 + problem.a(5, j) / 7;
  EXPECT_EQ(find_answer(transpose_of<double>(problem), problem.b).verdict, Verdict::singular);
}

TEST(TransposedSystem, IsRefusedIfTheFactorsAreOfAnotherMatrix) {
  const Problem problem("random", 60), other("random", 60, 2);
  RemoteSystem<double> system = transpose_of<double>(problem);
  system.solve = transpose_of<double>(other).solve;
  EXPECT_EQ(find_answer(system, problem.b).verdict, Verdict::inaccurate);
}

TEST(AdjointProducts, DoNotGatherRoundingErrorsFromRowToRow) {
  const Index n = 2000;
  const Matrix<double> row(n, 1), y(n, 1);
  std::fill_n(row.data, n, 1.1), std::fill_n(y.data, n, 1.0);
  const Scaling scaling{std::vector<int>(n), std::vector<int>(n)};
  AdjointProducts<double> products(scaling, y);
  for (Index i = 0; i < n; ++i) products.add_rows({0, 1}, i, {row.data, 1, n});
  EXPECT_NEAR(products.sums().signed_sum(0, 0), 1.1 * n, n * kEpsilon);
}

}  // namespace
}  // namespace farsolve::numeric
