#include <gtest/gtest.h>

#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kWidth = 150;
constexpr Accuracy kWithCopy{.samples = samples_for(kNineDigits), .fine_tolerance = kNineDigits};

// As a worker gets it.
template <Entry E>
Analysis analysis_of(const ProblemOf<E>& problem) {
  Analysis analysis = analyse(LocalMatrix<E>::of(problem.rows()), kWidth);
  analysis.decode_order(problem.n, analysis.encode_order());
  return analysis;
}

template <Entry E>
void expect_solved(const ProblemOf<E>& problem, const Analysis& analysis, Accuracy accuracy) {
  const ReferenceLu<E> lu(LocalMatrix<E>::of(problem.rows()), analysis, accuracy);
  const Answer<E> answer = find_answer(lu.as_system(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
  EXPECT_LE(answer.passes, accuracy.fine_tolerance > 0 ? 12 : 40);
}

TEST(Ties, OfRowsOrOfColumnsAreSolvedWithAndWithoutAFineCopy) {
  for (const auto& [family, of_columns] : {std::pair{"penalty-ties", false}, {"contact-springs", true}}) {
    SCOPED_TRACE(family);
    const Problem problem(family, of_columns ? 1600 : 1000, 4);
    const Analysis analysis = analysis_of(problem);
    EXPECT_GT((of_columns ? analysis.column_untying : analysis.untying).ties.size(), 50u);
    expect_solved(problem, analysis, kWithCopy), expect_solved(problem, analysis, {});
    const ComplexProblem turned = with_phases(problem);
    expect_solved(turned, analysis_of(turned), kWithCopy);

    Analysis without = analysis;
    without.untying = without.column_untying = {};
    const ReferenceLu<double> lu(LocalMatrix<double>::of(problem.rows()), without, {});
    EXPECT_NE(find_answer(lu.as_system(), problem.b).verdict, Verdict::solved);
  }
}

TEST(Ties, AreNotFoundInAnOrdinaryModel) {
  for (const char* family : {"dam", "cracks", "raft", "conductors"})
    EXPECT_FALSE(analysis_of(Problem(family, 1000)).has_ties()) << family;
}

TEST(Ties, DoNotHideThatAModelIsFree) {
  const Problem problem("unsupported-balanced", 900);
  for (Index i = 0; i < 60; ++i) {
    for (const auto& [own, other] : {std::pair{i, i + 450}, {i + 450, i}})
      problem.a(own, own) += 0x1p20, problem.a(own, other) -= 0x1p20;
  }
  const Analysis analysis = analysis_of(problem);
  EXPECT_EQ(analysis.untying.ties.size(), 60u);
  for (const Accuracy accuracy : {kWithCopy, {}}) {
    const ReferenceLu<double> lu(LocalMatrix<double>::of(problem.rows()), analysis, accuracy);
    EXPECT_NE(find_answer(lu.as_system(), problem.b).verdict, Verdict::solved);
  }
}

TEST(Ties, ThatCrossABlockOrLackWeightsAreRefused) {
  const Tiling tiling = Tiling::natural(10, 4);
  const auto decoded = [&](std::vector<Tie> ties) {
    return Untying::decode(tiling, Untying{std::move(ties)}.encode());
  };
  EXPECT_EQ(decoded({{2, 2, {1, 2, 3, Complex(0, 4)}}}).ties.at(0).weights.at(3), Complex(0, 4));
  EXPECT_THROW(decoded({{3, 2, {1, 2, 3, 4}}}), Failure);
  EXPECT_THROW(decoded({{0, 2, {1, 2, 3}}}), Failure);
  EXPECT_THROW(decoded({{0, 2, {1, 2, 3, 4}}, {1, 1, {1}}}), Failure);
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
