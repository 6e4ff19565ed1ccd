#include <gtest/gtest.h>

#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Entry E>
ReferenceLu<E> factor(const ProblemOf<E>& problem, Index width, Accuracy accuracy = {}) {
  return {problem.rows(), analyse(problem.rows(), width), accuracy};
}

template <Entry E>
void expect_solved(const ProblemOf<E>& problem, Index width, Index most_passes) {
  const ReferenceLu<E> lu = factor(problem, width);
  const Answer<E> answer = find_answer(lu.as_system(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(answer.passes, most_passes);
  EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
}

TEST(LowRankLu, SolvesBoundaryElementModelsToFullAccuracyInAFewPasses) {
  expect_solved(Problem("dam", 1500), 128, 8);
  expect_solved(Problem("bridge", 1501), 128, 8);
  expect_solved(ComplexProblem("helmholtz", 900), 128, 8);
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
