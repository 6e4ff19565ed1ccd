#include <gmock/gmock.h>

#include "numeric/refinement/corrector.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

namespace farsolve::numeric {
namespace {

using examples::Nature;

template <Entry E>
RemoteSystem<E> with_copy(const ProblemOf<E>& problem, double tolerance = 1e-3, double accuracy = 1e-9) {
  RemoteSystem<E> system = roughly_factored(problem, tolerance);
  system.fine = perturbed_copy(system.scaling, problem.rows(), accuracy);
  return system;
}

template <Entry E>
void expect_right(const ProblemOf<E>& problem, const Answer<E>& answer, Index most_passes) {
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
  EXPECT_LE(answer.passes, most_passes);
}

template <Entry E>
void expect_as_good_as_dense(const ProblemOf<E>& problem, Index most_passes) {
  const Answer<E> dense = find_answer(problem.factored(64), problem.b);
  for (const bool transpose : {false, true}) {
    const Answer<E> answer =
        Ladder(problem, {.transpose = transpose, .low_rank = true, .fine_copy = true}).first_rung();
    expect_right(problem, answer, most_passes);
    EXPECT_NEAR(std::log2(answer.condition_estimate / dense.condition_estimate), 0, 1);
  }
}

TEST(FineCopy, LeavesTwoPassesToAWellConditionedSystemWithItsProbeAndCondition) {
  expect_as_good_as_dense(Problem("dam", 600), 2);
  expect_as_good_as_dense(Problem("bridge", 600), 2);
  expect_as_good_as_dense(ComplexProblem("helmholtz", 500), 2);
  expect_as_good_as_dense(Problem("thin-walled", 600), 3);
}

TEST(FineCopy, LetsTheFirstPassOfManyLoadsCarrySinglePrecision) {
  Problem problem("dam", 600);
  RemoteSystem<double> system = with_copy(problem);
  const Answer<double> first = find_answer(system, problem.b);
  system.certificate = first.certificate();
  problem.aim_at(problem.natural_x(20, 1));
  std::vector<bool> narrow;
  system.multiply = [&, multiply = system.multiply](View<const double> x, Summation summation) {
    narrow.push_back(std::all_of(x.data, x.data + x.rows * x.cols, [](double v) { return v == float(v); }));
    return multiply(x, summation);
  };
  expect_right(problem, find_answer(system, problem.b), 2);
  EXPECT_EQ(narrow, std::vector({true, false}));
}

template <Entry E>
void expect_a_light_middle_pass(const ProblemOf<E>& problem) {
  RemoteSystem<E> system = with_copy(problem, 1e-3, 5e-7);
  std::vector<Summation> passes;
  system.multiply = [&, multiply = system.multiply](View<const E> x, Summation summation) {
    passes.push_back(summation);
    const Products<E> products = multiply(x, summation);
    if (summation != Summation::only_signed) return products;
    for (const double number : as_reals(std::span(x.data, x.rows * x.cols))) EXPECT_EQ(number, float(number));
    std::ranges::fill(products.absolute_sum.buffer().template as<double>(), NAN);
    return products;
  };
  expect_right(problem, find_answer(system, problem.b), 3);
  EXPECT_EQ(passes, std::vector({Summation::working, Summation::only_signed, Summation::working}));
}

TEST(FineCopy, OfSixDigitsNeedsOnlyALightPassBeforeTheGate) {
  expect_a_light_middle_pass(Problem("dam", 600));
  expect_a_light_middle_pass(ComplexProblem("helmholtz", 500));
}

// The copy has that row exactly, as it has any whose entries all lie near the diagonal.
Index passes_with_a_faint_row(Index row, double share) {
  Problem problem("dam", 600);
  const double usual = std::abs(find_answer(with_copy(problem, 1e-3, 5e-7), problem.b).x(row, 0));
  for (Index j = 0; j < problem.n; ++j) problem.a(row, j) = j == row ? problem.a(row, j) : 0;
  problem.b(row, 0) = share * usual * problem.a(row, row);
  RemoteSystem<double> system = with_copy(problem, 1e-3, 5e-7);
  const double entry =
      std::ldexp(problem.a(row, row), system.scaling.row_exponents[row] + system.scaling.col_exponents[row]);
  system.fine->multiply = [=, multiply = system.fine->multiply](Op op, View<const double> y) {
    const auto product = multiply(op, y);
    for (Index k = 0; op == Op::plain && k < y.cols; ++k) (*product)(row, k) = entry * y(row, k);
    return product;
  };
  const Answer<double> answer = find_answer(system, problem.b);
  EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  return answer.passes;
}

TEST(FineCopy, OfSixDigitsNeedsNoFurtherPassForAFaintRowThatItHasExactly) {
  for (const Index row : {17, 301}) {
    for (const double share : {1e-6, 1e-7})
      EXPECT_EQ(passes_with_a_faint_row(row, share), 3) << row << " " << share;
  }
}

TEST(FineCopy, RefinesBeforeItNeedsTheCertificateAndTakesNoDoubtfulOne) {
  const Problem problem("dam", 300), body("unsupported-balanced", 300);
  RemoteSystem<double> system = with_copy(problem);
  const Answer<double> first = find_answer(system, problem.b);
  Index passes = 0;
  system.before_pass = [&](const auto&) { ++passes; };
  system.await_certificate = [&] {
    EXPECT_EQ(passes, 2);
    return first.certificate();
  };
  const Answer<double> later = find_answer(system, problem.b);
  expect_right(problem, later, 2);
  EXPECT_EQ(later.condition_estimate, first.condition_estimate);

  system = with_copy(body);
  system.await_certificate = [&] {
    return Certificate{1e15, 50, {}, fingerprint_of(system.scaling), {17, 7}};
  };
  EXPECT_EQ(find_answer(system, body.b).verdict, Verdict::singular);
}

TEST(FineCopy, FindsExactZerosInTwoOrThreePasses) {
  Problem held("dam", 600);
  for (Index i = 0; i < held.n; i += 7) {
    std::fill_n(&held.a(i, 0), held.n, 0);
    held.a(i, i) = 1, held.b(i, 0) = 0;
  }
  expect_right(held, find_answer(with_copy(held), held.b), 2);

  ComplexProblem patch("helmholtz", 500);
  const auto x = Matrix<Complex>::zeros(patch.n, 5);
  for (Index k = 0; k < x.cols; ++k) x(90 * k, k) = 0.3;
  patch.aim_at(x);
  expect_right(patch, find_answer(with_copy(patch), patch.b), 3);
}

TEST(FineCopy, GivesTheRowsOfPenaltiesAllTheirDigits) {
  const Problem problem("penalty-supports", 600);
  expect_right(problem, find_answer(with_copy(problem), problem.b), 6);
}

TEST(FineCopy, MakesFactorsServeThatAreTooRoughWithoutIt) {
  const Problem problem("thin-walled", 900);
  RemoteSystem<double> system = with_copy(problem, 3e-2);
  expect_right(problem, find_answer(system, problem.b), 4);
  system.direction_bytes = 256 * problem.n * sizeof(double);  // as at the largest order
  expect_right(problem, find_answer(system, problem.b), 4);
  system.fine.reset();
  EXPECT_EQ(find_answer(system, problem.b).verdict, Verdict::too_rough);
}

void expect_damage_to_cost_only_passes(double accuracy) {
  const Problem problem("dam", 300);
  const RemoteSystem<double> healthy = with_copy(problem, 1e-3, accuracy);
  const Answer<double> expected = find_answer(healthy, problem.b);
  using Product = std::optional<Matrix<double>>;
  const auto times = [](double factor) {
    return [=](Product& product) {
      for (double& entry : product->buffer().as<double>()) entry *= factor;
    };
  };
  const std::vector<std::function<void(Product&)>> damages = {
      times(0),
      times(-1),
      times(1e-200),
      times(1e200),
      times(NAN),
      times(1.001),
      [](Product& product) { product.reset(); },
      [](Product& product) { product = gaussian(product->rows, product->cols, 1); },
      [](Product& product) { product = Matrix<double>::zeros(1, 1); },
      [](Product& product) { (*product)(7, 0) = 0; }};
  for (std::size_t kind = 0; kind < damages.size(); ++kind) {
    for (const auto& [first, last] : {std::pair(1, 1000), {1, 1}, {2, 2}, {4, 1000}, {5, 5}}) {
      SCOPED_TRACE(fmt::format("damage {}, in calls {} to {}", kind, first, last));
      RemoteSystem<double> system = healthy;
      system.fine->multiply = [&, calls = 0, first = first, last = last](Op op,
                                                                         View<const double> y) mutable {
        Product product = healthy.fine->multiply(op, y);
        if (++calls >= first && calls <= last) damages[kind](product);
        return product;
      };
      const Answer<double> answer = find_answer(system, problem.b);
      expect_right(problem, answer, 50);
      EXPECT_NEAR(std::log2(answer.condition_estimate / expected.condition_estimate), 0, 1);
    }
  }
}

TEST(FineCopy, ThatIsWrongOrGoesAwayCostsOnlyPasses) {
  for (const double accuracy : {1e-9, 1e-6}) expect_damage_to_cost_only_passes(accuracy);
}

// The copy and the factors are those of a regular matrix.
TEST(FineCopy, OfAHeldBodyDoesNotHoldAFloatingOne) {
  for (const double deviation : {1e-9, 1e-6, 1e-3}) {
    Problem body("unsupported-balanced", 300);
    body.aim_at(gaussian(body.n, 1, 1));
    const Problem held = with_noise(Problem("unsupported-balanced", 300), deviation);
    RemoteSystem<double> system = roughly_factored(held);
    system.fine = perturbed_copy(system.scaling, held.rows());
    system.multiply = local_system<double>(body.rows(), system.scaling, 0, {}).multiply;
    EXPECT_THAT(find_answer(system, body.b).verdict,
                testing::AnyOf(Verdict::singular, Verdict::ill_conditioned));
  }
}

TEST(FineCopy, FindsTheConditionOfASoftMotionThatTheFactorsKnowNothingOf) {
  for (const double softness : {1e-4, 1e-7}) {
    for (std::uint64_t seed = 2; seed < 8; ++seed) {
      const Problem problem("dominant", 200, seed);
      RemoteSystem<double> system = roughly_factored(problem);
      for (Index j = 0; j < problem.n; ++j) problem.a(3, j) = problem.a(4, j) + softness * problem.a(3, j);
      const RemoteSystem<double> dense = problem.factored();
      system.scaling = dense.scaling, system.multiply = dense.multiply, system.seed = seed;
      system.fine = perturbed_copy(system.scaling, problem.rows());
      const Answer<double> answer = find_answer(system, problem.b);
      ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
      const Answer<double> expected = find_answer(dense, problem.b);
      EXPECT_NEAR(std::log2(answer.condition_estimate / expected.condition_estimate), 0, 1);
      EXPECT_GE(answer.forward_error_estimate, expected.forward_error_estimate / 10);
    }
  }
}

// The factors take another motion for the weakest. So does the copy, or else the iteration is on the stored
// matrix.
TEST(FineCopy, ThatHidesTheWeakestMotionLeavesTheConditionToExactProducts) {
  for (std::uint64_t seed = 2; seed < 8; ++seed) {
    const auto softened = [seed](double softness) {
      const Problem problem("dominant", 200, seed);
      for (Index j = 0; j < problem.n; ++j) {
        problem.a(3, j) = problem.a(4, j) + softness * problem.a(3, j);
        problem.a(10, j) = problem.a(11, j) + 1e-5 * problem.a(10, j);
      }
      return problem;
    };
    const Problem problem = softened(1e-7), stiffer = softened(1e-3);
    const RemoteSystem<double> dense = problem.factored();
    const double condition = find_answer(dense, problem.b).condition_estimate;
    RemoteSystem<double> system = with_copy(stiffer, 0);
    system.scaling = dense.scaling, system.multiply = dense.multiply, system.seed = seed;
    system.multiply_adjoint = [&](View<const double> y) {
      AdjointProducts<double> products(dense.scaling, y, Summation::working);
      products.add_rows({0, problem.n}, 0, problem.rows());
      return products.sums().signed_sum;
    };
    for (const bool has_copy : {true, false}) {
      if (!has_copy) system.fine.reset(), system.ties = {[](Op, bool, View<double>) {}, 1e4};
      const Answer<double> answer = find_answer(system, problem.b);
      ASSERT_EQ(answer.verdict, Verdict::solved) << seed << ": " << answer.reason;
      EXPECT_NEAR(std::log2(answer.condition_estimate / condition), 0, 1) << seed << ", copy " << has_copy;
    }
  }
}

template <Entry E>
void expect_no_false_verdict(const examples::Family& family) {
  for (const Index n : {1, 2, 7, 40, 150}) {
    if (!examples::make_example(family.name, n, 1)) continue;
    SCOPED_TRACE(fmt::format("{}, n = {}", family.name, n));
    const ProblemOf<E> problem(family.name, n);
    const Answer<E> answer = find_answer(with_copy(problem), problem.b);
    if (answer.verdict == Verdict::singular) {
      EXPECT_NE(family.nature, Nature::regular) << answer.reason;
    }
    if (answer.verdict != Verdict::solved) continue;
    EXPECT_NE(family.nature, Nature::singular);
    EXPECT_LE(problem.errors_of(answer.x).componentwise, 10 * kEpsilon);
  }
}

TEST(FineCopy, NeitherSolvesASingularFamilyNorCallsARegularOneSingular) {
  for (const examples::Family& family : examples::catalogue()) expect_no_false_verdict<double>(family);
  for (const examples::Family& family : examples::catalogue(pb::COMPLEX128))
    expect_no_false_verdict<Complex>(family);
}

// Here one row is out of the copy's reach, which stands for the rounding that ties magnify.
TEST(FineCopy, IsKeptWhenAResidualWithTiesStopsFallingAtItsRounding) {
  const Problem problem("dam", 300);
  RemoteSystem<double> system = roughly_factored(problem);
  system.ties = {[](Op, bool, View<double>) {}, 1e8};
  system.fine = perturbed_copy(system.scaling, problem.rows(), 1e-9);
  system.fine->multiply = [multiply = system.fine->multiply](Op op, View<const double> y) {
    const auto images = multiply(op, y);
    return (*images)(0, 0) = 0, images;
  };
  const Corrector<double>::Request insatiable{0, [](double) { return [](auto, auto) { return false; }; }};
  for (const double floor : {1e-12, 1e-6}) {
    const Matrix<double> load = gaussian(problem.n, 1, 1);
    load(0, 0) = floor;
    Corrector<double> corrector(system, 1);
    corrector.correct(load, {&insatiable, 1});
    EXPECT_EQ(corrector.has_stalled(), floor == 1e-6);
  }
}

}  // namespace
}  // namespace farsolve::numeric
