#include <gmock/gmock.h>

#include "numeric/gate/gate.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

using testing::HasSubstr;

double relative_error(View<const double> x, View<const double> exact) {
  return distance(x, exact) / max_abs(exact);
}

// Passes each result of `solve` through `damage`.
void tamper(RemoteSystem<double>& system, std::function<void(Op, const Matrix<double>&)> damage) {
  system.solve = [solve = system.solve, damage](Op op, View<const double> b) {
    const Matrix<double> x = solve(op, b);
    damage(op, x);
    return x;
  };
}

// What the gate makes of a given x.
std::pair<bool, Errors> judge(const Problem& problem, View<const double> x) {
  const RemoteSystem<double> system = problem.factored();
  const Gate<double> gate(system);
  Trial<double> trial = gate.scale(std::span(problem.b.data, problem.n));
  for (Index j = 0; j < problem.n; ++j) {
    trial.y[j] = double(std::ldexp(x(j, 0) / trial.unit, -system.scaling.col_exponents[j]));
  }
  const Errors errors = gate.measure(std::array{&trial}).front().errors;
  return {gate.passes(errors), errors};
}

TEST(Gate, RefusesADamWhoseDisplacementsAreAllZeroed) {
  const Problem problem("dam", 600);
  const Matrix<double> x = problem.by_dgesvx().x;
  EXPECT_TRUE(judge(problem, x).first);
  // Metres and pascals: the displacements are the small unknowns.
  for (double& entry : std::span(x.data, problem.n)) entry = std::abs(entry) < 1 ? 0 : entry;
  const auto [passes, errors] = judge(problem, x);
  EXPECT_FALSE(passes);
  EXPECT_GT(errors.componentwise, 0.1);
}

TEST(Gate, RefusesWhatPassesNormwiseOnlyBecauseOfTheUnits) {
  const Problem problem("scaled-rows", 100);
  const Matrix<double> x = problem.by_dgesvx().x;
  const auto faintest = std::ranges::min_element(problem.b.data, problem.b.data + 100, {},
                                                 [](double v) { return std::abs(v); });
  *faintest *= -100;
  const auto [passes, errors] = judge(problem, x);
  EXPECT_LT(errors.normwise, 100 * kEpsilon);
  EXPECT_FALSE(passes);
}

TEST(Gate, RefusesNanAndInfinity) {
  const Problem problem("permutation", 20);
  for (const double poison : {double(NAN), kInfinity}) {
    const Matrix<double> x = problem.by_dgesvx().x;
    x(7, 0) = poison;
    EXPECT_FALSE(judge(problem, x).first);
  }
}

TEST(Gate, ExcusesOnlyRoundingNoiseInARowWhoseTermsVanish) {
  Problem problem("lower-triangular", 20);
  const auto x = gaussian(20, 1, 1);
  x(0, 0) = 0;
  problem.aim_at(x);
  x(0, 0) = 1e-30;
  EXPECT_TRUE(judge(problem, x).first);
  x(0, 0) = 1e-13;
  EXPECT_FALSE(judge(problem, x).first);
}

TEST(Answer, RefusesAStalledFp32SolveThatPassesTheNormwiseBound) {
  Problem problem("condition-1e12", 300);
  const auto exact = gaussian(300, 1, 2);
  problem.aim_at(exact);
  // A nudge along the weakest direction leaves both backward errors inside the bound.
  const Matrix<double> weak = gaussian(300, 1, 3), stalled = Matrix<double>::copy_of(exact);
  SquareLu<double>(adjoint<double>(problem.stored)).solve(Op::plain, weak);
  for (Index j = 0; j < 300; ++j)
    stalled(j, 0) += 3.7 * max_abs<double>(exact) * weak(j, 0) / max_abs<double>(weak);
  ASSERT_LE(problem.errors_of(stalled).normwise, 100 * 300 * kEpsilon);

  RemoteSystem<double> system = problem.factored<float>();
  const Trial<double> scaled = Gate(system).scale(std::span(problem.b.data, 300));
  bool planted = false;
  tamper(system, [&](Op, const Matrix<double>& y) {
    for (Index j = 0; !planted && j < 300; ++j) {
      y(j, 0) = double(std::ldexp(stalled(j, 0) / scaled.unit, -system.scaling.col_exponents[j]));
    }
    planted = true;
  });
  EXPECT_EQ(find_answer(system, problem.b).verdict, Verdict::ill_conditioned);
}

TEST(Answer, RefusesSingularSystemsAlthoughTheirAnswersPassBothBounds) {
  for (const char* family : {"singular-consistent", "unsupported-balanced", "repeated-column"}) {
    for (examples::Seed seed = 1; seed <= 8; ++seed) {
      const Problem problem(family, 200 + 13 * seed, seed);
      const RemoteSystem<double> system = problem.factored();
      const Answer<double> answer = find_answer(system, problem.b);
      EXPECT_NE(answer.verdict, Verdict::solved) << family << " " << seed;
      if (answer.condition_estimate < kInfinity) {
        EXPECT_EQ(answer.verdict, Verdict::singular) << family << " " << seed << answer.reason;
      }
      EXPECT_EQ(find_answer(problem.factored<float>(), problem.b).verdict, Verdict::ill_conditioned);
    }
  }
  const Problem problem("singular-consistent", 200);
  EXPECT_TRUE(judge(problem, problem.by_dgesvx().x).first);
}

TEST(Answer, RefusesASingularSystemWhoseConditionEstimateIsUnderTheThreshold) {
  const Problem problem("singular-consistent", 300);
  RemoteSystem<double> system = problem.factored();
  // Factors of a matrix that is a few roundings away, as a longer factorisation leaves them.
  const Problem nearby("singular-consistent", 300);
  const auto noise = gaussian(300, 300, 4);
  for (Index k = 0; k < 300 * 300; ++k) nearby.stored.data[k] *= 1 + 600 * kEpsilon * noise.data[k];
  system.solve = nearby.factored().solve;
  const Answer<double> answer = find_answer(system, problem.b);
  EXPECT_LT(answer.condition_estimate, 2 / kEpsilon);
  EXPECT_EQ(answer.verdict, Verdict::singular) << answer.reason;
}

TEST(Answer, ToAZeroRightHandSideIsZeroUnlessTheMatrixIsSingular) {
  const auto zero = Matrix<double>::zeros(50, 2);
  const Answer<double> answer = find_answer(Problem("random", 50).factored(), zero);
  ASSERT_EQ(answer.verdict, Verdict::solved);
  EXPECT_EQ(max_abs<double>(answer.x) + answer.backward_error + answer.componentwise_error, 0);
  EXPECT_EQ(find_answer(Problem("singular-consistent", 50).factored(), zero).verdict, Verdict::singular);
}

TEST(Answer, EstimatesTheConditionAndBoundsTheForwardError) {
  for (const char* family :
       {"random", "dam", "condition-1e4", "condition-1e12", "scaled-both", "tridiagonal"}) {
    SCOPED_TRACE(family);
    Problem problem(family, 300);
    const RemoteSystem<double> system = problem.factored();
    const auto exact = problem.natural_x(1, 5), inverse = Matrix<double>::zeros(300, 300);
    problem.aim_at(exact);
    for (Index j = 0; j < 300; ++j) inverse(j, j) = 1;
    SquareLu<double>(scaled_matrix<double>(system.scaling, problem.rows())).solve(Op::plain, inverse);
    const double condition =
        system.scaling.norm1 * LAPACKE_dlange(LAPACK_COL_MAJOR, '1', 300, 300, inverse.data, 300);

    const Answer<double> answer = find_answer(system, problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_GE(answer.condition_estimate, condition / 3);
    EXPECT_LE(answer.condition_estimate, condition * 1.01);
    const double error = distance<double>(answer.x, exact) / max_abs<double>(answer.x);
    EXPECT_GE(answer.forward_error_estimate, error);
    EXPECT_LE(answer.forward_error_estimate, 1e4 * error);
  }
}

TEST(Answer, WarnsOnlyWhenFewDigitsCanBeTrusted) {
  const Problem good("dam", 300), bad("condition-1e12", 300);
  EXPECT_EQ(find_answer(good.factored(), good.b).warning, "");
  EXPECT_THAT(find_answer(bad.factored(), bad.b).warning, HasSubstr("ill-conditioned"));
}

TEST(Answer, BlamesGrownFactorsAndNotTheMatrix) {
  for (const char* family : {"wilkinson", "foster", "wright"}) {
    const Problem problem(family, 800);
    const Answer<double> answer = find_answer(problem.factored(), problem.b);
    EXPECT_EQ(answer.verdict, Verdict::inaccurate) << family << answer.reason;
  }
}

// As a fault in a tile would. Refinement repairs most flips in a mantissa, so each victim also has every
// bit of its sign and exponent flipped.
TEST(Answer, IsRightOrBlamesTheFactorsWhateverBitOfThemIsFlipped) {
  const Problem problem("random", 60);
  const RemoteSystem<double> healthy = problem.factored();
  const Matrix<double> exact = problem.by_dgesvx().x;
  std::mt19937 random(6);
  int refused = 0;
  for (int trial = 0; trial < 64 * 8; ++trial) {
    const ReferenceLu<double> lu(scaled_matrix<double>(healthy.scaling, problem.rows()), 1 + trial % 7,
                                 RowDistribution::cyclic(60, 1, 1, 1));
    RemoteSystem<double> system = healthy;
    system.solve = [&](Op op, View<const double> b) {
      const auto x = Matrix<double>::copy_of(b);
      lu.solve(op, x);
      return x;
    };
    double& victim = const_cast<double&>(lu.factors().data[random() % (60 * 60)]);
    const auto intact = std::bit_cast<std::uint64_t>(victim);
    for (int bit = 0; bit < 64; ++bit) {
      if (bit < 52 && bit != trial % 64) continue;
      SCOPED_TRACE(testing::Message() << "trial " << trial << ", bit " << bit);
      victim = std::bit_cast<double>(intact ^ (1ULL << bit));
      const Answer<double> answer = find_answer(system, problem.b);
      if (answer.verdict == Verdict::solved) {
        EXPECT_LE(relative_error(answer.x, exact), 1e-11);
        EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
      } else {
        EXPECT_EQ(answer.verdict, Verdict::inaccurate) << answer.reason;
        ++refused;
      }
    }
  }
  // Of 6,560 flips. Neither refusing them all nor flipping bits that are never read would pass.
  EXPECT_GT(refused, 800);
  EXPECT_LT(refused, 1400);
}

TEST(Answer, DoesNotCallAMatrixSingularBecauseOneSolveWasDamaged) {
  const Problem problem("random", 60);
  RemoteSystem<double> system = problem.factored();
  tamper(system, [](Op op, const Matrix<double>& x) { x(3, 0) *= op == Op::adjoint ? 0x1p512 : 1; });
  EXPECT_EQ(find_answer(system, problem.b).verdict, Verdict::inaccurate);
}

TEST(Answer, DoesNotCallAnIllConditionedMatrixSingularBecauseOneCorrectionWasDamaged) {
  const Problem problem("one-small-value", 60);
  RemoteSystem<double> system = problem.factored();
  int solves = 0;
  tamper(system, [&](Op, const Matrix<double>& x) { x(3, x.cols - 1) *= ++solves == 2 ? 0x1p128 : 1; });
  EXPECT_EQ(find_answer(system, problem.b).verdict, Verdict::inaccurate);
}

TEST(Answer, SaysSoWhenXLeavesTheRangeOfFp64) {
  for (const auto& [family, load] : {std::pair("tiny", 1e100), {"huge", 1e-100}, {"huge", 1e-19}}) {
    const Problem problem(family, 40);
    std::fill_n(problem.b.data, 40, load);
    const Answer<double> answer = find_answer(problem.factored(), problem.b);
    EXPECT_EQ(answer.verdict, Verdict::unrepresentable) << load;
    EXPECT_THAT(answer.reason, HasSubstr("units"));
  }
}

TEST(Answer, ReportsTheErrorsOfTheRoundedXWhenItIsBarelySubnormal) {
  const Problem problem("huge", 40);
  std::fill_n(problem.b.data, 40, 1e-10);
  const Answer<double> answer = find_answer(problem.factored(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_GT(answer.componentwise_error, 5 * kEpsilon);
  EXPECT_NEAR(answer.componentwise_error, problem.errors_of(answer.x).componentwise, 2 * kEpsilon);
}

TEST(Answer, SolvesColumnsScaledAcrossNearlyAllOfFp64) {
  Problem problem("random", 40);
  for (Index i = 0; i < 40; ++i) {
    for (Index j = 0; j < 40; ++j) problem.a(i, j) = std::ldexp(problem.a(i, j), int(j * 50 - 980));
  }
  const Answer<double> answer = find_answer(problem.factored<float>(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
}

TEST(Answer, TakesRightHandSidesOfAnySize) {
  Problem problem("random", 64);
  problem.b = gaussian(64, 3600, 7);
  for (Index k = 0; k < problem.b.cols; ++k) {
    for (Index i = 0; i < 64; ++i) problem.b(i, k) *= k % 100 == 0 ? 0 : power_of_two(int(k % 1800) - 900);
  }
  const Answer<double> answer = find_answer(problem.factored<float>(), problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
}

Index count_products(RemoteSystem<double> system, View<const double> b, Verdict expected) {
  Index products = 0;
  system.multiply = [&, multiply = system.multiply](View<const double> x, Summation summation) {
    return ++products, multiply(x, summation);
  };
  EXPECT_EQ(find_answer(system, b).verdict, expected);
  return products;
}

TEST(Answer, TakesFewPassesOverTheInput) {
  const Problem dam("dam", 600), random("random", 600), hopeless("large-condition-1e10", 600);
  EXPECT_LE(count_products(dam.factored(), dam.b, Verdict::solved), 2);
  EXPECT_LE(count_products(random.factored(), random.b, Verdict::solved), 2);
  EXPECT_LE(count_products(dam.factored<float>(), dam.b, Verdict::solved), 4);
  EXPECT_LE(count_products(random.factored<float>(), random.b, Verdict::solved), 5);
  EXPECT_LE(count_products(hopeless.factored<float>(), hopeless.b, Verdict::ill_conditioned), 2);
}

// Rounding decides whether any one of them does.
TEST(Answer, OftenConvergesInFp32WhenAFewDirectionsAreBeyondItsReach) {
  int converged = 0;
  for (Index n = 280; n < 320; ++n) {
    const Problem problem("random", n);
    for (Index j = 0; j < n; ++j) problem.a(0, j) = problem.a(1, j) + 1e-6 * problem.a(0, j);
    const Answer<double> low = find_answer(problem.factored<float>(), problem.b);
    if (low.verdict == Verdict::ill_conditioned || low.reason.find("could not measure") != std::string::npos)
      continue;
    const Answer<double> high = find_answer(problem.factored(), problem.b);
    ASSERT_EQ(low.verdict, Verdict::solved) << low.reason;
    EXPECT_LE(relative_error(low.x, high.x), low.forward_error_estimate) << n;
    EXPECT_NEAR(std::log2(low.condition_estimate / high.condition_estimate), 0, 1.6) << n;
    converged += high.condition_estimate > 1e9;
  }
  EXPECT_GE(converged, 3);
}

template <Scalar T = float>
RemoteSystem<double> with_certificate(const Problem& problem, const Answer<double>& earlier) {
  RemoteSystem<double> system = problem.factored<T>();
  system.certificate = earlier.certificate();
  return system;
}

TEST(Certificate, SparesTheEstimateAndChangesNothingThatIsReported) {
  for (const char* family : {"random", "dam", "condition-1e4", "scaled-both", "tiny", "huge"}) {
    SCOPED_TRACE(family);
    Problem problem(family, 200);
    const Answer<double> earlier = find_answer(problem.factored<float>(), problem.b);
    ASSERT_EQ(earlier.verdict, Verdict::solved) << earlier.reason;
    problem.aim_at(problem.natural_x(3, 8));
    const Answer<double> afresh = find_answer(problem.factored<float>(), problem.b);

    RemoteSystem<double> system = with_certificate(problem, earlier);
    tamper(system, [](Op op, const Matrix<double>& x) { EXPECT_TRUE(op == Op::plain && x.cols <= 3); });
    const Answer<double> answer = find_answer(system, problem.b);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
    EXPECT_EQ(answer.condition_estimate, earlier.condition_estimate);
    EXPECT_NEAR(answer.log2_inverse_norm, earlier.log2_inverse_norm, 1e-9);  // to be handed on again
    EXPECT_NEAR(std::log2(answer.forward_error_estimate / afresh.forward_error_estimate), 0, 1);
    EXPECT_EQ(answer.warning.empty(), afresh.warning.empty());
  }
}

TEST(Certificate, DoesNotVouchForFactorsThatWereDamagedSince) {
  const Problem problem("random", 100);
  RemoteSystem<double> system = with_certificate(problem, find_answer(problem.factored<float>(), problem.b));
  for (const double damage : {0.0, 1e30, double(NAN)}) {
    RemoteSystem<double> damaged = system;
    tamper(damaged, [=](Op, const Matrix<double>& x) { x(3, 0) = damage; });
    EXPECT_EQ(find_answer(damaged, problem.b).verdict, Verdict::inaccurate) << damage;
  }
}

// The matrix's job was solved in FP64, and a later one finds FP32 factors that were left behind.
TEST(Certificate, FromFp64DoesNotMakeFp32FactorsGoodEnough) {
  const Problem problem("condition-1e12", 300);
  const Answer<double> earlier = find_answer(problem.factored(), problem.b);
  ASSERT_EQ(earlier.verdict, Verdict::solved) << earlier.reason;
  EXPECT_EQ(find_answer(with_certificate(problem, earlier), problem.b).verdict, Verdict::ill_conditioned);
}

TEST(Certificate, IsIgnoredInFp64) {
  const Problem regular("random", 200), singular("singular-consistent", 200);
  const Answer<double> earlier = find_answer(regular.factored(), regular.b);
  RemoteSystem<double> system = with_certificate<double>(singular, earlier);
  system.certificate->scales = fingerprint_of(system.scaling);
  EXPECT_EQ(find_answer(system, singular.b).verdict, Verdict::singular);
}

TEST(Certificate, AnswersZeroRightHandSidesAndRefusesNonFiniteOnesWithoutASolve) {
  const Problem problem("random", 50);
  RemoteSystem<double> system = with_certificate(problem, find_answer(problem.factored<float>(), problem.b));
  tamper(system, [](Op, const Matrix<double>&) { ADD_FAILURE(); });
  const auto b = Matrix<double>::zeros(50, 2);
  const Answer<double> answer = find_answer(system, b);
  ASSERT_EQ(answer.verdict, Verdict::solved);
  EXPECT_EQ(answer.x.cols, 2);
  EXPECT_EQ(max_abs<double>(answer.x), 0);
  b(7, 1) = NAN;
  EXPECT_EQ(find_answer(system, b).verdict, Verdict::unrepresentable);
}

}  // namespace
}  // namespace farsolve::numeric
