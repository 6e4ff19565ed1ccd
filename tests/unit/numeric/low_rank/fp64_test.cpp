#include <gtest/gtest.h>

#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kWidth = 100;

constexpr Accuracy in_fp64(double fine_tolerance) {
  return {.tolerance = 1e-4, .bits = 64, .samples = 40, .fine_tolerance = fine_tolerance};
}

template <Entry E>
Answer<E> answer_in_fp64(const ProblemOf<E>& problem, double fine_tolerance, Index levels) {
  const auto a = LocalMatrix<E>::of(problem.rows());
  Analysis analysis = analyse(a, kWidth);
  lift(a, analysis);
  return find_answer(ReferenceLu<E, E>(a, analysis, in_fp64(fine_tolerance), levels).as_system(), problem.b);
}

template <Entry E>
Answer<E> answer_that_may_give_way(const ProblemOf<E>& problem) {
  const auto a = LocalMatrix<E>::of(problem.rows());
  const ReferenceLu<E> lu(a, analyse(a, kWidth), {.fine_tolerance = kSixDigits});
  RemoteSystem<E> system = lu.as_system();
  system.may_give_way = true;
  return find_answer(system, problem.b);
}

template <Entry E>
void expect_solved(const ProblemOf<E>& problem, const Answer<E>& answer) {
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
  EXPECT_LE(answer.passes, 10);
}

template <class T>
class InFp64 : public testing::Test {};
using Doubles = testing::Types<double, Complex>;
TYPED_TEST_SUITE(InFp64, Doubles);

TYPED_TEST(InFp64, ATileKeepsItsSmallEntriesBesideHugeOnesAndIsPackedWhole) {
  using T = TypeParam;
  const Accuracy accuracy = in_fp64(0);
  for (const double penalty : {1.0, 1e4, 1e9}) {
    const Matrix<T> a = numeric::product<T>(gaussian<T>(200, 6, 1), gaussian<T>(6, 180, 2));
    for (T& entry : a.buffer().template as<T>()) entry *= 1e-3;
    for (Index k = 0; k < 20; ++k) a(7 * k, 5 * k) += penalty / double(1 + k);
    const Tile<T> compressed = compress<T>({{}, a}, accuracy);
    EXPECT_EQ(compressed.rank(), 26);
    const PackedTiles packed = PackedTiles::pack<T>({&compressed, 1}, accuracy);
    EXPECT_THROW(packed.unpack<LowPrecision<T>>(0), Failure);
    const Matrix<T> error = expand(PackedTiles(packed.bytes()).unpack<T>(0));
    for (Index k = 0; k < a.rows * a.cols; ++k) error.data[k] -= a.data[k];
    EXPECT_LT(max_abs<T>(error), accuracy.tolerance) << penalty;
  }
}

TEST(Lifting, IsCalledForByChainsOfPenaltiesAlone) {
  for (const auto& [family, has_chains] : {std::pair("unmatched-ties", true),
                                           {"penalty-ties", false},
                                           {"penalty-supports", false},
                                           {"raft", false},
                                           {"dam", false}}) {
    const Problem problem(family, 1200, 3);
    EXPECT_EQ(analyse(LocalMatrix<double>::of(problem.rows()), kWidth).has_chains, has_chains) << family;
  }
}

TEST(Lifting, IsCalledForByTiesThatAreTooTightForACopyOfSixDigits) {
  const Problem problem("penalty-ties", 1200, 5);
  const Analysis analysis = analyse(LocalMatrix<double>::of(problem.rows()), kWidth);
  EXPECT_GT(analysis.largest_weight(), 3e8);
  EXPECT_TRUE(analysis.has_chains);
  expect_solved(problem, answer_in_fp64(problem, 3e-10, 0));
}

TEST(RoughFactors, GiveWayWithoutASecondSearchIfTheyLoseTheProbeAmongSoftMotions) {
  const Problem problem("springs-1e-10", 900, 3);
  const auto a = LocalMatrix<double>::of(problem.rows());
  const ReferenceLu<double> lu(a, analyse(a, kWidth), {.fine_tolerance = kSixDigits});
  RemoteSystem<double> system = lu.as_system();
  system.may_give_way = true;
  system.fine->multiply = [multiply = system.fine->multiply, calls = 0](Op op, View<const double> y) mutable {
    const Matrix<double> noisy = gaussian<double>(y.rows, y.cols, ++calls);
    for (Index k = 0; k < y.cols; ++k) {
      for (Index i = 0; i < y.rows; ++i) noisy(i, k) = y(i, k) * (1 + 5e-6 * noisy(i, k));
    }
    return multiply(op, noisy);
  };
  const Answer<double> answer = find_answer(system, problem.b);
  EXPECT_EQ(answer.verdict, Verdict::too_soft) << answer.reason;
  EXPECT_LE(answer.passes, 9);
}

TEST(Lifting, LeavesTheRowsOfAModelWithoutPenaltiesAlone) {
  const Problem problem("dam", 1200, 3);
  const auto a = LocalMatrix<double>::of(problem.rows());
  const Analysis before = analyse(a, kWidth);
  Analysis after = before;
  lift(a, after);
  EXPECT_EQ(after.balancing.row_exponents, before.balancing.row_exponents);
}

TEST(Fp64Factors, SolvePenaltiesBetweenUnmatchedMeshesOnlyIfTheRowsAreLifted) {
  const Problem problem("unmatched-ties", 1500, 3);
  for (const Index levels : {0, 2}) expect_solved(problem, answer_in_fp64(problem, 3e-10, levels));
  const ComplexProblem turned = with_phases(problem);
  expect_solved(turned, answer_in_fp64(turned, 3e-10, 1));

  const auto a = LocalMatrix<double>::of(problem.rows());
  const ReferenceLu<double, double> unlifted(a, analyse(a, kWidth), in_fp64(0));
  EXPECT_NE(find_answer(unlifted.as_system(), problem.b).verdict, Verdict::solved);
}

TEST(Fp64Factors, JudgeAWeaklyHeldBodyAsDenseOnesDoOnceRoughOnesHaveGivenWay) {
  const Problem problem("springs-1e-10", 1500, 3);
  const Answer<double> rough = answer_that_may_give_way(problem);
  EXPECT_EQ(rough.verdict, Verdict::too_soft) << rough.reason;
  EXPECT_LE(rough.passes, 5);

  const Answer<double> tight = answer_in_fp64(problem, 1e-13, 1);
  expect_solved(problem, tight);
  const Answer<double> dense = find_answer(problem.factored<double>(), problem.b);
  EXPECT_NEAR(std::log2(tight.condition_estimate / dense.condition_estimate), 0, 1.5);
  EXPECT_NEAR(std::log2(tight.forward_error_estimate / dense.forward_error_estimate), 0, 2);
  EXPECT_EQ(tight.warning.empty(), dense.warning.empty());
  EXPECT_LE(rough.condition_estimate, dense.condition_estimate);
}

TEST(Fp64Factors, NeverSolveForABodyThatFloats) {
  for (const char* family : {"unsupported-balanced", "unsupported-unbalanced"}) {
    const Problem problem(family, 1200, 3);
    EXPECT_EQ(answer_that_may_give_way(problem).verdict, Verdict::singular) << family;
    for (const double fine : {3e-10, 1e-15})
      EXPECT_NE(answer_in_fp64(problem, fine, 1).verdict, Verdict::solved) << family;
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
