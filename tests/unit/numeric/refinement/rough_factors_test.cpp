#include <gmock/gmock.h>

#include "tests/unit/numeric/refinement/rough_system.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

namespace farsolve::numeric {
namespace {

using examples::Nature;
using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

template <Entry E>
Answer<E> solve_roughly(const ProblemOf<E>& problem, double tolerance = 1e-3) {
  return find_answer(roughly_factored(problem, tolerance), problem.b);
}

template <Entry E>
void expect_as_good_as_dense(const ProblemOf<E>& problem, Index most_passes) {
  const Answer<E> rough = solve_roughly(problem), dense = find_answer(problem.factored(64), problem.b);
  ASSERT_EQ(rough.verdict, Verdict::solved) << rough.reason;
  EXPECT_LE(problem.errors_of(rough.x).componentwise, 10 * kEpsilon);
  EXPECT_NEAR(std::log2(rough.condition_estimate / dense.condition_estimate), 0, 1);
  EXPECT_NEAR(std::log2(rough.forward_error_estimate / dense.forward_error_estimate), 0, 2);
  EXPECT_GT(rough.passes, dense.passes);
  EXPECT_LE(rough.passes, most_passes);
}

TEST(RoughFactors, GiveTheAnswerAndTheConditionThatDenseOnesDo) {
  expect_as_good_as_dense(Problem("dam", 800), 7);
  expect_as_good_as_dense(Problem("bridge", 800), 8);
  expect_as_good_as_dense(ComplexProblem("helmholtz", 600), 6);
  expect_as_good_as_dense(Problem("penalty-supports", 600), 9);
}

TEST(RoughFactors, SatisfyEquationsThatHoldAnUnknownAtExactlyZero) {
  const Problem problem("dam", 600);
  for (Index i = 0; i < problem.n; i += 7) {
    std::fill_n(&problem.a(i, 0), problem.n, 0);
    problem.a(i, i) = 1, problem.b(i, 0) = 0;
  }
  expect_as_good_as_dense(problem, 9);
}

// Compression drops all but the diagonal of a penalty's row. Then a few load cases in a hundred stall.
TEST(RoughFactors, SolveEveryLoadCaseOfASmallModelThatPenaltiesHold) {
  const Problem problem("penalty-supports", 6, 7);
  RemoteSystem<double> system = roughly_factored(problem);
  const Matrix<double> s = scaled_matrix<double>(system.scaling, problem.rows());
  for (double& entry : std::span(s.data, s.rows * s.cols)) entry = std::abs(entry) < 3e-4 ? 0 : entry;
  system.solve = [lu = SquareLu<float>(converted<float, double>(s))](Op op, View<const double> b) {
    const Matrix<float> x = converted<float, double>(b);
    lu.solve(op, x);
    return converted<double, float>(x);
  };
  const Answer<double> first = find_answer(system, problem.b);
  ASSERT_EQ(first.verdict, Verdict::solved) << first.reason;
  system.certificate = first.certificate();

  std::mt19937_64 random(1);
  std::vector<std::string> refusals;
  for (int load_case = 0; load_case < 2000; ++load_case) {
    const Matrix<double> b = Matrix<double>::copy_of(problem.b);
    for (Index i = 0; i < problem.n; ++i) b(i, 0) *= 0.5 + double(random() >> 11) * 0x1p-54;
    const Answer<double> answer = find_answer(system, b);
    if (answer.verdict != Verdict::solved) refusals.push_back(answer.reason);
  }
  EXPECT_EQ(std::ssize(refusals), 0) << refusals.front();
}

TEST(RoughFactors, RefineAllRightHandSidesInTheSamePassesWithOneSolveEachAndTwoMore) {
  Problem problem("dam", 600);
  problem.aim_at(problem.natural_x(20, 1));
  RemoteSystem<double> system = roughly_factored(problem);
  Index products = 0, solves = 0;
  system.multiply = [&, multiply = system.multiply](View<const double> x, Summation summation) {
    return ++products, multiply(x, summation);
  };
  system.solve = [&, solve = system.solve](Op op, View<const double> b) { return ++solves, solve(op, b); };
  const Answer<double> answer = find_answer(system, problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
  EXPECT_EQ(answer.passes, products);
  EXPECT_LE(products, 9);
  EXPECT_EQ(solves, products + 2);
}

TEST(RoughFactors, GoOnFromEarlierIteratesAndTrustNoneOfThem) {
  Problem problem("dam", 600);
  problem.aim_at(problem.natural_x(2, 1));
  RemoteSystem<double> system = roughly_factored(problem);
  std::vector<Matrix<double>> iterates;
  system.before_pass = [&](const auto& latest) { iterates.push_back(latest()); };
  const Answer<double> cold = find_answer(system, problem.b);
  ASSERT_EQ(std::ssize(iterates), cold.passes);
  system.before_pass = {};
  const auto passes_from = [&](const Matrix<double>& start) {
    system.start = start;
    const Answer<double> answer = find_answer(system, problem.b);
    EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
    return answer.passes;
  };
  EXPECT_LT(passes_from(iterates.back()), cold.passes);  // the probe needs its own
  system.certificate = cold.certificate();
  EXPECT_EQ(passes_from(iterates.back()), 1);
  EXPECT_LE(passes_from(iterates[2]), cold.passes - 1);
  const Matrix<double> nonsense = gaussian(600, 2, 7);
  nonsense(5, 1) = std::nan("");
  EXPECT_GE(passes_from(nonsense), cold.passes - 1);
}

TEST(RoughFactors, DoNotLendTheirOwnConditionToTheMatrix) {
  const Problem problem("thin-walled", 600);
  const RemoteSystem<double> system = roughly_factored(problem);
  RemoteSystem<double> halved = system;
  halved.solve = [&](Op op, View<const double> b) {
    const Matrix<double> x = system.solve(op, b);
    for (double& entry : std::span(x.data, x.rows * x.cols)) entry /= 2;
    return x;
  };
  const Answer<double> answer = find_answer(halved, problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_NEAR(answer.condition_estimate / find_answer(system, problem.b).condition_estimate, 1, 0.01);
}

TEST(RoughFactors, SolveALaterLoadCaseOnTheirCertificate) {
  Problem problem("dam", 600);
  RemoteSystem<double> system = roughly_factored(problem);
  const Answer<double> earlier = find_answer(system, problem.b);
  system.certificate = earlier.certificate();
  problem.b = gaussian(600, 2, 1);
  const Answer<double> answer = find_answer(system, problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
}

template <Entry E>
void expect_proven_singular(const ProblemOf<E>& problem, Index first_floating = 0) {
  const Answer<E> answer = solve_roughly(problem);
  EXPECT_EQ(answer.verdict, Verdict::singular) << answer.reason;
  EXPECT_THAT(unknowns_named_in(answer.reason), AllOf(Not(IsEmpty()), Each(Ge(first_floating))));
  EXPECT_LE(answer.passes, 11);
}

TEST(RoughFactors, ProveAFloatingBodySingularInAboutThePassesOfASolve) {
  for (const auto& [family, noise] : {std::pair("unsupported-balanced", 0.0),
                                      {"unsupported-unbalanced", 0.0},
                                      {"unsupported-unbalanced", 4e-15}}) {
    SCOPED_TRACE(fmt::format("{} {}", family, noise));
    Problem problem = with_noise(Problem(family, 600), noise);
    expect_proven_singular(problem);
    expect_proven_singular(with_phases(problem));
    expect_proven_singular(side_by_side(Problem("dam", 250), problem), 250);
    problem.aim_at(gaussian(600, 1, 1));  // for which the backward error converges
    expect_proven_singular(problem);
  }
}

TEST(RoughFactors, SolveNoFloatingBodyWhoseNoiseIsTooLargeForThatProof) {
  Problem problem = with_noise(Problem("unsupported-unbalanced", 600), 4e-14);
  const auto expect_doubted = [](const auto& model) {
    const auto answer = solve_roughly(model);
    EXPECT_THAT(answer.verdict, testing::AnyOf(Verdict::singular, Verdict::ill_conditioned));
    EXPECT_THAT(answer.reason, HasSubstr("free to move"));
    EXPECT_LE(answer.passes, 11);
  };
  expect_doubted(problem);
  expect_doubted(with_phases(problem));
  expect_doubted(side_by_side(Problem("dam", 250), problem));
  problem.aim_at(gaussian(600, 1, 1));
  expect_doubted(problem);
}

TEST(RoughFactors, OnlySuspectABarelySupportedBody) {
  for (const double deviation : {1e-10, 1e-9}) {
    Problem problem = with_noise(Problem("unsupported-balanced", 600), deviation);
    problem.aim_at(gaussian(600, 1, 1));
    const Answer<double> answer = solve_roughly(problem);
    EXPECT_EQ(answer.verdict, Verdict::ill_conditioned);
    EXPECT_THAT(answer.reason, HasSubstr("may be free to move"));
    EXPECT_THAT(unknowns_named_in(answer.reason), Not(IsEmpty()));
  }
}

TEST(RoughFactors, GiveUpOnACondition1e12WithinAFewPassesAndAskForDenseOnes) {
  const Answer<double> answer = solve_roughly(Problem("condition-1e12", 600));
  EXPECT_THAT(answer.verdict, testing::AnyOf(Verdict::ill_conditioned, Verdict::inaccurate));
  EXPECT_LE(answer.passes, 6);
}

TEST(RoughFactors, AskForATighterToleranceWhereThatHelps) {
  const Problem problem("thin-walled", 900);
  EXPECT_EQ(solve_roughly(problem, 3e-2).verdict, Verdict::too_rough);
  EXPECT_EQ(solve_roughly(problem, 3e-3).verdict, Verdict::solved);
}

template <Entry E>
void expect_no_false_verdict(const examples::Family& family) {
  for (const Index n : {1, 2, 7, 40, 200}) {
    SCOPED_TRACE(fmt::format("{}, n = {}", family.name, n));
    const ProblemOf<E> problem(family.name, n);
    const Answer<E> answer = solve_roughly(problem);
    if (answer.verdict == Verdict::singular) {
      EXPECT_NE(family.nature, Nature::regular) << answer.reason;
    }
    if (answer.verdict != Verdict::solved) continue;
    EXPECT_NE(family.nature, Nature::singular);
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
  }
}

TEST(RoughFactors, NeitherSolveASingularFamilyNorCallARegularOneSingular) {
  for (const examples::Family& family : examples::catalogue()) expect_no_false_verdict<double>(family);
  for (const examples::Family& family : examples::catalogue(pb::COMPLEX128))
    expect_no_false_verdict<Complex>(family);
}

TEST(RoughFactors, ThatGiveNoNumbersAreGivenUpAtOnce) {
  const Problem problem("dam", 100);
  RemoteSystem<double> system = roughly_factored(problem);
  system.solve = [](Op, View<const double> b) {
    const Matrix<double> x(b.rows, b.cols);
    std::fill_n(x.data, x.rows * x.cols, NAN);
    return x;
  };
  const Answer<double> answer = find_answer(system, problem.b);
  EXPECT_EQ(answer.verdict, Verdict::inaccurate);
  EXPECT_EQ(answer.passes, 1);
}

}  // namespace
}  // namespace farsolve::numeric
