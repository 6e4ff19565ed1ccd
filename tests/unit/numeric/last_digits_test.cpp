#include "numeric/last_digits.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <functional>

namespace farsolve::numeric {
namespace {

using Formula = std::function<double(int)>;

std::vector<double> printed(const char* format, const Formula& number, int count = 100) {
  std::vector<double> numbers;
  for (int k = 1; k <= count; ++k) numbers.push_back(std::stod(fmt::format(fmt::runtime(format), number(k))));
  return numbers;
}

double of_all(const std::vector<double>& entries) { return rounding_of_entries(entries).of_all; }
double computed(int k) { return std::sin(k); }

TEST(DigitsOfEntries, AreThoseOfTheLongest) {
  EXPECT_DOUBLE_EQ(of_all(printed("{:.7e}", computed)), 5e-8);
  EXPECT_DOUBLE_EQ(of_all(printed("{:.5f}", computed)), 5e-5);
  EXPECT_DOUBLE_EQ(of_all(printed("{:g}", [](int k) { return 2e11 * std::sin(k); })), 5e-6);
  EXPECT_DOUBLE_EQ(of_all({1.769766e7, 7079062, 3775500, 1887750, 3.539531e7}), 5e-7);
  EXPECT_EQ(of_all(printed("{}", [](int k) { return float(std::sin(k)); })), kSingleError);
}

TEST(DigitsOfEntries, ShowNothingIfTheyAreAllThereOrWholeOrFewOrOneIsTyped) {
  EXPECT_EQ(of_all(printed("{:.18e}", computed)), 0);
  EXPECT_EQ(of_all(printed("{}", [](int k) { return 12345. * k; })), 0);
  EXPECT_EQ(of_all({1234, 4321, 1e20}), 0);
  for (const double power : {2, 4, 1024}) {
    const MatrixRounding halved =
        rounding_of_entries(printed("{}", [&](int k) { return std::trunc(3000 * std::sin(k)) / power; }));
    EXPECT_EQ(halved.of_all + halved.of_most, 0) << power;
  }
  EXPECT_EQ(of_all({1, 715, 5005, 11440, 24310, 48620}), 0);  // of Pascal's triangle
  EXPECT_EQ(of_all({-12340, 24680, 49360}), 0);
  EXPECT_EQ(of_all(printed("{:.3f}", computed)), 0);
  EXPECT_EQ(of_all(printed("{:.6f}", [](int k) { return k % 2 ? 1.0001 : k / 2.; })), 0);
}

TEST(DigitsOfEntries, OfMostShowBesideAFewExactOnesButNotBesideTheNoiseOfArithmetic) {
  std::vector<double> mixed = printed("{:g}", computed);
  mixed[7] = std::sqrt(2);
  EXPECT_EQ(of_all(mixed), 0);
  EXPECT_DOUBLE_EQ(rounding_of_entries(mixed).of_most, 5e-6);
  const auto distances = printed(
      "{}", [](int k) { return k * k % 9973 * 0.001; }, 500);
  EXPECT_EQ(rounding_of_entries(distances).of_most, 0);
}

TEST(DigitsOfLoads, ThatWereComputedShowTheirRounding) {
  EXPECT_DOUBLE_EQ(rounding_of_loads(printed("{:g}", computed)), 5e-6);
  EXPECT_DOUBLE_EQ(rounding_of_loads(printed("{:g}", computed, 3)), 5e-6);
  EXPECT_DOUBLE_EQ(rounding_of_loads(printed("{:.2e}", computed, 30)), 5e-4);
  for (int count = 1; count < 3000; count += 1 + count / 4)
    EXPECT_EQ(rounding_of_loads(printed("{}", computed, count)), 0) << count;
}

TEST(DigitsOfLoads, AreNotHiddenByAFewWithAllTheirs) {
  std::vector<double> mixed = printed("{:g}", computed, 50);
  for (const int k : {1, 2, 3}) mixed.push_back(computed(k));
  EXPECT_DOUBLE_EQ(rounding_of_loads(mixed), 5e-6);
  EXPECT_EQ(rounding_of_loads(printed(
                "{}", [](int k) { return k * k % 997 * 0.001 - 1.234; }, 500)),
            0);
}

TEST(DigitsOfLoads, ThatWereTypedAreExact) {
  constexpr std::array kFew{1000., 2.5, -9.81, 0., 1234.5};
  const Formula typed[] = {[&](int k) { return kFew[k % 5]; }, [](int k) { return 0.1 * k; },
                           [](int k) { return 0.25 * (k * k % 997); }, [](int k) { return k * k * 17; }};
  for (const Formula& load : typed) EXPECT_EQ(rounding_of_loads(printed("{:.6f}", load, 500)), 0) << load(7);
}

}  // namespace
}  // namespace farsolve::numeric
