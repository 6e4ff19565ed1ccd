#include <gtest/gtest.h>

#include "numeric/kernel_choice.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The matching would move the pivots to the diagonal, so only in the given order is the tournament needed.
enum class Order { chosen, given };

template <Entry E>
struct Factored {
  Factored(const ProblemOf<E>& problem, Index width, Order order = Order::chosen, Accuracy accuracy = {})
      : problem(problem), lu(LocalMatrix<E>::of(problem.rows()), analysis_of(width, order), accuracy) {}

  Analysis analysis_of(Index width, Order order) const {
    Analysis analysis = analyse(LocalMatrix<E>::of(problem.rows()), width);
    if (order == Order::given) analysis.tiling = Tiling::natural(problem.n, width);
    return analysis;
  }

  // Of one solve, without refinement, relative to the solution's largest entry.
  double unrefined_error(Op op = Op::plain) const {
    const Matrix<E> s = scaled_matrix<E>(scaling_of(problem.rows()), problem.rows()),
                    x = gaussian<E>(problem.n, 3, 5);
    const Matrix<E> b = numeric::product<E>(op == Op::plain ? s : numeric::adjoint<E>(s), x);
    return distance<E>(lu.solve(op, b), x) / max_abs<E>(x);
  }

  double largest(double Pivots::*measure) const {
    double result = 0;
    for (const Panel& panel : lu.panels()) result = worst(result, panel.lower.pivots().*measure);
    return result;
  }

  Index winners_from_below() const {
    Index count = 0;
    for (const Panel& panel : lu.panels()) count += std::ssize(panel.lower.pivots().winners);
    return count;
  }

  double share_of_entries() const { return double(lu.entries()) / double(problem.n * problem.n); }

  std::string bits() const {
    std::string all;
    for (const Panel& panel : lu.panels()) all += panel.encode().view();
    return all;
  }

  void expect_solved(Index most_passes) const {
    const Answer<E> answer = find_answer(lu.as_system(), problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(answer.passes, most_passes);
    EXPECT_LT(problem.errors_of(answer.x).componentwise, 1e-14);
  }

  void expect_stable(double most_error) const {
    EXPECT_LT(largest(&Pivots::max_multiplier), 10);
    EXPECT_LT(unrefined_error(Op::plain), most_error);
    EXPECT_LT(unrefined_error(Op::adjoint), most_error);
  }

  const ProblemOf<E> problem;
  const ReferenceLu<E> lu;
};

TEST(LowRankLu, SolvesBoundaryElementModelsToFullAccuracyInAFewPasses) {
  Factored(Problem("dam", 1500), 128).expect_solved(8);
  Factored(Problem("bridge", 1501), 128).expect_solved(8);
  Factored(Problem("penalty-supports", 900), 128).expect_solved(8);
  Factored(Problem("conductors", 1200), 128).expect_solved(8);
  Factored(ComplexProblem("helmholtz", 900), 128).expect_solved(8);
}

TEST(LowRankLu, KeepsMoreOfFaintTilesBesideAResonantDiagonal) {
  Factored(ComplexProblem("antennas", 2400), 240).expect_solved(13);
}

// Each of the far tiles is fainter than the tolerance, but together they are not.
TEST(LowRankLu, KeepsFaintTilesIfThereAreMany) {
  Problem problem(2048);
  for (Index i = 0; i < problem.n; ++i) {
    for (Index j = 0; j < problem.n; ++j) problem.a(i, j) = i == j ? 1 : 2e-5;
  }
  EXPECT_LT(Factored(problem, 8, Order::given).unrefined_error(), 1e-4);
}

TEST(LowRankLu, CompressesAShuffledMatrixAsWellAsAnOrderedOne) {
  const Problem problem = charged_spheres(3, 500);
  const Factored ordered(problem, 64), mixed(shuffled(problem), 64);
  EXPECT_LT(ordered.share_of_entries(), 0.25);
  EXPECT_LT(mixed.share_of_entries(), 1.1 * ordered.share_of_entries());
  mixed.expect_solved(8);
}

TEST(LowRankLu, UnrefinedFactorsAreAsGoodAsTheirTolerance) {
  const Problem problem = charged_spheres(1, 1000);
  for (const auto& [tolerance, bits] : {std::pair{1e-3, 16}, {1e-4, 16}, {1e-5, 32}}) {
    Factored(problem, 40, Order::chosen, {tolerance, bits}).expect_stable(30 * tolerance);
    Factored(with_phases(problem), 90, Order::chosen, {tolerance, bits}).expect_stable(30 * tolerance);
  }
}

TEST(LowRankLu, TakesAnySizeAndAnyWidth) {
  for (const Index n : {1, 2, 3, 17, 50}) {
    for (const Index width : {1, 2, 7, 16, 64}) {
      SCOPED_TRACE(fmt::format("n = {}, width = {}", n, width));
      Factored(Problem("random", n), width).expect_solved(10);
      Factored(ComplexProblem("complex-random", n), width).expect_solved(10);
    }
  }
}

TEST(LowRankTournament, FindsLonePivotsWhereverTheyLie) {
  for (const char* family : {"clustered-pivots", "strided-pivots", "permutation"}) {
    SCOPED_TRACE(family);
    const Problem problem(family, 601);
    Factored(problem, 64).expect_stable(1e-4);
    const Factored given(problem, 64, Order::given);
    given.expect_stable(1e-4);
    EXPECT_GT(given.winners_from_below(), 250);
    Factored(with_phases(problem), 50, Order::given).expect_stable(1e-4);
  }
}

// Each stray row is one of a tile's few, and those that it displaces must win a later step from where they
// wait.
TEST(LowRankTournament, FindsPivotsInsideLowRankTilesAndAmongDisplacedRows) {
  const Index n = 1200;
  const Problem problem(n);
  std::vector<Index> rows = Tiling::natural(n, n).rows;
  for (Index k = 3; k < 400; k += 23)
    std::tie(rows[k], rows[k + 400], rows[k + 790]) = std::tuple(k + 400, k + 790, k);
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j)
      problem.a(i, j) = rows[i] == j ? 1 : 0.01 / double(1 + std::abs(rows[i] - j));
  }
  const Factored real(problem, 50, Order::given);
  real.expect_stable(0.01);
  EXPECT_LT(real.largest(&Pivots::max_multiplier), 1);
  EXPECT_EQ(real.winners_from_below(), 2 * 18);
  EXPECT_LT(real.share_of_entries(), 0.2);
  Factored(with_phases(problem), 50, Order::given).expect_stable(0.01);
}

TEST(LowRankTournament, GrowsNoMoreThanPartialPivotingOnNoise) {
  const Factored factored(Problem("random", 500), 32, Order::given, {.bits = 32});
  factored.expect_stable(1e-2);
  EXPECT_LT(factored.largest(&Pivots::max_u), 100);
}

// The dense method's slices spring this trap. A tile without low rank proposes all of its rows.
TEST(LowRankTournament, DoesNotSpringTheTournamentTrap) {
  const Factored factored(Problem("tournament-trap", 4099), 128, Order::given);
  EXPECT_LT(factored.largest(&Pivots::max_u), 1e3);
  factored.expect_solved(30);
}

TEST(LowRankTournament, TakesConstraintsWithAZeroDiagonalBlock) {
  const Problem problem = charged_spheres(2, 500);
  for (Index k = 0; k < 4; ++k) {
    for (Index j = 0; j < problem.n; ++j)
      problem.a(k, j) = problem.a(j, k) = j < 4 ? 0 : std::cos(double(j * k));
  }
  Factored(problem, 64, Order::given).expect_solved(10);
  Factored(shuffled(problem), 64).expect_solved(10);
}

TEST(LowRankLu, ReportsAZeroPivot) {
  const Factored factored(Problem("zero-column", 100), 16);
  EXPECT_TRUE(std::ranges::any_of(factored.lu.panels(),
                                  [](const Panel& panel) { return panel.lower.pivots().zero_pivot; }));
}

TEST(LowRankLu, Avx2AndAvx512GiveTheSameBits) {
  if (!avx512_kernels()) GTEST_SKIP() << "this CPU has no AVX-512";
  const auto bits_with = [](const OwnKernels* own) {
    use_kernels({.own = own});
    const std::string bits =
        Factored(Problem("bridge", 1000), 45).bits() + Factored(Problem("dam", 1000), 300).bits() +
        Factored(Problem("random", 200), 33).bits() + Factored(ComplexProblem("helmholtz", 800), 150).bits();
    use_kernels({});
    return bits;
  };
  EXPECT_TRUE(bits_with(avx2_kernels()) == bits_with(avx512_kernels()));
}

TEST(LowRankLu, APanelIsDecodedOnlyWholeAndWithItsOwnTiling) {
  const Factored factored(Problem("random", 20), 8, Order::given);
  const Panel& panel = factored.lu.panels()[1];
  const Buffer bytes = panel.encode();
  EXPECT_EQ(Panel::decode(factored.lu.tiling(), bytes).lower.digest(), panel.lower.digest());
  EXPECT_EQ(panel.lower.pivots().previous_digest, factored.lu.panels()[0].lower.digest());
  EXPECT_THROW(Panel::decode(Tiling::natural(21, 8), bytes), Failure);
  for (Bytes size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(Panel::decode(factored.lu.tiling(), bytes.slice(0, size)), Failure);
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
