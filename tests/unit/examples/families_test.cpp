#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "examples/formula.hpp"
#include "tests/unit/examples/dense.hpp"

namespace farsolve::examples {
namespace {

double largest(std::span<const double> values) {
  return std::abs(std::ranges::max(values, {}, [](double value) { return std::abs(value); }));
}

double growth_of_partial_pivoting(Dense system) {
  const double before = largest(system.a);
  std::vector<lapack_int> pivots(system.n);
  LAPACKE_dgetrf(LAPACK_ROW_MAJOR, system.n, system.n, system.a.data(), system.n, pivots.data());
  return largest(system.a) / before;
}

// min ‖b − Ax‖/‖b‖ over x, taking tiny singular values for zero.
double distance_from_range(Dense system) {
  const Index n = system.n;
  const Dense original = system;
  std::vector<double> values(n);
  lapack_int rank = 0;
  LAPACKE_dgelsd(LAPACK_ROW_MAJOR, n, n, 1, system.a.data(), n, system.b.data(), 1, values.data(), 1e-12,
                 &rank);
  std::vector<double> residual = original.b;
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j) residual[i] -= original(i, j) * system.b[j];
  }
  return largest(residual) / largest(original.b);
}

TEST(Families, HaveTheConditionInTheirNames) {
  const std::pair<std::string_view, double> conditions[] = {
      {"orthogonal", 1},         {"condition-1e4", 1e4},       {"condition-1e8", 1e8},
      {"condition-1e12", 1e12},  {"condition-1e14", 1e14},     {"one-small-value", 1e10},
      {"one-large-value", 1e10}, {"positive-definite", 1e6},   {"indefinite", 1e6},
      {"upper-triangular", 1e6}, {"large-condition-1e6", 1e6}, {"large-condition-1e10", 1e10}};
  for (const auto& [name, condition] : conditions) {
    const std::vector<double> values = Dense(name, 211).singular_values();
    EXPECT_NEAR(values.front() / values.back() / condition, 1, 0.05) << name;
  }
}

TEST(Families, DefeatPartialPivotingAlthoughWellConditioned) {
  for (const std::string_view name : {"wilkinson", "foster", "wright"}) {
    for (const Index n : {500, 501}) {
      const Dense system(name, n, n);
      const std::vector<double> values = system.singular_values();
      EXPECT_LT(values.front() / values.back(), 1e4) << name;
      EXPECT_GT(growth_of_partial_pivoting(system), 1e20) << name;
    }
  }
}

TEST(Families, PutBInTheRangeOfASingularMatrixOnlyIfTheySaySo) {
  for (const std::string_view name : {"singular-consistent", "half-rank-consistent"}) {
    EXPECT_LT(distance_from_range(Dense(name, 101)), 1e-12) << name;
  }
  for (const std::string_view name : {"singular-inconsistent", "half-rank-inconsistent"}) {
    EXPECT_GT(distance_from_range(Dense(name, 101)), 1e-4) << name;
  }
}

TEST(Families, ReachTheEdgesOfTheRange) {
  EXPECT_NEAR(largest(Dense("near-overflow", 50).a) / 1e308, 1, 0.01);
  EXPECT_NEAR(largest(Dense("tiny", 50).a) / 1e-300, 1, 0.01);
  EXPECT_EQ(std::fpclassify(largest(Dense("subnormal", 50).a)), FP_SUBNORMAL);
}

// A weak generator shows as a large first singular value, or a small last one.
TEST(Families, RandomHasTheSpectrumOfIndependentEntries) {
  constexpr Index n = 600;
  const std::vector<double> values = Dense("random", n).singular_values();
  EXPECT_NEAR(values.front() / (2 * std::sqrt(n / 3.0)), 1, 0.02);
  EXPECT_GT(values.back(), 1e-4);
}

TEST(PowerOfTen, AgreesWithTheStandardLibrary) {
  for (double exponent = -300; exponent < 300; exponent += 0.37) {
    EXPECT_NEAR(power_of_ten(exponent) / std::pow(10, exponent), 1, 1e-12);
  }
}

}  // namespace
}  // namespace farsolve::examples
