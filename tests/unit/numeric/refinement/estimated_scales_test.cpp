#include <gtest/gtest.h>

#include "numeric/gate/gate.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

// Row 0 has the only load, and a huge entry for an unknown that is zero. Row 1 is off by its last bit.
TEST(EstimatedScales, LetNoXPassThatBreaksTheRuleOfOnePercentInTheTrueOnes) {
  for (const double unseen : {1., 1e9, 1e20}) {
    const Problem problem(3);
    std::ranges::copy(std::array{1., 0., 1., 1., -1., 0., 0., 0., 1.}, problem.stored.data);
    std::ranges::copy(std::array{1., 0., 0.}, problem.b.data);
    Scaling scaling = scaling_of(problem.rows());
    scaling.estimated = true, scaling.unmended_row_exponents = scaling.row_exponents;
    problem.a(0, 2) = unseen;
    const RemoteSystem<double> system = local_system<double>(problem.rows(), scaling, kEpsilon, {});
    const Gate<double> gate(system);
    Trial<double> trial = gate.scale({problem.b.data, 3});
    trial.y = {1, 1 + kEpsilon, 0};
    const bool keeps_the_rule = problem.errors_of({trial.y.data(), 3, 1, 3}).relative_residual < 0.01;
    EXPECT_EQ(keeps_the_rule, unseen < 1e20);
    EXPECT_EQ(gate.passes(gate.measure(std::array{&trial})[0].errors), keeps_the_rule) << unseen;
  }
}

}  // namespace
}  // namespace farsolve::numeric
