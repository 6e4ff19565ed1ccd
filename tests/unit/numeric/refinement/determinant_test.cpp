#include "numeric/refinement/determinant.hpp"

#include <gmock/gmock.h>

#include "numeric/low_rank/reference.hpp"
#include "numeric/low_rank/signs.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

bool is_negative_for_lapack(const Problem& problem) {
  const auto lu = Matrix<double>::copy_of(problem.stored);
  std::vector<lapack_int> pivots(problem.n);
  LAPACKE_dgetrf(LAPACK_COL_MAJOR, problem.n, problem.n, lu.data, problem.n, pivots.data());
  bool negative = false;
  for (Index k = 0; k < problem.n; ++k) negative ^= (pivots[k] != k + 1) != (lu(k, k) < 0);
  return negative;
}

TEST(Determinant, HasLapacksSignByLowRankFactorsWithTiesAndSkeletons) {
  Index with_ties = 0, with_levels = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    const Problem problem(std::array{"dam", "bridge", "random"}[seed % 3], seed % 3 == 2 ? 200 : 900, seed);
    for (Index j = 0; seed % 2 && j < problem.n; ++j) std::swap(problem.a(3, j), problem.a(77, j));
    for (Index i = 10; seed >= 6 && i < 10 + Index(seed); ++i)
      problem.a(i, i) += 1e6, problem.a(i + 30, i + 30) += 1e6, problem.a(i, i + 30) -= 1e6,
          problem.a(i + 30, i) -= 1e6;
    const auto a = low_rank::LocalMatrix<double>::of(problem.rows());
    const low_rank::Analysis analysis = analyse(a, 48);
    const low_rank::ReferenceLu<double> lu(a, analysis, {}, seed % 3 == 2 ? 0 : 2);
    bool negative = is_negative(analysis);
    for (const auto& level : lu.factors().levels()) {
      for (const auto& group : level.factors) negative ^= low_rank::is_negative(group);
    }
    for (const low_rank::Panel& panel : lu.panels()) negative ^= is_negative(panel);
    EXPECT_THAT(differs_in_sign_from_factors(lu.as_system()),
                testing::Optional(negative != is_negative_for_lapack(problem)))
        << seed;
    with_ties += analysis.has_ties(), with_levels += !lu.factors().levels().empty();
  }
  EXPECT_GT(with_ties, 0);
  EXPECT_GT(with_levels, 0);
}

// As beside a buckling load. The factors have each of so many soft motions with a stiffness of +1e-3.
TEST(Determinant, IsNotTakenFromFactorsThatHaveASoftMotionWithTheWrongSign) {
  constexpr Index kOrder = 150;
  const Problem basis("orthogonal", kOrder);
  const auto with_soft_motions = [&](Index count, double stiffness) {
    Problem problem("orthogonal", kOrder, 2);
    for (Index k = 0; k < count * kOrder; ++k) problem.stored.data[k] *= stiffness;
    return problem.stored = product<double>(problem.stored, basis.stored), problem;
  };
  for (const Index count : {1, 2, 3, 6, 7, 13, 99}) {
    for (const double stiffness : {1e-3, -1e-3, 1e-8, -1e-8, 0.3, -0.3}) {
      const Problem problem = with_soft_motions(count, stiffness), factored = with_soft_motions(count, 1e-3);
      const Scaling scaling = scaling_of(problem.rows());
      const SquareLu<float> lu(scaled_matrix<float>(scaling, factored.rows()));
      const auto differs = differs_in_sign_from_factors(
          local_system<double>(problem.rows(), scaling, 6e-8, [&](Op op, View<const double> b) {
            const Matrix<float> x = converted<float, double>(b);
            return lu.solve(op, x), converted<double, float>(x);
          }));
      if (differs || count < 99) {
        EXPECT_THAT(differs, testing::Optional(stiffness < 0 && count % 2 == 1))
            << count << " of " << stiffness;
      }
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric
