#include "numeric/kernels/split_product.hpp"

#include <gtest/gtest.h>

#include "numeric/kernels/kernel_choice.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

class SplitProduct : public testing::Test {
  void SetUp() override {
    if (!split::available()) GTEST_SKIP() << "this CPU has no AMX";
    use_kernels({.split = true});
  }
  void TearDown() override { use_kernels({}); }
};

Matrix<float> negated_product(Multiplication how, View<const float> a, View<const float> b) {
  const auto c = Matrix<float>::zeros(a.rows, b.cols);
  subtract_product<float>(c, how, a, b);
  return c;
}

TEST_F(SplitProduct, PassesTheSelfTest) { EXPECT_NO_THROW(test_kernels().value()); }

TEST_F(SplitProduct, KeepsFifteenBitsAndTouchesNothingAroundC) {
  constexpr Index kShapes[][3] = {{0, 3, 3},    {3, 0, 3},    {3, 3, 0},      {1, 1, 1},      {16, 17, 15},
                                  {31, 33, 32}, {64, 64, 33}, {2100, 35, 64}, {530, 40, 512}, {600, 3, 1025}};
  for (const auto& [m, n, k] : kShapes) {
    const auto a = gaussian<float>(m + 5, k, 1), b = gaussian<float>(k + 3, n, 2),
               frame = gaussian<float>(m + 40, n + 40, 3), before = Matrix<float>::copy_of(frame);
    subtract_product<float>(frame.block(1, 1, m, n), Multiplication::split, a.row_range(2, m + 2),
                            b.row_range(1, k + 1));
    for (Index j = 0; j < frame.cols; ++j) {
      for (Index i = 0; i < frame.rows; ++i) {
        double exact = before(i, j), bound = 0;
        for (Index p = 0; p < k && i >= 1 && i <= m && j >= 1 && j <= n; ++p) {
          const double term = double(a(i + 1, p)) * b(p + 1, j - 1);
          exact -= term;
          bound += 0x1p-15 * std::abs(term) + 0x1p-24 * std::abs(exact);
        }
        ASSERT_NEAR(frame(i, j), exact, bound) << m << "×" << n << "×" << k << " at " << i << ", " << j;
      }
    }
  }
}

TEST_F(SplitProduct, IsExactOnSmallIntegersAtAnyDepth) {
  for (const auto& [m, n] : {std::pair(1, 2), {9, 2100}, {700, 2060}}) {
    for (const Index depth : {0, 1, 3, 17, 250, 700})
      EXPECT_TRUE(is_subtracted_exactly<float>(Multiplication::split, m, n, depth)) << m << "×" << depth;
  }
}

// A replay cuts the tiles into other chunks.
TEST_F(SplitProduct, GivesTheSameBitsHoweverCIsCut) {
  const auto a = gaussian<float>(1100, 700, 1), b = gaussian<float>(700, 70, 2);
  const auto whole = negated_product(Multiplication::split, a, b);
  const auto part = negated_product(Multiplication::split, a.row_range(7, 1000), b.col_range(9, 50));
  EXPECT_EQ(distance<float>(part, whole.block(7, 9, 993, 41)), 0);
}

TEST_F(SplitProduct, DoesNotHideAnInfinityOrANan) {
  for (const float bad : {std::numeric_limits<float>::infinity(), std::numeric_limits<float>::quiet_NaN()}) {
    const auto a = gaussian<float>(9, 9, 1), b = gaussian<float>(9, 9, 2);
    a(3, 4) = bad;
    EXPECT_EQ(max_abs<float>(negated_product(Multiplication::split, a, b)), kInfinity);
    EXPECT_EQ(max_abs<float>(negated_product(Multiplication::split, b, a)), kInfinity);
  }
}

TEST_F(SplitProduct, IsUsedOnlyIfBothTheAttemptAndTheWorkerChoseIt) {
  const auto a = gaussian<float>(40, 40, 1), full = Matrix<float>::zeros(40, 40);
  subtract_product<float>(full, Op::plain, a, a);
  EXPECT_GT(distance<float>(negated_product(Multiplication::split, a, a), full), 0);
  EXPECT_EQ(distance<float>(negated_product(Multiplication::full, a, a), full), 0);
  use_kernels({});
  EXPECT_EQ(distance<float>(negated_product(Multiplication::split, a, a), full), 0);
}

Answer<double> answer_by(Multiplication how, const Problem& problem) {
  return find_answer(
      local_system<float>(problem.rows(), 32, RowDistribution::cyclic(problem.n, 4, 8, 4), how), problem.b);
}

TEST_F(SplitProduct, CostsABoundaryElementSystemAtMostOneStepOfRefinement) {
  for (const char* family : {"dam", "bridge", "thin-walled"}) {
    const Problem problem(family, 600);
    const Answer<double> answer = answer_by(Multiplication::split, problem);
    ASSERT_EQ(answer.verdict, Verdict::solved) << family << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon) << family;
    EXPECT_LE(answer.refinement_steps, answer_by(Multiplication::full, problem).refinement_steps + 1)
        << family;
  }
}

TEST_F(SplitProduct, PassesNoSingularSystemHoweverConsistent) {
  for (const char* family : {"unsupported-balanced", "singular-consistent", "half-rank-consistent"}) {
    EXPECT_EQ(answer_by(Multiplication::split, Problem(family, 600)).verdict, Verdict::ill_conditioned)
        << family;
  }
}

}  // namespace
}  // namespace farsolve::numeric
