#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "client/formats/digits.hpp"

namespace farsolve::client {
namespace {

Digits printed(const char* format, int count, const std::function<double(int)>& load, Digits digits = {}) {
  for (int k = 1; k <= count; ++k)
    digits.add(std::array{std::stod(fmt::format(fmt::runtime(format), load(k)))});
  return digits;
}

double computed(int k) { return std::sin(k); }

TEST(DigitsOfLoads, ThatWereComputedShowTheirRounding) {
  EXPECT_DOUBLE_EQ(printed("{:g}", 100, computed).rounding_of_loads(), 5e-6);
  EXPECT_DOUBLE_EQ(printed("{:g}", 3, computed).rounding_of_loads(), 5e-6);
  EXPECT_DOUBLE_EQ(printed("{:.2e}", 30, computed).rounding_of_loads(), 5e-3);
  EXPECT_DOUBLE_EQ(printed("{:f}", 30, [](int k) { return computed(k) / 2000; }).rounding_of_loads(), 5e-3);
  for (int count = 1; count < 3000; count += 1 + count / 4)
    EXPECT_EQ(printed("{}", count, computed).rounding_of_loads(), 0) << count;
}

TEST(DigitsOfLoads, AreNotHiddenByAFewWithAllTheirs) {
  const Digits mixed = printed("{:g}", 50, computed, printed("{}", 3, computed));
  EXPECT_DOUBLE_EQ(mixed.rounding_of_loads(), 5e-6);
  const Digits distances = printed("{}", 500, [](int k) { return k * k % 997 * 0.001 - 1.234; });
  EXPECT_EQ(distances.rounding() + distances.rounding_of_loads(), 0);
}

TEST(DigitsOfLoads, ThatWereTypedAreExact) {
  const std::function<double(int)> typed[] = {[](int k) {
                                                return std::array{1000., 2.5, -9.81, 0., 1234.5}[k % 5];
                                              },
                                              [](int k) { return 0.1 * k; },
                                              [](int k) { return 0.25 * (k * k % 997); },
                                              [](int k) { return k * k * 17; }};
  for (const auto& load : typed) EXPECT_EQ(printed("{:.6f}", 500, load).rounding_of_loads(), 0) << load(7);
}

}  // namespace
}  // namespace farsolve::client
