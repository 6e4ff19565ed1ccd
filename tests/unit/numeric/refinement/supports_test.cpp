#include "tests/unit/numeric/refinement/supports.hpp"

#include <gmock/gmock.h>

namespace farsolve::numeric {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// As a user would check it: with plain sums in FP64.
template <Entry E>
double plain_relative_residual(const ProblemOf<E>& problem, View<const E> x) {
  return distance<E>(product<E>(transposed<E>(problem.stored), x), problem.b) / max_abs<E>(problem.b);
}

// Returns whether it was solved.
template <Entry E>
bool expect_right_or_refused(const ProblemOf<E>& problem) {
  const Answer<E> answer = find_answer(problem.factored(), problem.b);
  if (answer.verdict == Verdict::solved) {
    EXPECT_LE(problem.errors_of(answer.x).relative_residual, 0.01);
    EXPECT_LE(plain_relative_residual<E>(problem, answer.x), 0.01);
    EXPECT_LT(true_error<E>(problem, answer.x), 0.1);
    EXPECT_THAT(unknowns_named_in(answer.warning), Not(IsEmpty())) << answer.warning;
    return true;
  }
  EXPECT_THAT(answer.verdict, testing::AnyOf(Verdict::singular, Verdict::undetermined));
  EXPECT_THAT(answer.reason, HasSubstr("missing supports"));
  EXPECT_THAT(unknowns_named_in(answer.reason), Not(IsEmpty())) << answer.reason;
  return false;
}

TEST(FloatingBody, WithNoiseInItsEntriesIsRefusedUnlessXFitsTheEquationsAndHasADigit) {
  for (const char* family : {"unsupported-unbalanced", "unsupported-balanced"}) {
    int solved = 0, seed = 0;
    for (double deviation = 1e-14; deviation < 1e-10; deviation *= 2) {
      SCOPED_TRACE(fmt::format("{} {}", family, deviation));
      const Problem problem = with_noise(Problem(family, 300), deviation, ++seed);
      solved += expect_right_or_refused(problem) + expect_right_or_refused(with_phases(problem));
    }
    EXPECT_GT(solved, 4);
    EXPECT_LT(solved, 2 * seed - 4);
  }
}

TEST(FloatingBody, IsNamedAndTheSupportedOneBesideItIsNot) {
  for (const double deviation : {0.0, 5e-14, 1e-10}) {
    const Problem problem =
        side_by_side(Problem("dam", 300), with_noise(Problem("unsupported-unbalanced", 150), deviation));
    const Answer<double> answer = solve_dense(problem);
    const bool solved = answer.verdict == Verdict::solved;
    EXPECT_EQ(solved, deviation == 1e-10);
    const std::string& text = solved ? answer.warning : answer.reason;
    EXPECT_THAT(unknowns_named_in(text), AllOf(Not(IsEmpty()), Each(Ge(300)))) << text;
  }
}

// The factors are those of a matrix whose weakest direction is stiffer by a fifth. That is close enough
// for the probe to settle, and too slight for a backward error to show.
TEST(FloatingBody, IsRefusedIfTheErrorOfXIsMeasuredToLeaveNoDigit) {
  const auto two_close_rows = [](double gap) {
    const Problem problem(2);
    problem.a(0, 0) = problem.a(0, 1) = problem.a(1, 0) = 1, problem.a(1, 1) = 1 + gap * kEpsilon;
    return problem;
  };
  Problem problem = two_close_rows(16);
  const Problem stiffer = two_close_rows(20);
  problem.b(0, 0) = 1, problem.b(1, 0) = 1 + 32 * kEpsilon;  // x = (−1, 2)
  RemoteSystem<double> system = problem.factored();
  system.solve = stiffer.factored().solve;
  const Answer<double> answer = find_answer(system, problem.b);
  EXPECT_EQ(answer.verdict, Verdict::undetermined);
  EXPECT_THAT(answer.reason, HasSubstr("not determined"));

  system.entry_errors = {0, 0};
  const Answer<double> exact = find_answer(system, problem.b);
  ASSERT_EQ(exact.verdict, Verdict::solved) << exact.reason;
  EXPECT_NEAR(exact.x(1, 0), 2, 2 * std::min(1e-6, exact.forward_error_estimate));
}

template <Entry E>
void expect_solved_for_any_rhs(ProblemOf<E> problem) {
  for (int seed = 0; seed < 3; ++seed) {
    if (seed > 0) problem.b = gaussian<E>(problem.n, 1, seed);
    const Answer<E> answer = solve_dense(problem);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).relative_residual, 1e-3);
  }
}

TEST(RegularSystem, WithPenaltyRowsNeedsOnlyLowPrecision) {
  for (Index n = 1; n <= 200; ++n) {
    const Problem problem("penalty-supports", n, n);
    const Answer<double> answer = find_answer(problem.factored<float>(), problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << n << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon) << n;
  }
}

TEST(RegularSystem, WithPenaltyRowsOrACondition1e12IsSolvedAlsoForARandomLoad) {
  for (const Problem& problem :
       {with_penalties(Problem("dam", 300)), with_penalties(Problem("unsupported-unbalanced", 300)),
        Problem("condition-1e12", 2), Problem("condition-1e12", 30), Problem("condition-1e12", 500)}) {
    expect_solved_for_any_rhs(problem);
    expect_solved_for_any_rhs(with_phases(problem));
  }
}

TEST(RegularSystem, KeepsUnknownsThatAreSmallerThanTheErrorOfTheLargest) {
  for (int seed = 0; seed < 40; ++seed) {
    Problem problem("vandermonde", 24 + seed % 4, seed);
    problem.b = gaussian(problem.n, 1, seed);
    const Answer<double> answer = find_answer(problem.factored(), problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << seed << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 100 * kEpsilon) << seed;
  }
}

// A stiff body, a softly held one, and an equation that says that one unknown is zero.
Problem with_soft_body_and_zero(Index n, double softness, std::uint64_t seed) {
  Problem problem(n);
  const Index soft = n / 3;
  const Matrix<double> noise = gaussian(n, n, seed);
  for (Index i = 0; i < n; ++i) {
    double links = 0;
    for (Index j = 0; j < n; ++j) {
      problem.a(i, j) = (noise(i, j) / double(n) + (i == j)) * ((i < soft) != (j < soft) ? softness : 1);
      if (i < soft && j < soft && i != j) links -= problem.a(i, j) = -std::abs(noise(i, j)) / double(soft);
    }
    if (i < soft) problem.a(i, i) = links + softness;
    problem.a(i, n - 1) = noise(i, n - 1);
  }
  problem.b = gaussian(n, 30, seed + 1);
  for (Index j = 0; j < n; ++j) problem.a(n - 1, j) = j == n - 1;
  for (Index k = 0; k < problem.b.cols; ++k) problem.b(n - 1, k) = 0;
  for (Index i = 0; i < n; ++i) std::shuffle(&problem.a(i, 0), &problem.a(i, 0) + n, std::mt19937(seed));
  return problem;
}

TEST(RegularSystem, KeepsSettledUnknownsWhileItRoundsAnotherToZero) {
  for (const double softness : {1e-6, 1e-8, 1e-10, 1e-11}) {
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      const Problem problem = with_soft_body_and_zero(150, softness, seed);
      const Answer<double> answer = find_answer(problem.factored(), problem.b);
      EXPECT_EQ(answer.verdict, Verdict::solved) << softness << ", " << seed << ": " << answer.reason;
      if (answer.verdict != Verdict::solved) continue;
      EXPECT_LE(problem.errors_of(answer.x).guarded, 100 * kEpsilon);
    }
  }
}

// Which systems take a step without gain depends on how the kernels round. A few in a hundred do.
TEST(RegularSystem, WithAZeroIsRefinedBeyondAStepWithoutGain) {
  for (const double softness : {1e-6, 1e-8, 1e-10, 1e-11}) {
    for (std::uint64_t seed = 8; seed < 80; ++seed) {
      const Problem problem = with_soft_body_and_zero(150, softness, seed);
      const Answer<double> answer = find_answer(problem.factored(), problem.b);
      ASSERT_EQ(answer.verdict, Verdict::solved) << softness << ", " << seed << ": " << answer.reason;
      EXPECT_LE(problem.errors_of(answer.x).guarded, 100 * kEpsilon) << softness << ", " << seed;
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric
