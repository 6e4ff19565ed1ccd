#include <gmock/gmock.h>

#include "numeric/refinement/adjoint_products.hpp"
#include "numeric/refinement/transposed_system.hpp"
#include "numeric/unit_free_scaling.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"
#include "tests/world/expected_failure.hpp"

namespace farsolve::numeric {
namespace {

enum class Constraints { none, sums, means, ties, zeros };
constexpr std::array kConstraints{Constraints::none, Constraints::sums, Constraints::means, Constraints::ties,
                                  Constraints::zeros};

// Each has one more unknown: the sum of the support tractions along an axis, or else a Lagrange multiplier.
Problem constrained(const Problem& model, Constraints kind) {
  const Index n = model.n, more = kind == Constraints::none ? 0 : kind >= Constraints::ties ? 12 : 3;
  const Problem whole(n + more);
  std::fill_n(whole.stored.data, whole.n * whole.n, 0);
  std::fill_n(whole.b.data, whole.n, 0);
  copy<double>(model.stored, whole.stored.block(0, 0, n, n));
  copy<double>(model.b, whole.b.row_range(0, n));
  for (Index k = 0; k < more; ++k) {
    const auto link = [&](Index j, double weight) { whole.a(n + k, j) = whole.a(j, n + k) = weight; };
    for (Index j = k; more == 3 && j < n; j += 3) {
      const bool traction = max_abs<double>(model.stored.row_range(j, j + 1)) < 1e-5;
      if (kind == Constraints::sums && traction) whole.a(n + k, j) = 1;
      if (kind == Constraints::means && !traction) link(j, 1);
    }
    if (kind == Constraints::sums) whole.a(n + k, n + k) = -1;
    if (kind >= Constraints::ties) link(4 * k, 1);
    if (kind == Constraints::ties) link(4 * k + n / 2, -0.7);
  }
  return whole;
}

struct Units {
  std::vector<double> equations, unknowns;

  // Each lies anywhere within so many orders of magnitude. Powers of two leave the equations the same.
  Units(Index n, double of_equations, double of_unknowns, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](double orders) {
      return power_of_two(int((double(random() >> 11) * 0x1p-53 - 0.5) * orders * std::log2(10)));
    };
    for (Index i = 0; i < n; ++i)
      equations.push_back(draw(of_equations)), unknowns.push_back(draw(of_unknowns));
  }

  template <Entry E>
  ProblemOf<E> of(const ProblemOf<E>& problem) const {
    const ProblemOf<E> scaled(problem.n);
    for (Index i = 0; i < problem.n; ++i) {
      for (Index j = 0; j < problem.n; ++j) scaled.a(i, j) = problem.a(i, j) * equations[i] * unknowns[j];
      scaled.b(i, 0) = problem.b(i, 0) * equations[i];
    }
    return scaled;
  }

  template <Entry E>
  Matrix<E> restored(View<const E> x) const {
    const auto original = Matrix<E>::copy_of(x);
    for (Index j = 0; j < x.rows; ++j) original(j, 0) *= unknowns[j];
    return original;
  }
};

// With FP64 factors of A, which is the problem's matrix or, if there is `of_transpose`, its transpose.
template <Entry E>
Answer<E> attempt(RowBlock<E> a, const Scaling& of_stored, const Scaling* of_transpose, In<E> b) {
  const auto lu = std::make_shared<ReferenceLu<E>>(scaled_matrix<E>(of_stored, a), 16,
                                                   RowDistribution::cyclic(a.n, 4, 8, 4));
  const auto system = local_system<E>(a, of_stored, kEpsilon / 2, [lu](Op op, View<const E> rhs) {
    const auto x = Matrix<E>::copy_of(rhs);
    lu->solve(op, x);
    return x;
  });
  if (!of_transpose) return find_answer(system, b);
  const auto multiply = [&](View<const E> y) {
    AdjointProducts<E> products(of_stored, y);
    products.add_rows({0, a.n}, 0, a);
    return products.sums();
  };
  return find_answer(transposed_system<E>(system, *of_transpose, Transposition::plain, multiply), b);
}

// In the ordinary scales, and then in unit-free ones.
template <Entry E>
Answer<E> climb_ladder(const ProblemOf<E>& problem, bool transpose) {
  const Matrix<E> stored = transpose ? transposed<E>(problem.stored) : problem.stored;
  const RowBlock<E> a{stored.data, problem.n, problem.n};
  const auto ordinary = TransposedScaling::of(a);
  const Scaling* of_transpose = transpose ? &ordinary.of_transpose : nullptr;
  const Answer<E> first = attempt(a, transpose ? ordinary.of_stored : scaling_of(a), of_transpose, problem.b);
  if (first.verdict == Verdict::solved) return first;
  const auto [scales, differs] = unit_free_scaling(ScalingPasses::of(a), of_transpose);
  return differs ? attempt(a, scales.of_stored, transpose ? &scales.of_transpose : nullptr, problem.b)
                 : first;
}

// Taken back to the model's own units, x must be the answer that the model has there.
template <Entry E>
void expect_same_answer_in_any_units(const ProblemOf<E>& model, std::uint64_t seed) {
  const Index n = model.n;
  const Answer<E> wanted = climb_ladder(model, false);
  ASSERT_EQ(wanted.verdict, Verdict::solved) << wanted.reason;
  const Scaling scales = unit_free_scaling(ScalingPasses::of(model.rows()), nullptr).scales.of_stored;
  for (const auto& [rows, columns] : {std::pair(40, 0), {0, 40}, {10, 10}, {20, 20}, {40, 40}, {80, 80}}) {
    for (const bool transpose : {false, true}) {
      SCOPED_TRACE(fmt::format("{} and {} orders, transposed: {}", rows, columns, transpose));
      const Units units(n, rows, columns, ++seed);
      const ProblemOf<E> scaled = units.of(model);
      const Answer<E> answer = climb_ladder(scaled, transpose);
      EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
      if (answer.verdict != Verdict::solved) continue;
      const Matrix<E> x = units.restored<E>(answer.x);
      EXPECT_LE(scaled.errors_of(answer.x).guarded, 100 * n * kEpsilon);
      double error = 0, size = 0;
      for (Index j = 0; j < n; ++j) {
        error = std::max(error, modulus(x(j, 0) - wanted.x(j, 0)) / power_of_two(scales.col_exponents[j]));
        size = std::max(size, modulus(wanted.x(j, 0)) / power_of_two(scales.col_exponents[j]));
      }
      EXPECT_LE(error / size, std::max(1e-9, 10 * kEpsilon * answer.condition_estimate));
    }
  }
}

TEST(Units, DoNotChangeTheAnswerOfASupportedModel) {
  std::uint64_t seed = 0;
  for (const char* family : {"dam", "bridge", "thin-walled", "penalty-supports", "springs-1e-10"}) {
    for (const Constraints kind : kConstraints) {
      SCOPED_TRACE(fmt::format("{} with constraints {}", family, int(kind)));
      const Problem model = constrained(Problem(family, 150), kind);
      expect_same_answer_in_any_units(model, seed += 100);
      if (kind == Constraints::ties) expect_same_answer_in_any_units(with_phases(model), seed += 100);
    }
  }
}

TEST(Units, DoNotChangeTheAnswerOfASparseSystem) {
  for (const char* family : {"tridiagonal", "arrow", "sparse", "lower-triangular", "permutation"}) {
    for (const Index n : {1, 2, 7, 50, 200}) {
      SCOPED_TRACE(fmt::format("{} {}", family, n));
      expect_same_answer_in_any_units(Problem(family, n), n);
    }
  }
}

TEST(Units, DoNotMakeAFloatingBodyPass) {
  std::uint64_t seed = 0;
  for (const char* family :
       {"unsupported-balanced", "unsupported-unbalanced", "unsupported-noisy", "springs-1e-14",
        "singular-consistent", "half-rank-consistent", "repeated-column"}) {
    const Problem body(family, 300);
    for (const Problem& model : {body, constrained(body, Constraints::sums),
                                 side_by_side(constrained(Problem("dam", 90), Constraints::ties), body)}) {
      for (const double orders : {0, 10, 40}) {
        for (const bool transpose : {false, true}) {
          const Answer<double> answer =
              climb_ladder(Units(model.n, orders, orders, ++seed).of(model), transpose);
          EXPECT_NE(answer.verdict, Verdict::solved) << family << ", " << model.n << ", " << orders;
        }
      }
    }
  }
}

// In unit-free scales their conditions are only 2e10 and 6e12, but x is huge beside most of the load.
TEST(Units, DoNotExcuseALargeResidualInALoadedEquationOfAnIllConditionedMatrix) {
  for (Problem problem : {Problem("vandermonde", 40, 40), Problem("kahan", 600, 600)}) {
    EXPECT_EQ(climb_ladder(problem, false).verdict, Verdict::solved);
    problem.b = gaussian(problem.n, 1, 1);
    EXPECT_EQ(climb_ladder(problem, false).verdict, Verdict::singular);
  }
}

// The equilibrium of a beam on three vertical rollers, whose normals have cos 90° in place of zero.
// The unknowns are each segment's two forces and moment, and the reactions.
Problem beam_on_rollers(Index nodes, double sideways, double down) {
  const Problem beam(3 * nodes);
  std::fill_n(beam.stored.data, beam.n * beam.n, 0);
  for (Index j = 0; j < beam.n - 3; ++j) {
    beam.a(j, j) = 1, beam.a(j + 3, j) = -1;
    if (j % 3 == 1) beam.a(j + 1, j) = beam.a(j + 4, j) = 0.5;
  }
  for (Index j = beam.n - 3; const Index node : {Index(0), nodes / 2, nodes - 1}) {
    const double angle = (node == nodes / 2 ? 1.5 : 0.5) * std::numbers::pi;
    beam.a(3 * node, j) = std::cos(angle), beam.a(3 * node + 1, j) = std::sin(angle);
    ++j;
  }
  for (Index i = 0; i < beam.n; ++i)
    beam.b(i, 0) = std::array{sideways, -down, 0.0}[i % 3] * (1 + std::sin(i) / 2);
  return beam;
}

TEST(Units, AreNotBlamedForRoundingNoiseInPlaceOfZeros) {
  for (const Index nodes : {3, 5, 40}) {
    for (const auto& [sideways, down] : {std::pair(1e3, 1e3), {1e3, 0}, {1e-3, 1e3}, {0, 1e3}}) {
      for (const double orders : {0, 40}) {
        for (const bool transpose : {false, true}) {
          const Problem beam = Units(3 * nodes, orders, 0, 1).of(beam_on_rollers(nodes, sideways, down));
          EXPECT_NE(climb_ladder(beam, transpose).verdict, Verdict::solved)
              << nodes << " nodes, loads " << sideways << " and " << down << ", " << orders << " orders";
        }
      }
    }
  }
}

// With equations and unknowns in very different units, the beam's noise is lifted, and it is well
// conditioned.
Answer<double> answer_for_beam_in_mixed_units(double sideways, double down) {
  const Problem beam = Units(15, 40, 40, 1).of(beam_on_rollers(5, sideways, down));
  return climb_ladder(side_by_side(Problem("dam", 90), beam), false);
}

TEST(Units, DoNotExcuseALargeResidualInALoadedEquationOfAWellConditionedMatrix) {
  const Answer<double> answer = answer_for_beam_in_mixed_units(1e3, 1e3);
  EXPECT_EQ(answer.verdict, Verdict::singular);
  EXPECT_LT(answer.condition_estimate, 1e8);
}

TEST(Units, AnAnswerThatNeedsOtherScalesHasAWarning) {
  const Problem model = constrained(Problem("dam", 150), Constraints::ties);
  EXPECT_EQ(climb_ladder(model, false).warning, "");
  EXPECT_THAT(climb_ladder(Units(model.n, 40, 40, 1).of(model), false).warning,
              testing::HasSubstr("rounding noise"));
}

// The middle roller carries every node.
Problem with_distributed_support(const Problem& beam) {
  for (Index i = 0; i < beam.n; i += 3)
    beam.a(i, beam.n - 2) = std::cos(std::numbers::pi / 2), beam.a(i + 1, beam.n - 2) = 1 + double(i) / 64;
  return beam;
}

// The body's equations feel the beam's last reaction.
Problem resting_on(const Problem& body, const Problem& beam) {
  const Problem both = side_by_side(body, beam);
  for (const Index i : {0, 1, 2})
    both.a(i, both.n - 1) = max_abs<double>(body.stored.col_range(i, i + 1)) / 8;
  return both;
}

TEST(Units, AreNotBlamedForRoundingNoiseBesideAFullMatrix) {
  const Problem dam("dam", 90), tied = Units(102, 0, 40, 1).of(constrained(dam, Constraints::ties));
  for (const auto& [sideways, down] : {std::pair(1e3, 1e3), {1e3, 0}, {1e-3, 1e3}, {0, 1e3}}) {
    const Problem beam = beam_on_rollers(5, sideways, down);
    const Problem carried = with_distributed_support(beam_on_rollers(40, sideways, down));
    for (int kind = 0; const Problem& model : {side_by_side(dam, beam), side_by_side(tied, beam),
                                               resting_on(dam, beam), carried, side_by_side(dam, carried)}) {
      ++kind;
      for (const double orders : {0, 40}) {
        for (const bool transpose : {false, true}) {
          EXPECT_NE(climb_ladder(Units(model.n, orders, 0, 1).of(model), transpose).verdict, Verdict::solved)
              << "model " << kind << ", loads " << sideways << " and " << down << ", " << orders
              << " orders, transposed: " << transpose;
        }
      }
    }
  }
}

TEST(Units, DoNotChangeTheAnswerOfAHeldBeamWithRoundingNoiseBesideAFullMatrix) {
  const Problem beam = beam_on_rollers(5, 1e3, 1e3),
                body = constrained(Problem("dam", 90), Constraints::ties);
  beam.a(6, beam.n - 2) = 1, beam.a(7, beam.n - 2) = std::cos(std::numbers::pi / 2);  // it now holds sideways
  const Answer<double> wanted = climb_ladder(beam, false);
  ASSERT_EQ(wanted.verdict, Verdict::solved);
  for (const std::uint64_t seed : {1, 2, 3}) {
    const Problem scaled = Units(body.n, 0, 40, seed).of(body);
    for (const Problem& model : {side_by_side(scaled, beam), resting_on(scaled, beam)}) {
      for (const bool transpose : {false, true}) {
        const Answer<double> answer = climb_ladder(Units(model.n, 40, 0, seed).of(model), transpose);
        ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
        for (Index j = 0; j < beam.n; ++j) EXPECT_NEAR(answer.x(body.n + j, 0), wanted.x(j, 0), 1e-6);
      }
    }
  }
}

// A chain of bars between two walls. Its unknowns are their forces, and then the joints' displacements.
Problem chain_of_bars(Index bars, double compliance) {
  const Problem chain(2 * bars - 1);
  std::fill_n(chain.stored.data, chain.n * chain.n, 0);
  std::fill_n(chain.b.data, chain.n, 0);
  for (Index bar = 0; bar < bars; ++bar) chain.a(bar, bar) = -compliance;
  for (Index joint = bars; joint < chain.n; ++joint) {
    for (const Index side : {0, 1})
      chain.a(joint, joint - bars + side) = chain.a(joint - bars + side, joint) = side ? -1 : 1;
    chain.b(joint, 0) = 1e3 + double(joint);
  }
  return chain;
}

TEST(Units, TheCompliancesOfStiffBarsAreNotTakenForRoundingNoise) {
  const Problem body = constrained(Problem("dam", 90), Constraints::ties);
  const Problem scaled = Units(body.n, 0, 40, 1).of(body);
  const auto expect_solved = [&](std::initializer_list<double> compliances) {
    for (const double compliance : compliances) {
      for (const bool transpose : {false, true}) {
        const Answer<double> answer =
            climb_ladder(side_by_side(scaled, chain_of_bars(10, compliance)), transpose);
        EXPECT_EQ(answer.verdict, Verdict::solved) << compliance << ": " << answer.reason;
      }
    }
  };
  expect_solved({1e-10});
  EXPECTED_TO_FAIL("bug 792: faint entries beside a body in mixed units are taken for noise",
                   expect_solved({1e-12, 1e-13, 1e-14}));
}

TEST(Units, OfEquationsThatLookAlikeAreNotTakenForRoundingNoise) {
  const auto refusals = [](double of_equations) {
    int count = 0;
    for (std::uint64_t seed = 1; seed <= 60; ++seed) {
      const Problem chain = Units(19, of_equations, 40, seed).of(chain_of_bars(10, 1e-6));
      count += climb_ladder(chain, seed % 2 == 0).verdict != Verdict::solved;
    }
    return count;
  };
  EXPECT_EQ(refusals(0), 0);
  EXPECTED_TO_FAIL("bug 792: entries that are faint for their equations' units are taken for noise",
                   EXPECT_EQ(refusals(10), 0));
}

// Its entries fall to 1e-158, and its condition is 1.2.
Problem nearly_diagonal() {
  const Problem model(12);
  for (Index i = 0; i < model.n; ++i) {
    for (Index j = 0; j < model.n; ++j) model.a(i, j) = std::exp(-3.0 * double((i - j) * (i - j)));
    model.b(i, 0) = i == 3;
  }
  return model;
}

TEST(Units, DoNotChangeTheVerdictOnANearlyDiagonalMatrix) {
  const Problem model = nearly_diagonal(),
                body = Units(102, 0, 40, 1).of(constrained(Problem("dam", 90), Constraints::ties));
  const Answer<double> wanted = climb_ladder(model, false);
  ASSERT_EQ(wanted.verdict, Verdict::solved);
  for (const double unit : {1e-20, 1e-30}) {
    Units units(model.n, 0, 0, 1);
    for (Index j = 0; j < model.n; ++j) units.unknowns[j] = j == 10 ? 1 : unit;
    for (const Problem& whole : {units.of(model), side_by_side(units.of(model), body)}) {
      for (const bool transpose : {false, true}) {
        const Answer<double> answer = climb_ladder(whole, transpose);
        ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
        for (Index j = 0; j < model.n; ++j)
          EXPECT_NEAR(answer.x(j, 0) * units.unknowns[j], wanted.x(j, 0), 1e-14);
      }
    }
  }
}

TEST(Units, OfBothSidesDoNotChangeTheVerdictOnANearlyDiagonalMatrix) {
  int refusals = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed)
    refusals += climb_ladder(Units(12, 40, 40, seed).of(nearly_diagonal()), false).verdict != Verdict::solved;
  EXPECTED_TO_FAIL("bug 914: the unit-free scales make it ill-conditioned", EXPECT_EQ(refusals, 0));
}

// Normals that are computed from coordinates have this much.
TEST(Units, AreNotBlamedForNoiseOfManyRoundings) {
  for (const double noise : {1e-14, 6e-14, 1e-12, 1e-11}) {
    const Problem beam = beam_on_rollers(40, 1e3, 0);
    for (Index j = beam.n - 3; const Index node : {0, 20, 39})
      beam.a(3 * node, j++) = node == 20 ? -3 * noise : noise;
    EXPECT_NE(climb_ladder(side_by_side(Problem("dam", 90), beam), false).verdict, Verdict::solved) << noise;
  }
}

TEST(Units, AreNotBlamedForRoundingNoiseAmongUnknownsInMixedUnits) {
  const Problem dam("dam", 90), tied = Units(102, 0, 40, 1).of(constrained(dam, Constraints::ties));
  for (const auto& [sideways, down] : {std::pair(1e3, 1e3), {1e3, 0}, {0, 1e3}}) {
    for (const Index nodes : {5, 40}) {
      const Problem beam = Units(3 * nodes, 0, 40, 1).of(beam_on_rollers(nodes, sideways, down));
      for (const Problem& model : {beam, side_by_side(dam, beam), side_by_side(tied, beam)}) {
        for (const bool transpose : {false, true}) {
          EXPECT_NE(climb_ladder(model, transpose).verdict, Verdict::solved)
              << model.n << " unknowns, loads " << sideways << " and " << down
              << ", transposed: " << transpose;
        }
      }
    }
  }
}

// A beam of eight nodes on rollers, with noise of 1e-14 in most directions, and both sides in mixed units.
TEST(Units, AreNotTakenOutByASweepThatLiftsHalfOfTheNoise) {
  const std::vector<std::tuple<Index, Index, double>> entries{
      {0, 0, 3.7445867875291264e-14},    {0, 1, -9.092526542692101e-07},    {0, 21, 1.4917201914979477},
      {1, 0, 1.6697275671339224e-30},    {1, 1, 55540.35739034394},         {1, 21, 246189923235.68597},
      {2, 1, 107.77690784866951},        {2, 2, 0.02364997292899793},       {3, 0, -3.7445867875291264e-14},
      {3, 1, 9.092526542692101e-07},     {3, 3, 44561.308912393004},        {4, 0, -1.6697275671339224e-30},
      {4, 1, -55540.35739034394},        {4, 4, 963031823370245.4},         {5, 1, 107.77690784866951},
      {5, 2, -0.02364997292899793},      {5, 4, 1868777893401.8193},        {5, 5, 15822873309723.143},
      {6, 3, -44561.308912393004},       {6, 6, 42.812554767701535},        {7, 4, -963031823370245.4},
      {7, 7, 8.267290846449984e-17},     {8, 4, 1868777893401.8193},        {8, 5, -15822873309723.143},
      {8, 7, 1.6042803568111343e-19},    {8, 8, 0.012273157502549883},      {9, 6, -42.812554767701535},
      {9, 9, 3.430942812179367e+17},     {10, 7, -8.267290846449984e-17},   {10, 10, 6522.6751016621265},
      {11, 7, 1.6042803568111343e-19},   {11, 8, -0.012273157502549883},    {11, 10, 12.657350193444563},
      {11, 11, 72115250714399.17},       {12, 9, -3.430942812179367e+17},   {12, 12, 1.6503390523229678e-06},
      {12, 22, -6.671770381622286e-24},  {13, 10, -6522.6751016621265},     {13, 13, 133824198.91149889},
      {13, 22, -3.6703099492323556e-13}, {14, 10, 12.657350193444563},      {14, 11, -72115250714399.17},
      {14, 13, 259687.89240297896},      {14, 14, 92.1941728544208},        {15, 12, -1.6503390523229678e-06},
      {15, 15, 27502404023.829216},      {15, 16, 1.1458972700843317e-31},  {16, 13, -133824198.91149889},
      {16, 15, -8.723209557620748e-09},  {16, 16, 9.84024352073703e-19},    {17, 13, 259687.89240297896},
      {17, 14, -92.1941728544208},       {17, 16, 1.909514214482397e-21},   {17, 17, 3.588167975173108e-21},
      {18, 15, -27502404023.829216},     {18, 16, -1.1458972700843317e-31}, {18, 18, 35735584733734.56},
      {18, 19, 1.434858609367102e-07},   {19, 15, 8.723209557620748e-09},   {19, 16, -9.84024352073703e-19},
      {19, 18, -4.811840624327328e-06},  {19, 19, 2902448.8547098944},      {20, 16, 1.909514214482397e-21},
      {20, 17, -3.588167975173108e-21},  {20, 19, 5632.246126020247},       {20, 20, 2.630637950012327e-23},
      {21, 18, -35735584733734.56},      {21, 19, -1.434858609367102e-07},  {21, 23, 2.944016037299883e-13},
      {22, 18, 4.811840624327328e-06},   {22, 19, -2902448.8547098944},     {22, 23, 0.04858733469979204},
      {23, 19, 5632.246126020247},       {23, 20, -2.630637950012327e-23}};
  const std::array loads{0.0, -13.743126906694227, 0.0, 0.0, -6.012878951929127, 0.0,
                         0.0, -12.85084528781379,  0.0, 0.0, -7.042022513514375, 0.0,
                         0.0, -11.70543809890612,  0.0, 0.0, -8.28076799707073,  0.0,
                         0.0, -10.398147819976822, 0.0, 0.0, -9.630437647551792, 0.0};
  const Problem beam(std::ssize(loads));
  std::fill_n(beam.stored.data, beam.n * beam.n, 0);
  for (const auto& [i, j, entry] : entries) beam.a(i, j) = entry;
  std::ranges::copy(loads, beam.b.data);
  EXPECT_NE(climb_ladder(beam, false).verdict, Verdict::solved);
}

TEST(Units, OfItsUnknownsDoNotChangeTheAnswerOfAHeldBeamWithRoundingNoise) {
  const Problem beam = beam_on_rollers(5, 1e3, 1e3);
  beam.a(6, beam.n - 2) = 1, beam.a(7, beam.n - 2) = std::cos(std::numbers::pi / 2);
  const Answer<double> wanted = climb_ladder(beam, false);
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Units units(beam.n, 0, 40, seed);
    const Answer<double> answer = climb_ladder(units.of(beam), seed % 2 == 0);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    for (Index j = 0; j < beam.n; ++j) EXPECT_NEAR(answer.x(j, 0) * units.unknowns[j], wanted.x(j, 0), 1e-6);
  }
}

TEST(Units, AreNotBlamedForRoundingNoiseAmongEquationsAndUnknownsInMixedUnits) {
  const Answer<double> answer = answer_for_beam_in_mixed_units(1e3, 0);
  EXPECT_TRUE(answer.verdict != Verdict::solved || !answer.warning.empty());
  EXPECTED_TO_FAIL("bug 792: noise that holds a body is taken for a support in small units",
                   EXPECT_NE(answer.verdict, Verdict::solved));
}

TEST(Units, AFloatingBodyWithInexactEntriesIsRefusedOrHasAWarning) {
  const Problem body("unsupported-balanced", 300);
  const Matrix<double> noise = gaussian(body.n, body.n, 1);
  for (Index i = 0; i < body.n; ++i) {
    for (Index j = 0; j < body.n; ++j) body.a(i, j) *= 1 + 1e-6 * noise(i, j);
  }
  const Answer<double> answer = climb_ladder(body, false);
  EXPECTED_TO_FAIL("bug 790: errors in the entries hold a floating body, and no warning tells",
                   EXPECT_TRUE(answer.verdict != Verdict::solved || !answer.warning.empty()));
}

TEST(Verdicts, OnAMatrixThatIsNearlySingularDoNotDependOnTheLoad) {
  std::vector<Verdict> usual, other;
  for (const Index n : {40, 100, 200}) {
    const Problem problem("springs-1e-14", n);
    usual.push_back(climb_ladder(problem, false).verdict);
    for (Index i = 0; i < n; ++i) problem.b(i, 0) = problem.a(i, 0);
    other.push_back(climb_ladder(problem, false).verdict);
  }
  EXPECTED_TO_FAIL("bug 790: from a condition of 1e14, the load decides whether a model is free to move",
                   EXPECT_EQ(other, usual));
}

TEST(UnitFreeScaling, IsTheSameHoweverTheRowsAreSharedOutAndHasTheNormsOfItsMatrix) {
  const ComplexProblem problem =
      Units(103, 560, 20, 1).of(with_phases(constrained(Problem("dam", 100), Constraints::sums)));
  const RowBlock<Complex> a = problem.rows();
  ScalingPasses shared = ScalingPasses::of(a);
  shared.tally = [&](std::span<const Logarithm> scales) {
    ColumnTally upper(a.n), lower(a.n);
    upper.add<Complex>(scales, {a.data, 40, a.n});
    lower.add<Complex>(scales, {a.row(40).data(), a.n - 40, a.n});
    lower.add(ColumnTally::decode(a.n, upper.encode()));
    return lower;
  };
  const Scaling whole = unit_free_scaling(ScalingPasses::of(a), nullptr).scales.of_stored;
  const Scaling in_parts = unit_free_scaling(shared, nullptr).scales.of_stored, ordinary = scaling_of(a);
  EXPECT_EQ(in_parts.row_exponents, whole.row_exponents);
  EXPECT_EQ(in_parts.col_exponents, whole.col_exponents);
  EXPECT_EQ(whole.stated_row_exponents, ordinary.row_exponents);
  EXPECT_EQ(whole.norm_inf_exponent, ordinary.norm_inf_exponent);
  EXPECT_NEAR(whole.norm_inf, ordinary.norm_inf, 1e-12);

  const Matrix<Complex> s = transposed<Complex>(scaled_matrix<Complex>(whole, a));
  const Scaling again = scaling_of<Complex>({s.data, a.n, a.n});
  EXPECT_THAT(again.row_exponents, testing::Each(0));
  EXPECT_THAT(again.col_exponents, testing::Each(0));
  EXPECT_NEAR(whole.norm1 / again.norm1, 1, 1e-4);
}

TEST(UnitFreeScaling, OfASparsePartIsTheSameHoweverTheRowsAreSharedOut) {
  for (const double orders : {0, 40}) {
    const Problem beam = Units(15, 0, orders, 1).of(beam_on_rollers(5, 1, 1));
    const Problem problem = side_by_side(Problem("dam", 90), beam);
    const Matrix<double> stored = transposed<double>(problem.stored);
    const RowBlock<double> a{stored.data, problem.n, problem.n};
    const Scaling of_transpose = TransposedScaling::of(a).of_transpose;
    ScalingPasses shared = ScalingPasses::of(a);
    shared.tally = [&](std::span<const Logarithm> scales) {
      ColumnTally all(a.n);
      for (Index i = 0; i < a.n; ++i) {
        ColumnTally one(a.n);
        one.add<double>(scales, {a.row(i).data(), 1, a.n});
        all.add(ColumnTally::decode(a.n, one.encode()));
      }
      return all;
    };
    EXPECT_EQ(unit_free_scaling(shared, &of_transpose).scales.of_stored.col_exponents,
              unit_free_scaling(ScalingPasses::of(a), &of_transpose).scales.of_stored.col_exponents);
  }
}

}  // namespace
}  // namespace farsolve::numeric
