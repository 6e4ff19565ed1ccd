#include <gtest/gtest.h>

#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Entry E>
void expect_solved_after_rounds(const ProblemOf<E>& problem) {
  const auto a = LocalMatrix<E>::of(problem.rows());
  const ReferenceLu<E> lu(a, analyse(a, 150),
                          {.samples = samples_for(kNineDigits), .fine_tolerance = kNineDigits}, 1);
  const Answer<E> answer = find_answer(lu.as_system(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
  EXPECT_GT(answer.condition_estimate, 3e6);
  EXPECT_LE(answer.passes, 12);
}

TEST(Deflation, SolvesSteelOnRubberWithTheFactorsOfRounds) {
  const Problem problem("bearing", 2400, 2);
  expect_solved_after_rounds(problem);
  expect_solved_after_rounds(with_phases(problem));
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
