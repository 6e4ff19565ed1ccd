// The survey that finds the scales and the norm may rest on anything that a worker remembers.
#include <gtest/gtest.h>

#include "numeric/gate/gate.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

TEST(FalseSurvey, OfTheNormChangesNoBackwardError) {
  const Problem problem("dam", 120);
  for (const int off_by : {-40, 0, 40}) {
    Scaling scaling = scaling_of(problem.rows());
    scaling.norm_inf_exponent += off_by;
    const RemoteSystem<double> system = local_system<double>(problem.rows(), scaling, kEpsilon, {});
    const Gate<double> gate(system);
    Trial<double> trial = gate.scale({problem.b.data, 120});
    trial.y = Vector<double>(120, 1);
    const Matrix<double> x(120, 1);
    gate.unscale(trial, {x.data, 120});
    EXPECT_NEAR(gate.measure(std::array{&trial})[0].errors.normwise / problem.errors_of(x).normwise, 1, 1e-9);
  }
}

// A is the identity, and x = (1, 2) where b = (1, 1). In a scale that is far too small, row 1 looks like
// noise.
TEST(FalseSurvey, OfARowsScaleDoesNotPassThatRowAsNoise) {
  const Problem problem(2);
  std::ranges::copy(std::array{1., 0., 0., 1.}, problem.stored.data);
  std::fill_n(problem.b.data, 2, 1);
  for (const bool is_stated : {false, true}) {
    Scaling scaling = scaling_of(problem.rows());
    scaling.row_exponents[1] -= 60;
    if (is_stated) scaling.size_exponents = {0, 0};
    const RemoteSystem<double> system = local_system<double>(problem.rows(), scaling, kEpsilon, {});
    const Gate<double> gate(system);
    Trial<double> trial = gate.scale({problem.b.data, 2});
    trial.y = {1, 2};
    EXPECT_NEAR(gate.measure(std::array{&trial})[0].errors.componentwise, 1. / 3, 1e-15);
  }
}

}  // namespace
}  // namespace farsolve::numeric
