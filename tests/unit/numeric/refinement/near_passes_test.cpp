// Near products spare exact passes. If they are poor or false, they only cost more of those.
#include <gmock/gmock.h>

#include "numeric/refinement/refinement.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"

namespace farsolve::numeric {
namespace {

// Its near products are those of another matrix. It notes what the exact passes were given.
template <Entry E>
struct Nearly {
  Nearly(const ProblemOf<E>& problem, const ProblemOf<E>& other, double accuracy_of_copy)
      : system(roughly_factored(problem, 1e-3)) {
    if (accuracy_of_copy > 0) system.fine = perturbed_copy(system.scaling, problem.rows(), accuracy_of_copy);
    system.has_near_products = true;
    system.multiply = [&, exactly = system.multiply](View<const E> x, Summation summation) {
      if (!is_by_factors(summation)) return exact.push_back(Matrix<E>::copy_of(x)), exactly(x, summation);
      const auto sums = Products<E>::zeros(x.rows, x.cols, summation);
      multiply_rows<E>(system.scaling, 0, other.rows(), x, sums.signed_sum, sums.absolute_sum);
      return sums;
    };
  }

  // The very x, but for a power of two.
  bool has_seen(View<const E> x) const {
    return std::ranges::any_of(exact, [&](const Matrix<E>& seen) {
      for (Index k = 0; k < seen.cols; ++k) {
        const double unit = modulus(x(0, 0)) / modulus(seen(0, k));
        const auto is_same = [&](E given, E found) { return given * unit == found; };
        if (std::equal(seen.column(k), seen.column(k) + x.rows, x.data, is_same)) return true;
      }
      return false;
    });
  }

  RemoteSystem<E> system;
  std::vector<Matrix<E>> exact;
};

template <Entry E>
ProblemOf<E> with_noise(std::string_view name, Index n, double noise) {
  ProblemOf<E> other(name, n);
  const Vector<double> random = random_vector<double>(n * n, 7);
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j) other.a(i, j) *= 1 + noise * random[i * n + j];
  }
  return other;
}

template <Entry E>
Index exact_passes(std::string_view name, Index n, double noise, double accuracy_of_copy) {
  SCOPED_TRACE(fmt::format("{} with noise of {} and a copy of {}", name, noise, accuracy_of_copy));
  const ProblemOf<E> problem(name, n), other = with_noise<E>(name, n, noise);
  Nearly<E> nearly(problem, other, accuracy_of_copy);
  const Answer<E> answer = find_answer(nearly.system, problem.b);
  const Index passes = std::ssize(nearly.exact);
  nearly.system.has_near_products = false;
  const Answer<E> exact = find_answer(nearly.system, problem.b);
  nearly.exact.resize(passes);
  EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  if (answer.verdict != Verdict::solved) return passes;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 5 * kEpsilon);
  EXPECT_TRUE(nearly.has_seen(answer.x));
  EXPECT_NEAR(std::log2(answer.condition_estimate / exact.condition_estimate), 0, 1);
  return passes;
}

TEST(NearPasses, LeaveOneExactPassIfTheyAreGoodToTheLastBit) {
  for (const double accuracy_of_copy : {1e-9, 5e-7}) {
    EXPECT_EQ(exact_passes<double>("dam", 600, kEpsilon, accuracy_of_copy), 1);
    EXPECT_EQ(exact_passes<Complex>("helmholtz", 500, kEpsilon, accuracy_of_copy), 1);
  }
  EXPECT_LE(exact_passes<double>("bridge", 600, kEpsilon, 0), 2);
}

TEST(NearPasses, OnlyCostExactPassesIfTheyArePoorOrFalse) {
  for (const double noise : {1e-13, 1e-8, 1e-3, 10.0, double(NAN)}) {
    for (const double accuracy_of_copy : {0.0, 1e-9, 5e-7})
      EXPECT_GT(exact_passes<double>("dam", 300, noise, accuracy_of_copy), 1);
  }
}

TEST(NearPasses, LeaveNoXLessAccurateThanUsual) {
  for (double noise = 8 * kEpsilon; noise < 200 * kEpsilon; noise *= 1.5)
    EXPECT_LE(exact_passes<double>("dam", 300, noise, 1e-9), 2);
}

TEST(NearPasses, MayBeCoarseForASlightCorrection) {
  const Problem problem("dam", 600), rough = with_noise<double>("dam", 600, kCoarseness * kEpsilon);
  Nearly finely(problem, problem, 5e-7), coarsely(problem, rough, 5e-7);
  RemoteSystem<double> system = finely.system;
  std::vector<Summation> passes;
  system.multiply = [&](View<const double> x, Summation summation) {
    passes.push_back(summation);
    return (summation == Summation::coarse ? coarsely : finely).system.multiply(x, summation);
  };
  const Answer<double> answer = find_answer(system, problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).componentwise, 3 * kEpsilon);
  EXPECT_EQ(passes, std::vector({Summation::near, Summation::coarse, Summation::working}));
}

TEST(NearPasses, CannotHideThatAMatrixIsSingular) {
  const Problem body("unsupported-balanced", 300);
  for (const double noise : {kEpsilon, 1e-9, 1e-5}) {
    const Problem held = with_noise<double>("unsupported-balanced", 300, noise);
    EXPECT_EQ(find_answer(Nearly(body, held, 1e-9).system, body.b).verdict, Verdict::singular) << noise;
  }
}

TEST(NearPasses, NeedNoSecondSearchToProveThatAMatrixIsSingular) {
  const Problem body("unsupported-balanced", 300);
  const Problem alike = with_noise<double>("unsupported-balanced", 300, kEpsilon);
  Nearly nearly(body, alike, 1e-9);
  const Answer<double> answer = find_answer(nearly.system, body.b);
  EXPECT_EQ(answer.verdict, Verdict::singular);
  nearly.system.has_near_products = false;
  EXPECT_LT(answer.passes, 3 * find_answer(nearly.system, body.b).passes / 2);
}

TEST(NearPasses, CannotMakeAMatrixSingular) {
  const Problem problem("dam", 300);
  Problem singular("dam", 300);
  for (Index i = 0; i < problem.n; ++i) singular.a(i, 17) = 0;
  const Answer<double> answer = find_answer(Nearly(problem, singular, 1e-9).system, problem.b);
  EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
}

TEST(NearPasses, ServeALoadCaseWithoutAWitness) {
  const Problem problem("dam", 600);
  Nearly nearly(problem, problem, 1e-9);
  nearly.system.certificate = find_answer(nearly.system, problem.b).certificate();
  nearly.exact.clear();
  const Answer<double> answer = find_answer(nearly.system, problem.b);
  ASSERT_EQ(nearly.exact.size(), 1);
  ASSERT_EQ(nearly.exact[0].cols, 2);
  EXPECT_EQ(std::count(nearly.exact[0].column(1), nearly.exact[0].column(1) + 600, 1.0), 600);  // the gate's
  EXPECT_TRUE(nearly.has_seen(answer.x));
}

}  // namespace
}  // namespace farsolve::numeric
