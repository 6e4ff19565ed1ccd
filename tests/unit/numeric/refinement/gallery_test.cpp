#include <gmock/gmock.h>

#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

using examples::Nature;

class Gallery : public testing::TestWithParam<examples::Family> {};

INSTANTIATE_TEST_SUITE_P(Families, Gallery,
                         testing::ValuesIn(examples::catalogue().begin(), examples::catalogue().end()),
                         [](const auto& info) {
                           std::string name(info.param.name);
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

// FP32, then FP64, then a smaller d with shuffled columns.
Answer<double> climb_ladder(const Problem& problem) {
  Answer<double> answer = find_answer(problem.factored<float>(32), problem.b);
  EXPECT_NE(answer.verdict, Verdict::singular) << "FP32 cannot know that";
  if (answer.verdict != Verdict::solved) answer = find_answer(problem.factored(32), problem.b);
  if (answer.verdict != Verdict::inaccurate) return answer;
  problem.shuffle_columns();
  return find_answer(problem.factored(8), problem.b);
}

TEST_P(Gallery, IsSolvedAsWellAsByDgesvxOrRefusedIfSingular) {
  const examples::Family& family = GetParam();
  for (const Index n : {1, 2, 7, 100, 333}) {
    SCOPED_TRACE(testing::Message() << "n = " << n);
    const Problem problem(family.name, n);
    const LapackAnswer lapack = problem.by_dgesvx();
    const bool lapack_solves = lapack.info == 0 && lapack.berr <= 100 * n * kEpsilon &&
                               problem.errors_of(lapack.x).relative_residual <= 0.005;
    const BackwardErrors theirs = lapack_solves ? problem.errors_of(lapack.x) : BackwardErrors{};
    const Answer<double> answer = climb_ladder(problem);

    if (family.nature == Nature::singular) {
      EXPECT_NE(answer.verdict, Verdict::solved) << answer.condition_estimate;
      EXPECT_THAT(answer.reason, testing::HasSubstr("missing supports"));
      EXPECT_EQ(answer.x.data, nullptr);
      continue;
    }
    if (family.nature == Nature::regular || lapack_solves) {
      ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    }
    if (answer.verdict != Verdict::solved) continue;
    const BackwardErrors ours = problem.errors_of(answer.x);
    EXPECT_LE(ours.normwise, std::max(10 * theirs.normwise, 10 * kEpsilon));
    EXPECT_LE(ours.componentwise, std::max(10 * theirs.componentwise, 10 * kEpsilon));
    EXPECT_LE(ours.relative_residual, 0.01);
    EXPECT_NEAR(answer.backward_error, ours.normwise, 3 * kEpsilon);
    EXPECT_NEAR(answer.componentwise_error, ours.componentwise, 3 * kEpsilon);
  }
}

}  // namespace
}  // namespace farsolve::numeric
