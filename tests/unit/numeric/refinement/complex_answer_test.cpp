#include <gmock/gmock.h>

#include "examples/complex_formula.hpp"
#include "numeric/gate/gate.hpp"
#include "numeric/refinement/condition.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

using examples::Nature;
using Complex64 = std::complex<float>;

void expect_solved(const ComplexProblem& problem, const Answer<Complex>& answer) {
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  const BackwardErrors errors = problem.errors_of(answer.x);
  EXPECT_LE(errors.normwise, 10 * kEpsilon);
  EXPECT_LE(errors.relative_residual, 0.01);
  EXPECT_NEAR(answer.backward_error, errors.normwise, 3 * kEpsilon);
  EXPECT_NEAR(answer.componentwise_error, errors.componentwise, 3 * kEpsilon);
}

TEST(ComplexAnswer, EveryFamilyIsSolvedOrRefusedIfSingular) {
  for (const examples::Family& family : examples::catalogue(pb::COMPLEX128)) {
    for (const Index n : {1, 2, 7, 100, 333}) {
      SCOPED_TRACE(fmt::format("{}, n = {}", family.name, n));
      const ComplexProblem problem(family.name, n);
      const Answer<Complex> answer = solve_dense(problem);
      if (family.nature == Nature::regular || answer.verdict == Verdict::solved)
        expect_solved(problem, answer);
      if (family.nature == Nature::singular) {
        EXPECT_THAT(answer.reason, testing::HasSubstr("singular"));
        EXPECT_EQ(answer.x.data, nullptr);
      }
    }
  }
}

// The loaded row is scaled to nearly 2·√2, and the others to 1.
TEST(ComplexAnswer, NoScaleHidesAResidualOfOverOnePercent) {
  Index solved = 0, refused = 0;
  for (std::uint64_t seed = 0; seed < 20000; ++seed) {
    const Index n = 3 + Index(seed % 4);
    const ComplexProblem problem(n);
    const Matrix<Complex> noise = gaussian<Complex>(n, n, seed);
    for (Index i = 0; i < n; ++i) {
      for (Index j = 0; j < n; ++j)
        problem.a(i, j) = 0.9 * noise(i, j) / std::max(1.0, std::abs(noise(i, j)));
      problem.a(i, i) = i == 0 ? Complex(1.99, 1.99) : 1.001;
      problem.b(i, 0) = i == 0 ? 1.7 : 0;
    }
    // Nearly singular, through one entry: changing it by −1 / (A⁻¹)₁₀ would make it so.
    const Complex inverse = find_answer(problem.factored(), problem.b).x(1, 0) / 1.7;
    problem.a(0, 1) -= (1 + std::ldexp(1.0, -42 - int(seed / 4 % 4))) / inverse;
    const Answer<Complex> answer = find_answer(problem.factored(), problem.b);
    ++(answer.verdict == Verdict::solved ? solved : refused);
    if (answer.verdict != Verdict::solved) continue;
    const BackwardErrors errors = problem.errors_of(answer.x);
    EXPECT_LE(std::max(errors.relative_residual, errors.relative_residual_2), 0.01) << seed;
  }
  EXPECT_GT(std::min(solved, refused), 1000);
}

TEST(ComplexAnswer, EntriesAtTheEdgesOfTheRangeAreSolvedForWithFewRightHandSidesOrMany) {
  for (const char* family : {"huge", "near-overflow", "tiny", "subnormal", "scaled-both", "extreme-rows",
                             "wide-entries", "graded", "lower-triangular", "dam"}) {
    SCOPED_TRACE(family);
    ComplexProblem problem = with_phases(Problem(family, 90));
    expect_solved(problem, solve_dense(problem));
    const Matrix<Complex> one = std::exchange(problem.b, Matrix<Complex>(problem.n, 2 * kFewColumns));
    for (Index k = 0; k < problem.b.cols; ++k) {
      for (Index i = 0; i < problem.n; ++i)
        problem.b(i, k) = one(i, 0) * examples::phasor(k / 7.0) / (k + 1.0);
    }
    expect_solved(problem, solve_dense(problem));
  }
}

TEST(ComplexAnswer, AnEntryMayBeFiniteWhileItsModulusIsNot) {
  const ComplexProblem problem("complex-random", 20);
  for (double& part : problem.stored.buffer().as<double>()) part *= 0x1p1023;
  problem.a(3, 4) = {1.7e308, -1.7e308};
  problem.b(3, 0) = {1.7e308, 1.7e308};
  expect_solved(problem, solve_dense(problem));
}

TEST(ComplexAnswer, TheGateMeasuresModuli) {
  const ComplexProblem problem("helmholtz", 120);
  const RemoteSystem<Complex> system = problem.factored();
  const Matrix<Complex> x = find_answer(system, problem.b).x;
  const Gate<Complex> gate(system);
  for (const Complex change : {Complex(1e-6, 0), Complex(0, 1e-6), Complex(NAN, 0), Complex(0, NAN)}) {
    const auto wrong = Matrix<Complex>::copy_of(x);
    wrong(17, 0) += change;
    Trial<Complex> trial = gate.scale(std::span(problem.b.data, problem.n));
    for (Index j = 0; j < problem.n; ++j)
      trial.y[j] = wrong(j, 0) * double(std::ldexp(1 / trial.unit, -system.scaling.col_exponents[j]));
    const Errors measured = gate.measure(std::array{&trial}).front().errors;
    EXPECT_FALSE(gate.passes(measured));
    if (std::isnan(std::norm(change))) continue;
    EXPECT_NEAR(measured.normwise / problem.errors_of(wrong).normwise, 1, 1e-5);
    EXPECT_NEAR(measured.componentwise / problem.errors_of(wrong).componentwise, 1, 1e-5);
  }
}

// One column of S⁻¹ is heavy, and its entries point every way. Their signs add it up, and the conjugates of
// their signs would not.
TEST(ComplexAnswer, TheConditionEstimateFindsOneHeavyColumnOfTheInverse) {
  constexpr Index n = 400, kHeavy = 123, kHeight = 360;
  const auto inverse = Matrix<Complex>::zeros(n, n);
  for (Index i = 0; i < kHeight; ++i) inverse(i, kHeavy) = examples::phasor(double(i) / kHeight);
  for (Index i = 0; i < n; ++i) inverse(i, i) += i < kHeight ? 1e-6 : 1;
  RemoteSystem<Complex> system{.scaling = {std::vector<int>(n), std::vector<int>(n)}};
  system.solve = [&](Op op, View<const Complex> b) {
    return product<Complex>(op == Op::plain ? inverse : adjoint<Complex>(inverse), b);
  };
  EXPECT_NEAR(estimate_inverse_norms(system).scaled, kHeight, 0.01);
}

TEST(ComplexAnswer, TheConditionEstimateIsWithinAFactorOfThree) {
  for (const char* family : {"complex-random", "complex-condition-1e6", "helmholtz", "fourier"}) {
    const ComplexProblem problem(family, 200);
    const RemoteSystem<Complex> system = problem.factored();
    const auto identity = Matrix<Complex>::zeros(problem.n, problem.n);
    for (Index i = 0; i < problem.n; ++i) identity(i, i) = 1;
    const Matrix<Complex> inverse = system.solve(Op::plain, identity);
    const double exact = LAPACKE_zlange(LAPACK_COL_MAJOR, '1', problem.n, problem.n,
                                        reinterpret_cast<lapack_complex_double*>(inverse.data), problem.n);
    EXPECT_THAT(estimate_inverse_norms(system).scaled / exact,
                testing::AllOf(testing::Gt(1.0 / 3), testing::Lt(1.001)))
        << family;
  }
}

// The solves turn three equations by different angles. Plain refinement diverges, and GCR with real
// coefficients would need twice the steps.
TEST(ComplexAnswer, RefinementTakesOneStepForEachDirectionInWhichTheFactorsAreOff) {
  const ComplexProblem problem("helmholtz", 100);
  RemoteSystem<Complex> system = problem.factored<Complex64>();
  system.solve = [exact = problem.factored().solve](Op op, View<const Complex> b) {
    const auto turned = Matrix<Complex>::copy_of(b);
    for (Index i = 0; i < 3; ++i) turned(i, 0) *= examples::phasor(0.1 + 0.1 * i);
    return exact(op, turned);
  };
  system.certificate = Certificate{10, 3, {}, fingerprint_of(system.scaling), {17, 7}};
  const Answer<Complex> answer = find_answer(system, problem.b);
  expect_solved(problem, answer);
  EXPECT_LE(answer.refinement_steps, 6);
}

}  // namespace
}  // namespace farsolve::numeric
