#include <gtest/gtest.h>

#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/low_rank/compression/sample.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/lu/tournament.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The matching would move the pivots to the diagonal, so only in the given order is the tournament needed.
enum class Order { chosen, given };

template <Entry E>
struct Factored {
  Factored(const ProblemOf<E>& problem, Index width, Order order = Order::chosen, Accuracy accuracy = {})
      : problem(problem),
        analysis(analysis_of(width, order)),
        lu(LocalMatrix<E>::of(problem.rows()), analysis, accuracy) {}

  Analysis analysis_of(Index width, Order order) const {
    Analysis analysis = analyse(LocalMatrix<E>::of(problem.rows()), width);
    if (order == Order::given)
      return {analysis.scaling, analysis.balancing, Tiling::natural(problem.n, width)};
    return analysis;
  }

  // Of one solve, without refinement, relative to the solution's largest entry.
  double unrefined_error(Op op = Op::plain) const {
    const Matrix<E> s = scaled_matrix<E>(scaling_of(problem.rows()), problem.rows()),
                    x = gaussian<E>(problem.n, 3, 5);
    const Matrix<E> b = numeric::product<E>(op == Op::plain ? s : numeric::adjoint<E>(s), x);
    return distance<E>(lu.solve(op, b), x) / max_abs<E>(x);
  }

  // max|P·S·Q − L·U| over the largest entry, for the balanced matrix that was factored.
  double factor_residual() const {
    const Tiling& tiling = lu.tiling();
    Matrix<E> rest = gather_rows<E>(scaled_matrix<E>(analysis.balancing, problem.rows()), tiling.rows);
    rest = transposed<E>(gather_rows<E>(transposed<E>(rest), tiling.columns));
    analysis.untying.apply<E>(Op::plain, 0, rest);
    for (const Panel& panel : lu.panels()) subtract_step(rest, panel);
    return max_abs<E>(rest) / 2;
  }

  void subtract_step(View<E> rest, const Panel& panel) const {
    using T = LowPrecision<E>;
    const auto dense = [](const PackedTiles& tiles, Index i) {
      return converted<E, T>(expand(tiles.unpack<T>(i)));
    };
    const std::vector<Index>& starts = lu.tiling().starts;
    const Pivots& pivots = panel.lower.pivots();
    const Index k = pivots.step, n = problem.n, first = starts[k], width = starts[k + 1] - first;
    for (std::size_t i = 0; i < pivots.losers.size(); ++i) {
      for (Index j = 0; j < n; ++j) std::swap(rest(pivots.losers[i], j), rest(pivots.winners[i], j));
    }
    const auto lower = Matrix<E>::zeros(n, width), upper = Matrix<E>::zeros(width, n);
    for (Index i = 0; i < width; ++i) lower(first + i, i) = upper(i, first + i) = 1;
    SquareLu<E>(dense(panel.inverse, 0)).solve_from_right(upper.col_range(first, first + width));
    for (Index i = k + 1; i < lu.tiling().blocks(); ++i) {
      copy<E>(dense(panel.lower.tiles(), i - k), lower.row_range(starts[i], starts[i + 1]));
      copy<E>(dense(lu.panels()[i].upper, k), upper.col_range(starts[i], starts[i + 1]));
    }
    add_to_rows<E>(lower, pivots.displaced, dense(panel.lower.tiles(), 0));
    multiply<E>(rest, Accumulation::subtract, lower, upper);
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
    EXPECT_LT(factor_residual(), most_error);
    EXPECT_LT(unrefined_error(Op::plain), most_error);
    EXPECT_LT(unrefined_error(Op::adjoint), most_error);
  }

  const ProblemOf<E> problem;
  const Analysis analysis;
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

// With the rows and the columns shuffled, so the ordering has to see through it too.
template <Entry E>
void expect_sound_factors(const ProblemOf<E>& problem, double most_entries, Index most_passes,
                          double most_growth = 10) {
  const Factored factored(shuffled(problem), 64);
  EXPECT_TRUE(
      tolerance_for<E>({factored.problem.stored.column(problem.n / 2), kSampleRows, problem.n}).has_value());
  EXPECT_LT(factored.factor_residual(), 3 * Accuracy().tolerance);
  EXPECT_LT(factored.largest(&Pivots::max_multiplier), most_growth);
  EXPECT_LT(factored.largest(&Pivots::max_u), most_growth);
  EXPECT_LT(factored.share_of_entries(), most_entries);
  factored.expect_solved(most_passes);
}

TEST(HostileMatrices, ThinWalls) { expect_sound_factors(Problem("thin-walled", 1200), 0.6, 8); }
TEST(HostileMatrices, ManyBodies) { expect_sound_factors(charged_spheres(12, 100), 0.3, 7); }
TEST(HostileMatrices, PenaltyRows) { expect_sound_factors(Problem("penalty-supports", 1200), 0.7, 7); }
TEST(HostileMatrices, ResonantWires) {
  expect_sound_factors(ComplexProblem("antennas", 1200), 0.25, 18, 200);
}

TEST(HostileMatrices, FourPointsToAWavelength) {
  const auto wave = [](double r) { return std::polar(1 / r, 15 * r); };
  expect_sound_factors(kernel_problem<Complex>(sphere_points(1200), 0.03, wave), 0.85, 7);
}

TEST(HostileMatrices, NoiseInTheEntries) {
  const Problem problem = charged_spheres(2, 600);
  const Matrix<double> noise = gaussian<double>(problem.n, problem.n, 3);
  for (Index i = 0; i < problem.n; ++i) {
    for (Index j = 0; j < problem.n; ++j) problem.a(i, j) *= 1 + 1e-4 * noise(i, j);
  }
  expect_sound_factors(problem, 0.35, 7);
}

// Each constraint's weights are as large as the diagonal, so they would be most of a row's largest entries.
Problem with_dense_constraints(Index count) {
  const Problem problem = charged_spheres(2, 600);
  const Matrix<double> weights = gaussian<double>(problem.n, count, 3);
  const double diagonal = problem.a(0, 0);
  for (Index k = 0; k < count; ++k) {
    for (Index j = 0; j < problem.n; ++j)
      problem.a(k, j) = problem.a(j, k) = j < count ? 0 : std::copysign(diagonal, weights(j, k));
  }
  return problem;
}

TEST(HostileMatrices, ConstraintsWithWeightsOfAnySize) {
  const Problem problem = charged_spheres(2, 600);
  const Matrix<double> weights = gaussian<double>(problem.n, 6, 3);
  for (Index k = 0; k < weights.cols; ++k) {
    for (Index j = 0; j < problem.n; ++j)
      problem.a(k, j) = problem.a(j, k) = j < weights.cols ? 0 : weights(j, k);
  }
  expect_sound_factors(problem, 0.4, 7, 50);
}

TEST(HostileMatrices, DenseConstraints) {
  expect_sound_factors(with_dense_constraints(6), 0.4, 7, 200);
  expect_sound_factors(with_dense_constraints(24), 0.45, 7, 200);
}

// A stray entry in each row adds little to a tile's rank, but elimination spreads it over all tiles.
TEST(HostileMatrices, RanksThatGrowDuringElimination) {
  const Problem problem = charged_spheres(2, 600);
  const std::vector<Index> partners = examples::Noise(3).permutation(problem.n);
  for (Index i = 0; i < problem.n; ++i) problem.a(i, partners[i]) += problem.a(i, i) / 2;
  expect_sound_factors(problem, 0.85, 7);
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
