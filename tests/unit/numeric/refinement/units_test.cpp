// With its scales stated, a system has the same verdict and the same answer in any units.
#include <gmock/gmock.h>

#include "tests/unit/numeric/refinement/exact.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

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

constexpr std::array<std::pair<double, double>, 7> kOrders{
    {{0, 0}, {40, 0}, {0, 40}, {10, 10}, {10, 40}, {40, 40}, {80, 80}}};

// Shows `check` each answer, with x in the model's own units. `sizes` are its unknowns' in those.
template <Entry E>
void solve_in_any_units(const ProblemOf<E>& model, const std::vector<double>& sizes, std::uint64_t seed,
                        const auto& check) {
  for (const auto& [rows, columns] : kOrders) {
    for (const bool transpose : {false, true}) {
      SCOPED_TRACE(
          fmt::format("{} unknowns, {} and {} orders, transposed: {}", model.n, rows, columns, transpose));
      const Units units(model.n, rows, columns, ++seed);
      JobOptions options{.transpose = transpose, .low_rank = seed % 3 == 0};
      for (Index j = 0; j < model.n; ++j) options.scales.push_back(sizes[j] / units.unknowns[j]);
      Answer<E> answer = climb_ladder(units.of(model), options);
      if (answer.verdict == Verdict::solved) answer.x = units.restored<E>(answer.x);
      check(answer);
    }
  }
}

// As an engineer knows them: a traction is 10¹⁰ times a displacement. The first rows are those of the body.
template <Entry E>
std::vector<double> typical_sizes(const ProblemOf<E>& model, Index body_rows) {
  std::vector<double> sizes(model.n, 1);
  for (Index j = 0; j < body_rows; ++j) {
    if (max_abs<E>(model.stored.block(j, 0, 1, body_rows)) < 1e-5) sizes[j] = 1e10;
  }
  for (Index j = body_rows; body_rows > 0 && j < model.n; ++j) {
    if (model.a(j, j) == E(-1)) sizes[j] = 1e10;  // a sum of tractions
  }
  return sizes;
}

template <Entry E>
void expect_same_answer_in_any_units(const ProblemOf<E>& model, Index body_rows, std::uint64_t seed) {
  const std::vector<double> sizes = typical_sizes(model, body_rows);
  const Answer<E> wanted = climb_ladder(model, {.scales = sizes});
  ASSERT_EQ(wanted.verdict, Verdict::solved) << wanted.reason;
  solve_in_any_units(model, sizes, seed, [&](const Answer<E>& answer) {
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(model.errors_of(answer.x).guarded, 100 * model.n * kEpsilon);
    double error = 0, size = 0;
    for (Index j = 0; j < model.n; ++j) {
      error = std::max(error, modulus(answer.x(j, 0) - wanted.x(j, 0)) / sizes[j]);
      size = std::max(size, modulus(wanted.x(j, 0)) / sizes[j]);
    }
    EXPECT_LE(error / size, std::max(1e-14, 10 * kEpsilon * answer.condition_estimate));
  });
}

void expect_refused_in_any_units(const Problem& model, Index body_rows = 0) {
  EXPECT_NE(climb_ladder(model).verdict, Verdict::solved) << model.n << " unknowns, and no scales";
  solve_in_any_units(model, typical_sizes(model, body_rows), model.n,
                     [](const Answer<double>& answer) { EXPECT_NE(answer.verdict, Verdict::solved); });
}

TEST(Units, DoNotChangeTheAnswerOfASupportedModel) {
  std::uint64_t seed = 0;
  for (const char* family : {"dam", "bridge", "thin-walled", "penalty-supports", "springs-1e-10"}) {
    for (const Constraints kind : kConstraints) {
      SCOPED_TRACE(fmt::format("{} with constraints {}", family, int(kind)));
      const Problem model = constrained(Problem(family, 150), kind);
      expect_same_answer_in_any_units(model, 150, seed += 100);
      if (kind == Constraints::ties) expect_same_answer_in_any_units(with_phases(model), 150, seed += 100);
    }
  }
}

TEST(Units, DoNotChangeTheAnswerOfASparseSystem) {
  for (const char* family : {"tridiagonal", "arrow", "sparse", "lower-triangular", "permutation"}) {
    for (const Index n : {1, 2, 7, 50, 200}) {
      SCOPED_TRACE(fmt::format("{} {}", family, n));
      expect_same_answer_in_any_units(Problem(family, n), 0, n);
    }
  }
}

TEST(Units, ThatHideAnAnswerAreNamedInTheRefusal) {
  const Problem model = constrained(Problem("dam", 150), Constraints::ties);
  EXPECT_THAT(climb_ladder(Units(model.n, 40, 40, 1).of(model)).reason, testing::HasSubstr("--scales"));
}

TEST(Units, DoNotMakeAFloatingBodyPass) {
  for (const char* family :
       {"unsupported-balanced", "unsupported-unbalanced", "unsupported-noisy", "springs-1e-14",
        "singular-consistent", "half-rank-consistent", "repeated-column"}) {
    SCOPED_TRACE(family);
    const Problem body(family, 300);
    for (const Problem& model : {body, constrained(body, Constraints::sums),
                                 side_by_side(constrained(Problem("dam", 90), Constraints::ties), body)}) {
      expect_refused_in_any_units(model);
      for (const double orders : {10, 40}) {
        for (const bool transpose : {false, true})
          EXPECT_NE(climb_ladder(Units(model.n, orders, orders, 1).of(model), {transpose}).verdict,
                    Verdict::solved)
              << orders;
      }
    }
  }
}

// With a random load, x is huge beside most of it.
TEST(Units, DoNotExcuseALargeResidualInALoadedEquationOfAnIllConditionedMatrix) {
  for (Problem problem : {Problem("vandermonde", 40, 40), Problem("kahan", 600, 600)}) {
    problem.b = gaussian(problem.n, 1, 1);
    EXPECT_THAT(climb_ladder(problem).verdict, testing::AnyOf(Verdict::singular, Verdict::undetermined));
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

TEST(Units, DoNotMakeRoundingNoiseHoldABeam) {
  const Problem dam("dam", 90), tied = constrained(dam, Constraints::ties);
  for (const auto& [sideways, down] : {std::pair(1e3, 1e3), {1e3, 0}, {1e-3, 1e3}, {0, 1e3}}) {
    SCOPED_TRACE(fmt::format("loads {} and {}", sideways, down));
    for (const Index nodes : {3, 5, 40}) expect_refused_in_any_units(beam_on_rollers(nodes, sideways, down));
    const Problem beam = beam_on_rollers(5, sideways, down);
    const Problem carried = with_distributed_support(beam_on_rollers(40, sideways, down));
    expect_refused_in_any_units(carried);
    for (const Problem& model : {side_by_side(dam, beam), side_by_side(tied, beam), resting_on(dam, beam),
                                 side_by_side(dam, carried)})
      expect_refused_in_any_units(model, dam.n);
  }
}

TEST(Units, DoNotMakeRoundingNoiseHoldABeamWhoseScalesAreNotStated) {
  const Problem dam("dam", 90), tied = Units(102, 0, 40, 1).of(constrained(dam, Constraints::ties));
  for (const auto& [sideways, down] : {std::pair(1e3, 1e3), {1e3, 0}, {1e-3, 1e3}, {0, 1e3}}) {
    const Problem carried = with_distributed_support(beam_on_rollers(40, sideways, down));
    for (const Problem& model :
         {resting_on(dam, beam_on_rollers(5, sideways, down)), carried, side_by_side(dam, carried)}) {
      for (const bool transpose : {false, true})
        EXPECT_NE(climb_ladder(Units(model.n, 40, 0, 1).of(model), {transpose}).verdict, Verdict::solved);
    }
    for (const auto& [nodes, rows, columns] :
         {std::tuple(5, 40, 0), {40, 40, 0}, {5, 0, 40}, {40, 0, 40}, {5, 40, 40}}) {
      const Problem beam = Units(3 * nodes, rows, columns, 1).of(beam_on_rollers(nodes, sideways, down));
      for (const Problem& model : {beam, side_by_side(dam, beam), side_by_side(tied, beam)}) {
        for (const bool transpose : {false, true}) {
          EXPECT_NE(climb_ladder(model, {transpose}).verdict, Verdict::solved) << fmt::format(
              "{} unknowns, loads {} and {}, {} and {} orders", model.n, sideways, down, rows, columns);
        }
      }
    }
  }
}

// Normals that are computed from coordinates have this much.
TEST(Units, DoNotMakeNoiseOfManyRoundingsHoldABeam) {
  for (const double noise : {1e-14, 6e-14, 1e-12, 1e-11}) {
    const Problem beam = beam_on_rollers(40, 1e3, 0);
    for (Index j = beam.n - 3; const Index node : {0, 20, 39})
      beam.a(3 * node, j++) = node == 20 ? -3 * noise : noise;
    const Problem model = side_by_side(Problem("dam", 90), beam);
    const Answer<double> answer = climb_ladder(model);
    if (answer.verdict != Verdict::solved) continue;
    // Rollers that lean by so much do hold it, to the accuracy that is promised.
    EXPECT_GE(noise, 1e-11);
    EXPECT_TRUE(model.is_trusted_by_lapack());
    EXPECT_LE(ExactSolution(model).error_of(answer.x), std::min(1e-10, answer.forward_error_estimate));
    EXPECT_THAT(answer.warning, testing::HasSubstr("missing supports"));
  }
}

// A beam of eight nodes on rollers, with noise of 1e-14 in most directions, and both sides in mixed units.
TEST(Units, DoNotMakeNoiseInMostDirectionsHoldABeam) {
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
  EXPECT_NE(climb_ladder(beam).verdict, Verdict::solved);
}

TEST(Units, DoNotChangeTheAnswerOfAHeldBeamWithRoundingNoise) {
  const Problem beam = beam_on_rollers(5, 1e3, 1e3),
                body = constrained(Problem("dam", 90), Constraints::ties);
  beam.a(6, beam.n - 2) = 1, beam.a(7, beam.n - 2) = std::cos(std::numbers::pi / 2);  // it now holds sideways
  for (const std::uint64_t seed : {100, 200, 300}) {
    expect_same_answer_in_any_units(beam, 0, seed);
    for (const Problem& model : {side_by_side(body, beam), resting_on(body, beam)})
      expect_same_answer_in_any_units(model, 90, seed);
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

TEST(Units, DoNotChangeTheAnswerOfAChainOfStiffBars) {
  const Problem body = constrained(Problem("dam", 90), Constraints::ties);
  for (const double compliance : {1e-10, 1e-12, 1e-13, 1e-14}) {
    SCOPED_TRACE(compliance);
    const Problem model = side_by_side(body, chain_of_bars(10, compliance));
    std::vector<double> sizes = typical_sizes(model, 90);
    std::fill_n(sizes.begin() + body.n, 10, 1 / compliance);
    solve_in_any_units(model, sizes, 1, [&](const Answer<double>& answer) {
      ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
      EXPECT_LE(model.errors_of(answer.x).guarded, 100 * model.n * kEpsilon);
    });
  }
  for (std::uint64_t seed = 1; seed <= 60; ++seed)
    expect_same_answer_in_any_units(chain_of_bars(10, 1e-6), 0, 100 * seed);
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

TEST(Units, DoNotChangeTheAnswerOfANearlyDiagonalMatrix) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed)
    expect_same_answer_in_any_units(nearly_diagonal(), 0, 100 * seed);
  expect_same_answer_in_any_units(
      side_by_side(constrained(Problem("dam", 90), Constraints::ties), nearly_diagonal()), 90, 1);
}

TEST(StatedScaling, IsTheUsualOneOfTheMatrixInThoseUnitsAndHasTheNormOfTheStoredOne) {
  const ComplexProblem model = with_phases(constrained(Problem("dam", 100), Constraints::sums));
  const Units units(model.n, 300, 250, 1);
  const ComplexProblem problem = units.of(model);
  std::vector<double> sizes;
  for (const double unit : units.unknowns) sizes.push_back(3 / unit);
  const Scaling usual = scaling_of(model.rows()), stored = scaling_of(problem.rows());
  const Matrix<Complex> turned = transposed<Complex>(problem.stored);
  for (const Scaling& found :
       {stated_scaling(ScalingPasses::of(problem.rows()), size_exponents_of(sizes), false).of_stored,
        stated_scaling(ScalingPasses::of<Complex>({turned.data, model.n, model.n}), size_exponents_of(sizes),
                       true)
            .of_transpose}) {
    EXPECT_EQ(distance<Complex>(scaled_matrix<Complex>(found, problem.rows()),
                                scaled_matrix<Complex>(usual, model.rows())),
              0);
    EXPECT_NEAR(found.norm1 / usual.norm1, 1, 1e-12);
    EXPECT_EQ(found.norm_inf_exponent, stored.norm_inf_exponent);
    EXPECT_NEAR(found.norm_inf, stored.norm_inf, 1e-12);
  }
}

}  // namespace
}  // namespace farsolve::numeric
