#include "numeric/refinement/transposed_system.hpp"

#include <gtest/gtest.h>

#include "numeric/system/adjoint_products.hpp"
#include "numeric/transposed_scaling.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

// As two workers do it: each sums its own rows, in two strips, and one adds the other's sums.
template <Entry E>
Products<E> multiply_adjoint(const Scaling& scaling, RowBlock<E> a, In<E> y, Summation summation) {
  AdjointProducts<E> upper(scaling, y, summation), lower(scaling, y, summation);
  const Index middle = a.n / 3;
  using Strip = typename AdjointProducts<E>::Strip;
  for (const Strip strip : {Strip{0, middle}, Strip{middle, a.n}}) {
    upper.add_rows(strip, 0, {a.data, middle, a.n});
    lower.add_rows(strip, middle, {a.row(middle).data(), a.n - middle, a.n});
  }
  return sum_of<E>(std::array{upper.sums(), lower.sums()});
}

template <Entry E>
RemoteSystem<E> transpose_through(const RemoteSystem<E>& factors, RowBlock<E> a, Transposition how) {
  const auto scaling = TransposedScaling::of(a);
  return transposed_system<E>(factors, scaling.of_transpose, how, [=](View<const E> y, Summation summation) {
    return multiply_adjoint(scaling.of_stored, a, y, summation);
  });
}

// Through factors in A's scales.
template <Scalar T>
RemoteSystem<EntryOf<T>> transpose_of(const ProblemOf<EntryOf<T>>& problem,
                                      Transposition how = Transposition::plain) {
  return transpose_through(problem.template factored<T>(), problem.rows(), how);
}

// Through FP64 factors in the transpose's scales.
template <Entry E>
RemoteSystem<E> rescaled_transpose_of(const ProblemOf<E>& problem, Transposition how = Transposition::plain) {
  const RowBlock<E> a = problem.rows();
  const Scaling scaling = TransposedScaling::of(a).of_stored;
  const auto lu = std::make_shared<ReferenceLu<E>>(scaled_matrix<E>(scaling, a), 16,
                                                   RowDistribution::cyclic(a.n, 4, 8, 4));
  const auto solve = [lu](Op op, View<const E> b) {
    const auto x = Matrix<E>::copy_of(b);
    lu->solve(op, x);
    return x;
  };
  return transpose_through(local_system<E>(a, scaling, kEpsilon / 2, solve), a, how);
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

// Dominant on its diagonal before each equation and each unknown gets a unit of its own, within 10^±decades.
template <Entry E>
ProblemOf<E> in_mixed_units(int shape, double decades, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const Index n = 2 + Index(random() % 40);
  const auto unit = [&] { return std::pow(10.0, decades * (double(random() % 2001) / 1000 - 1)); };
  ProblemOf<E> problem(n);
  problem.b = gaussian<E>(n, 3, seed);
  const Matrix<E> noise = gaussian<E>(n, n, seed + 1);
  std::vector<double> columns(n, 1);
  if (seed % 2 == 0) std::ranges::generate(columns, unit);
  for (Index i = 0; i < n; ++i) {
    const double row = unit();
    for (Index j = 0; j < n; ++j) {
      const double distance = double(std::abs(i - j));
      const double weight =
          std::array{1.0 / double(n), distance < 2 ? 0.2 : 0, std::exp(-3 * distance * distance)}[shape];
      problem.a(i, j) = (i == j ? E(2) : weight * noise(i, j)) * row * columns[j];
    }
    problem.b(i, 0) *= row;
    problem.b(i, 1) = i == n / 2 ? row : 0;
  }
  return problem;
}

template <Entry E>
void expect_true_report(const ProblemOf<E>& problem, const Answer<E>& answer) {
  const BackwardErrors errors = problem.errors_of(answer.x);
  const double bound = 100 * double(problem.n) * kEpsilon;
  EXPECT_LE(std::max(errors.normwise, errors.guarded), bound);
  EXPECT_LE(std::max(errors.relative_residual, errors.relative_residual_2), 0.01);
  EXPECT_NEAR(answer.backward_error, errors.normwise, 4 * kEpsilon);
  EXPECT_GE(answer.componentwise_error, errors.guarded - 4 * kEpsilon);
  EXPECT_LE(answer.componentwise_error, errors.componentwise + 4 * kEpsilon);
}

// Factors in A's scales may fall short. Those in the transpose's may not.
template <Entry E>
void expect_the_same_as_stored(const ProblemOf<E>& problem, Transposition how) {
  const ProblemOf<E> stored = stored_transposed(problem, how);
  const Scaling own = scaling_of(problem.rows()), found = TransposedScaling::of(stored.rows()).of_transpose;
  EXPECT_EQ(found.row_exponents, own.row_exponents);
  EXPECT_EQ(found.col_exponents, own.col_exponents);
  EXPECT_NEAR(found.norm1 / own.norm1, 1, 1e-12);
  const Answer<E> direct = solve_dense(problem);
  bool solved = false;
  std::string reason;
  for (const RemoteSystem<E>& system : {transpose_of<LowPrecision<E>>(stored, how),
                                        transpose_of<E>(stored, how), rescaled_transpose_of(stored, how)}) {
    const Answer<E> answer = find_answer(system, problem.b);
    reason = answer.reason;
    if (!(solved = answer.verdict == Verdict::solved)) continue;
    expect_true_report(problem, answer);
    if (direct.verdict != Verdict::solved) continue;
    EXPECT_NEAR(std::log10(answer.condition_estimate / direct.condition_estimate), 0, 1)
        << system.factor_roundoff << " " << direct.condition_estimate;
  }
  EXPECT_TRUE(solved || direct.verdict != Verdict::solved || direct.condition_estimate > 1e12)
      << direct.condition_estimate << ": " << reason;
}

TEST(TransposedSystem, IsJudgedLikeTheSameMatrixStoredAsItStandsInAnyUnits) {
  for (const int shape : {0, 1, 2}) {
    for (const double decades : {3.0, 10.0, 20.0, 70.0}) {
      for (std::uint64_t seed = 0; seed < 24; ++seed) {
        SCOPED_TRACE(fmt::format("shape {}, 1e±{}, seed {}", shape, decades, seed));
        expect_the_same_as_stored(in_mixed_units<double>(shape, decades, seed), Transposition::plain);
        expect_the_same_as_stored(in_mixed_units<Complex>(shape, decades, seed),
                                  seed % 4 < 2 ? Transposition::plain : Transposition::conjugate);
      }
    }
  }
}

// A softly held chain with one load. Each link feels all the later ones, whose motion fades fast.
TEST(TransposedSystem, KeepsTheTailOfASolutionThatFades) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const Problem problem(70);
    const Matrix<double> noise = gaussian(problem.n, problem.n, seed);
    for (Index i = 0; i < problem.n; ++i) {
      double links = 0;
      for (Index j = 0; j < problem.n; ++j) {
        const double far = j < i ? std::abs(noise(i, j)) / double(problem.n) : 0;
        links -= problem.a(j, i) = -far - (std::abs(i - j) == 1 ? 0.1 : 0);
      }
      problem.a(i, i) = links + 1e-4;
      problem.b(i, 0) = i == Index(seed % 10);
    }
    const Problem stored = stored_transposed(problem);
    const Answer<double> answer = find_answer(rescaled_transpose_of(stored), problem.b);
    EXPECT_EQ(answer.verdict, Verdict::solved) << seed << ": " << answer.reason;
    if (answer.verdict == Verdict::solved) expect_true_report(problem, answer);
  }
}

TEST(TransposedSystem, MayHoldTheLargestAndTheSmallestNumber) {
  const Problem problem(2);
  problem.a(0, 0) = problem.a(0, 1) = 1.7e308, problem.a(1, 0) = 5e-324, problem.a(1, 1) = -5e-324;
  problem.b(0, 0) = 1, problem.b(1, 0) = 0;
  const Problem stored = stored_transposed(problem);
  expect_solved(problem, find_answer(rescaled_transpose_of(stored), problem.b));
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

// Integers of 40 bits have sums of about 85.
TEST(DoubledProducts, AreExactForNumbersOfFewerDigits) {
  constexpr Index n = 300;
  std::mt19937_64 random(1);
  const Matrix<Complex> columns(n, n), x(n, 2);
  for (const auto& array : {columns, x}) {
    for (double& number : array.buffer().as<double>()) number = double(std::int64_t(random()) >> 24);
  }
  const Matrix<Complex> rows = transposed<Complex>(columns), of_adjoint = adjoint<Complex>(rows);
  const Scaling scaling{std::vector<int>(n), std::vector<int>(n)};
  for (const Products<Complex>& sums :
       {local_system<Complex>({rows.data, n, n}, scaling, 0, {}).multiply(x, Summation::doubled),
        multiply_adjoint<Complex>(scaling, {of_adjoint.data, n, n}, x, Summation::doubled)}) {
    for (Index i = 0; i < n; ++i) {
      __int128_t real = __int128_t(sums.signed_sum(i, 1).real()) + __int128_t(sums.remainder(i, 1).real());
      __int128_t imaginary =
          __int128_t(sums.signed_sum(i, 1).imag()) + __int128_t(sums.remainder(i, 1).imag());
      for (Index j = 0; j < n; ++j) {
        const __int128_t p = columns(i, j).real(), q = columns(i, j).imag(), u = x(j, 1).real(),
                         v = x(j, 1).imag();
        real -= p * u - q * v, imaginary -= p * v + q * u;
      }
      ASSERT_TRUE(real == 0 && imaginary == 0) << i;
    }
  }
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
