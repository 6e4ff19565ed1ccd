// A search with a certificate ends as one without.
#include <gmock/gmock.h>

#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

template <Scalar T>
RemoteSystem<double> with_adjoint(const Problem& problem) {
  RemoteSystem<double> system = problem.factored<T>();
  system.multiply_adjoint = [problem, scaling = system.scaling](View<const double> y) {
    AdjointProducts<double> products(scaling, y);
    products.add_rows({0, problem.n}, 0, problem.rows());
    return products.sums().signed_sum;
  };
  return system;
}

TEST(Certificate, ServesOnlyTheScalesThatItWasMadeIn) {
  const Problem problem("condition-1e4", 100);
  RemoteSystem<double> system = problem.factored<float>();
  const Answer<double> fresh = find_answer(system, problem.b);
  Scaling other = system.scaling;
  other.col_exponents[7] += 20;
  for (const std::uint64_t scales : {fingerprint_of(other), std::uint64_t(0)}) {
    system.certificate = fresh.certificate();
    system.certificate->scales = scales, system.certificate->log2_inverse_norm -= 20;
    EXPECT_EQ(find_answer(system, problem.b).forward_error_estimate, fresh.forward_error_estimate);
  }
}

// Its columns sum to zero, but for noise. Its rows do not.
Problem body_with_noise(Index n) {
  const Problem body(n);
  const Matrix<double> noise = gaussian(n, n, 1);
  for (Index j = 0; j < n; ++j) {
    double sum = 0;
    for (Index i = 0; i < n; ++i) {
      const double s = double(i) / double(n), t = double(j) / double(n);
      sum += body.a(i, j) = i == j ? 0 : -(1 + s) * (2 - t) / std::pow(1 + 50 * std::abs(s - t), 2);
    }
    body.a(j, j) = -sum;
    for (Index i = 0; i < n; ++i) body.a(i, j) *= 1 + 1e-5 * noise(i, j);
  }
  return body;
}

template <Scalar T>
void expect_that_the_second_load_is_refused() {
  const Problem pair = side_by_side(Problem("dominant", 300), body_with_noise(200));
  const Matrix<double> on_both = gaussian(pair.n, 1, 2), on_first = gaussian(pair.n, 1, 3);
  std::fill_n(&on_first(300, 0), 200, 0);
  RemoteSystem<double> system = with_adjoint<double>(pair);
  system.factor_roundoff = kEpsilonOf<T> / 2;
  const Answer<double> fresh = find_answer(system, on_both), first = find_answer(system, on_first);
  ASSERT_EQ(fresh.verdict, Verdict::undetermined);
  ASSERT_EQ(first.verdict, Verdict::solved) << first.reason;
  RemoteSystem<double> waiting = system;
  waiting.await_certificate = [&] { return first.certificate(); };
  system.certificate = first.certificate();
  EXPECT_EQ(find_answer(system, on_both).reason, fresh.reason);
  EXPECT_EQ(find_answer(waiting, on_both).reason, fresh.reason);
}

TEST(Certificate, FromALoadThatLeavesAFloatingBodyAloneDoesNotLetAnotherMoveIt) {
  expect_that_the_second_load_is_refused<float>();
  expect_that_the_second_load_is_refused<double>();
}

TEST(Certificate, KeepsTheWarningAboutNumbersThatMayBeAPrint) {
  const Problem problem = saved_as("{:.2e}", Problem("random", 100));
  RemoteSystem<double> system = with_adjoint<float>(problem);
  system.entry_errors.scrutiny = Scrutiny::short_numbers;
  const Answer<double> fresh = find_answer(system, problem.b);
  ASSERT_THAT(fresh.warning, testing::HasSubstr("good to"));
  ASSERT_LE(fresh.digits_needed, 7);
  system.certificate = fresh.certificate();
  const Answer<double> later = find_answer(system, problem.b);
  EXPECT_EQ(later.warning, fresh.warning);
  EXPECT_LT(later.passes, fresh.passes);
}

}  // namespace
}  // namespace farsolve::numeric
