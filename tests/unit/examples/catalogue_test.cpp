#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <set>

#include "tests/unit/examples/dense.hpp"

namespace farsolve::examples {

void PrintTo(const Family& family, std::ostream* out) { *out << family.name; }

namespace {

constexpr double kEpsilon = 0x1p-52;

// σ_min/σ_max once the rows, and then the columns, have been scaled to a largest entry of 1.
double scaled_reciprocal_condition(Dense system) {
  const Index n = system.n;
  for (const auto& [across, along] : {std::pair{n, Index{1}}, std::pair{Index{1}, n}}) {
    for (Index line = 0; line < n; ++line) {
      double largest = 0;
      for (Index k = 0; k < n; ++k)
        largest = std::max(largest, std::abs(system.a[line * across + k * along]));
      if (largest == 0) return 0;
      for (Index k = 0; k < n; ++k) system.a[line * across + k * along] /= largest;
    }
  }
  const std::vector<double> values = system.singular_values();
  return values.back() / values.front();
}

class EveryFamily : public testing::TestWithParam<Family> {
 protected:
  std::string_view name() const { return GetParam().name; }
};

TEST_P(EveryFamily, IsFiniteAndAsSingularAsItClaimsAtEverySize) {
  std::vector<Index> sizes(66);
  std::iota(sizes.begin(), sizes.end(), 1);
  sizes.push_back(203);
  for (const Index n : sizes) {
    SCOPED_TRACE(n);
    const Dense system(name(), n, n);
    const auto finite = [](double value) { return std::isfinite(value); };
    ASSERT_TRUE(std::ranges::all_of(system.a, finite) && std::ranges::all_of(system.b, finite));
    if (GetParam().nature == Nature::regular) {
      EXPECT_GT(scaled_reciprocal_condition(system), 100 * kEpsilon);
    } else if (GetParam().nature == Nature::singular) {
      EXPECT_LT(scaled_reciprocal_condition(system), 2 * kEpsilon);
    }
  }
}

TEST_P(EveryFamily, GivesTheSameRowsInAnyRangesOnAnyThreads) {
  for (const Index n : {7, 101}) {
    const Dense whole(name(), n);
    const auto example = make_example(name(), n, 1).value();
    std::vector<double> a(n * n, NAN), b(n, NAN);
    std::vector<std::future<void>> parts;
    for (Index first = 0, rows = 0; first < n; first += rows, rows = std::min(rows + 1, n - first)) {
      parts.push_back(std::async(std::launch::async, [&, first, rows] {
        example->fill(first, std::span(a).subspan(first * n, rows * n), std::span(b).subspan(first, rows));
      }));
    }
    for (std::future<void>& part : parts) part.get();
    EXPECT_EQ(a, whole.a);
    EXPECT_EQ(b, whole.b);
  }
}

TEST_P(EveryFamily, GivesAnotherMatrixForAnotherSeed) {
  for (const Index n : {2, 100}) EXPECT_NE(Dense(name(), n, 1).a, Dense(name(), n, 2).a);
}

TEST_P(EveryFamily, GivesARowOfAHugeMatrixOrStatesItsLimit) {
  constexpr Index kHuge = 250'001;
  const auto example = make_example(name(), kHuge, 1);
  ASSERT_EQ(example.ok(), GetParam().max_n >= kHuge);
  if (!example) return;
  std::vector<double> a(kHuge, NAN), b(1, NAN);
  example.value()->fill(kHuge - 1, a, b);
  EXPECT_TRUE(std::ranges::all_of(a, [](double entry) { return std::isfinite(entry); }));
}

INSTANTIATE_TEST_SUITE_P(Catalogue, EveryFamily, testing::ValuesIn(catalogue().begin(), catalogue().end()),
                         [](const auto& test) {
                           std::string name(test.param.name);
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST(Catalogue, NamesEachFamilyOnce) {
  std::set<std::string_view> names;
  for (const Family& family : catalogue()) EXPECT_TRUE(names.insert(family.name).second) << family.name;
}

TEST(Catalogue, RefusesAnUnknownNameAndListsTheKnownOnes) {
  const Error refusal = make_example("weir", 10, 1).error();
  EXPECT_EQ(refusal.code, Code::invalid);
  EXPECT_THAT(refusal.message, testing::HasSubstr("dam, bridge"));
}

TEST(Catalogue, RefusesASizeOutOfRangeAndSaysWhatTheRangeIs) {
  EXPECT_EQ(make_example("random", 0, 1).error().code, Code::invalid);
  EXPECT_THAT(make_example("condition-1e8", 4097, 1).error().message, testing::HasSubstr("1 to 4096"));
}

// Machines that upload parts of one example must agree on it. Change the number only with a family.
TEST(Catalogue, GivesTheSameBitsOnEveryMachine) {
  std::uint64_t fingerprint = 0;
  const auto absorb = [&](double value) {
    fingerprint = Noise(fingerprint).bits(0) ^ std::bit_cast<std::uint64_t>(value);
  };
  for (const Family& family : catalogue()) {
    const Dense system(family.name, 203);
    std::ranges::for_each(system.a, absorb);
    std::ranges::for_each(system.b, absorb);
  }
  EXPECT_EQ(fingerprint, 17370565849350410162u);
}

}  // namespace
}  // namespace farsolve::examples
