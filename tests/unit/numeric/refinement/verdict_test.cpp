// The verdict beside elimination with 113 bits, and beside LAPACK. FARSOLVE_SYSTEMS=FIRST-LAST chooses the
// seeds, and FARSOLVE_ALL_SINGLE rounds every system to float32.
#include <gmock/gmock.h>

#include <map>

#include "tests/unit/numeric/refinement/exact.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"
#include "tests/unit/numeric/refinement/rough_system.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

namespace farsolve::numeric {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr double kSingle = std::numeric_limits<float>::epsilon();

// Any family, with any load, in any units.
struct Drawn {
  explicit Drawn(std::uint64_t seed) : random(seed) {
    const auto families = examples::catalogue();
    const std::string_view family = families[random() % families.size()].name;
    is_singular = family.starts_with("unsupported");
    const Index n = 2 + Index(random() % pick({10, 46}));
    problem = Problem(family, n, seed);
    const double of_equations = pick({0, 0, 10, 40}), of_unknowns = pick({0, 0, 6, 12, 18, 40});
    const std::string_view load = pick<std::string_view>({"own", "random", "unit", "patch", "ones"});
    std::vector<double> units;
    for (Index j = 0; j < n; ++j) units.push_back(unit(of_unknowns)), sizes.push_back(1 / units[j]);
    const Matrix<double> noise = gaussian(n, 1, seed);
    for (Index i = 0, chosen = Index(random() % n); i < n; ++i) {
      const double row = unit(of_equations);
      double& b = problem.b(i, 0);
      b = load == "own" ? b * row : load == "random" ? noise(i, 0) * row : load == "unit" && i == chosen;
      for (Index j = 0; j < n; ++j) {
        problem.a(i, j) *= row * units[j];
        if (load == "ones" || (load == "patch" && j == chosen)) b += 0.3 * problem.a(i, j);
      }
    }
    name = fmt::format("seed {}: {} {}, {} load, units over {} and {} orders", seed, family, n, load,
                       of_equations, of_unknowns);
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  }
  double unit(double orders) { return std::pow(10, orders * (double(random() >> 11) * 0x1p-53 - 0.5)); }

  std::mt19937_64 random;
  Problem problem{1};
  std::vector<double> sizes;
  std::string name;
  bool is_singular = false;
};

// Unless that changes an entry by more than a rounding.
template <Entry E>
std::optional<ProblemOf<E>> in_single_precision(const ProblemOf<E>& problem) {
  ProblemOf<E> single = problem;
  for (Matrix<E>* array : {&single.stored, &single.b}) {
    *array = Matrix<E>::copy_of(*array);
    for (double& number : array->buffer().template as<double>()) {
      if (number != 0 && !(std::abs(number) > 1e-37 && std::abs(number) < 1e38)) return std::nullopt;
      number = float(number);
    }
  }
  return single;
}

class Campaign {
 public:
  void check(std::uint64_t seed) {
    Drawn drawn(seed);
    if (max_abs<double>(drawn.problem.stored) + max_abs<double>(drawn.problem.b) == kInfinity) return;
    drawn.random() % 3 == 0 ? check(drawn, with_phases(drawn.problem)) : check(drawn, drawn.problem);
  }

  void report() const {
    for (const auto& [what, count] : counts) fmt::print("{:7} {}\n", count, what);
    fmt::print("the largest error is {:.1e}, and none is over {:.2f} times its estimate\n", largest_error_,
               worst_ratio_);
  }

  std::map<std::string, Index> counts;

 private:
  // What was sent in single precision is compared with the solution of the numbers before they were rounded.
  template <Entry E>
  void check(Drawn& drawn, const ProblemOf<E>& problem) {
    JobOptions options{.transpose = drawn.random() % 2 == 0};
    if (drawn.random() % 4 == 0) options.scales = drawn.sizes;
    const auto single = drawn.random() % 8 == 0 || std::getenv("FARSOLVE_ALL_SINGLE")
                            ? in_single_precision(problem)
                            : std::nullopt;
    if (single) options.entry_errors = {kSingle, kSingle};
    // LAPACK trusts some floating bodies, which only the rounding of its own factors holds.
    const bool trusted =
        !drawn.is_singular && !single && options.scales.empty() && problem.is_trusted_by_lapack();
    ++counts["systems"], counts["systems that are complex"] += kRealsIn<E> - 1;
    counts["systems that are transposed"] += options.transpose,
        counts["systems that LAPACK trusts"] += trusted;
    std::optional<ExactSolution<E>> exact;
    std::vector<bool> solved;
    std::string verdicts;
    for (const std::string_view way :
         {"", ", low-rank", ", low-rank with a fine copy", ", low-rank with a six-digit copy"}) {
      options.low_rank = !way.empty(), options.fine_copy = way.ends_with("copy");
      if (way.ends_with("six-digit copy")) options.copy_accuracy = 5e-7;
      const std::string name =
          fmt::format("{}{}{}{}{}{}", drawn.name, kRealsIn<E> == 2 ? ", complex" : "",
                      options.transpose ? ", transposed" : "", options.scales.empty() ? "" : ", scales",
                      single ? ", single" : "", way);
      const Answer<E> answer = climb_ladder(single.value_or(problem), options);
      solved.push_back(answer.verdict == Verdict::solved);
      verdicts += fmt::format("{}: condition {:.2e}, error {:.2e}. {:.110}\n", name,
                              answer.condition_estimate, answer.forward_error_estimate, answer.reason);
      if (solved.back() && !exact) exact.emplace(problem);
      solved.back() ? check_answer(name, answer, exact->error_of(answer.x, options.scales))
                    : check_refusal(name, answer, trusted);
    }
    const bool differ = std::ranges::count(solved, true) % std::ssize(solved) != 0;
    counts["systems that not every way solves"] += differ;
    if (differ) fmt::print("{}", verdicts);
  }

  void check_answer(const std::string& name, const Findings& answer, double error) {
    ++counts["jobs solved"], counts["jobs solved with a warning"] += !answer.warning.empty();
    if (!answer.warning.empty() && error < 1e-12)
      ++counts[fmt::format("jobs solved to twelve digits, with a warning of {}",
                           answer.warning.starts_with("Only") ? "few" : "a huge x")];
    EXPECT_LT(error, 0.1) << name;
    EXPECT_LE(error, 10 * answer.forward_error_estimate) << name;
    largest_error_ = std::max(largest_error_, error);
    if (error > 0) worst_ratio_ = std::max(worst_ratio_, error / answer.forward_error_estimate);
  }

  void check_refusal(const std::string& name, const Findings& answer, bool trusted) {
    std::string_view kind = "another reason";
    for (const std::string_view words :
         {"seems free to move", "is not determined", "rule of 1%", "too small for FP64"}) {
      if (answer.reason.find(words) != std::string::npos) kind = words;
    }
    ++counts[fmt::format("jobs refused{}: {}", trusted ? " that LAPACK trusts" : "", kind)];
    EXPECT_TRUE(!trusted || kind == "rule of 1%" || answer.verdict == Verdict::unrepresentable)
        << name << ": " << answer.reason;
  }

  double largest_error_ = 0, worst_ratio_ = 0;
};

TEST(Verdict, ReturnsNoWrongXAndSolvesWhatLapackTrusts) {
  unsigned long first = 1, last = 2000;
  if (const char* seeds = std::getenv("FARSOLVE_SYSTEMS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu-%lu", &first, &last), 2);
  }
  Campaign campaign;
  for (std::uint64_t seed = first; seed <= last; ++seed) campaign.check(seed);
  campaign.report();
  EXPECT_GT(2 * campaign.counts["jobs solved"], 3 * campaign.counts["systems"]);
}

// The noise of FP32 factors picked a row that the entries' errors do not move.
TEST(Verdict, EstimatesTheErrorInSinglePrecisionThoughTheUnitsSpanFortyOrders) {
  setenv("FARSOLVE_ALL_SINGLE", "1", 1);
  Campaign().check(2000571);
  unsetenv("FARSOLVE_ALL_SINGLE");
}

// The solves' noise pointed at an unknown that nothing moves, and so hid one that the rounding of b swamps.
TEST(Verdict, IsNotMisledByNoiseInAnUnknownWithAHugeWeight) {
  Campaign campaign;
  campaign.check(1004752);
  EXPECT_EQ(campaign.counts["jobs refused: is not determined"], 4);
}

std::vector<JobOptions> every_way(EntryErrors entry_errors = {}) {
  std::vector<JobOptions> ways;
  for (const int way : {0, 1, 2, 3})
    ways.push_back({.transpose = way >= 2, .low_rank = way % 2 == 1, .entry_errors = entry_errors});
  for (const bool transpose : {false, true})
    ways.push_back(
        {.transpose = transpose, .low_rank = true, .entry_errors = entry_errors, .fine_copy = true});
  return ways;
}

// Unit loads, patch tests that move one unknown, and one that moves all alike.
TEST(Verdict, OnUnitLoadsAndPatchTestsInSiUnitsIsSolvedByTheFirstFactorsWithNoWarning) {
  constexpr Index n = 300, kLoads = 15;
  for (const char* family : {"dam", "bridge", "thin-walled"}) {
    Problem problem(family, n);
    const auto x = Matrix<double>::zeros(n, 2 * kLoads + 1);
    std::fill_n(x.column(2 * kLoads), n, 0.3);
    for (Index k = 0; k < kLoads; ++k) x(k * n / kLoads + k % 3, k) = 0.3;
    problem.aim_at(x);
    for (Index k = 0; k < kLoads; ++k) problem.b(k * n / kLoads + k % 3, kLoads + k) = 1;
    const ExactSolution<double> exact(problem, 2 * kLoads);
    for (const int way : {0, 1, 2}) {
      const Answer<double> answer = Ladder(problem, {.low_rank = way > 0, .fine_copy = way > 1}).first_rung();
      EXPECT_EQ(answer.verdict, Verdict::solved) << family << ", way " << way << ", " << answer.reason;
      if (answer.verdict != Verdict::solved) continue;
      EXPECT_EQ(answer.warning, "");
      EXPECT_LE(answer.forward_error_estimate, 1e-6);
      EXPECT_LE(exact.error_of(answer.x), answer.forward_error_estimate);
    }
  }
}

// The more rows, the likelier that the rounding of some looks like an error.
TEST(Verdict, OnAnXThatIsMostlyZeroKeepsTheFactorsAlthoughEveryProductHasNoise) {
  Problem problem("dam", 600);
  const auto x = Matrix<double>::zeros(problem.n, 10);
  for (Index k = 0; k < x.cols; ++k) x(300 + k, k) = 0.3;
  problem.aim_at(x);
  RemoteSystem<double> system = roughly_factored(problem);
  system.multiply = [multiply = system.multiply, seed = 0](View<const double> y,
                                                           Summation summation) mutable {
    const Products<double> sums = multiply(y, summation);
    const Matrix<double> noise = gaussian(y.rows, y.cols, ++seed);
    for (Index k = 0; summation == Summation::working && k < y.rows * y.cols; ++k)
      sums.signed_sum.data[k] += 1.2 * kEpsilon * noise.data[k] * sums.absolute_sum.data[k];
    return sums;
  };
  const Answer<double> answer = find_answer(system, problem.b);
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(problem.errors_of(answer.x).guarded, 100 * kEpsilon);
}

TEST(Verdict, OnUnknownsThatTheEntriesSwampIsARefusalInAnyScalesUntilTheyAreCalledExact) {
  Problem problem("dominant", 12);
  std::vector<double> scales;
  for (Index j = 0; j < problem.n; ++j) {
    scales.push_back(std::pow(10, 18.0 * double(j) / 11));
    for (Index i = 0; i < problem.n; ++i) problem.a(i, j) /= scales[j];
  }
  const Matrix<double> ones(problem.n, 1);
  std::fill_n(ones.data, problem.n, 1);
  problem.aim_at(ones);
  for (JobOptions options : every_way()) {
    const Answer<double> refusal = climb_ladder(problem, options);
    EXPECT_EQ(refusal.verdict, Verdict::undetermined);
    EXPECT_THAT(refusal.reason,
                AllOf(HasSubstr("--scales"), HasSubstr("move most are 11"), Not(HasSubstr("free to move"))));
    options.scales = scales;
    EXPECT_THAT(climb_ladder(problem, options).reason, HasSubstr("--entry-error 0"));
  }
  for (const JobOptions& options : every_way({0, 0})) {
    const Answer<double> answer = climb_ladder(problem, options);
    ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
    EXPECT_LE(ExactSolution(problem).error_of(answer.x), 1e-10);
  }
}

TEST(Verdict, OnAFloatingBodyThatOnlyTheErrorsOfItsEntriesHoldIsARefusal) {
  for (const double error : {1e-10, kSingle, 1e-6, 1e-4}) {
    for (const JobOptions& options : every_way({error, error})) {
      for (const char* family : {"unsupported-balanced", "unsupported-unbalanced"}) {
        const Problem body = with_noise(Problem(family, 150), error);
        EXPECT_EQ(climb_ladder(body, options).verdict, Verdict::undetermined) << family << " " << error;
        EXPECT_EQ(climb_ladder(with_phases(body), options).verdict, Verdict::undetermined)
            << family << " " << error;
      }
      const Answer<double> held = climb_ladder(with_noise(Problem("dam", 150), error), options);
      EXPECT_EQ(held.verdict, Verdict::solved) << held.reason;
    }
  }
}

TEST(Verdict, OfFreeToMoveDependsOnNeitherTheLoadNorTheMethod) {
  for (const auto& [family, is_free] : {std::pair("springs-1e-14", false), {"unsupported-balanced", true}}) {
    for (const Index n : {40, 100, 200}) {
      const Problem problem(family, n);
      for (const double factor : {-1, 1, 0}) {  // its own load, its first column, and none
        for (Index i = 0; i < n && factor >= 0; ++i) problem.b(i, 0) = factor * problem.a(i, 0);
        for (const JobOptions& options : every_way()) {
          const Answer<double> answer = climb_ladder(problem, options);
          EXPECT_EQ(answer.verdict == Verdict::singular, is_free)
              << family << " " << n << ": " << answer.reason;
          EXPECT_EQ(answer.reason.find("free to move") != std::string::npos, is_free);
        }
      }
    }
  }
}

// With ones on the diagonal and −t above it, the condition is (1 + (n − 1)·t)·(1 + t)ⁿ⁻¹.
TEST(Verdict, OfFreeToMoveBeginsWithinAHundredthOfTheThreshold) {
  constexpr Index n = 50;
  for (double t = 0.934; t < 0.961; t += 0.0002) {
    const double share = (1 + (n - 1) * t) * std::pow(1 + t, n - 1) / 0x1p53;
    if (share < 0.85 || std::abs(share - 1) < 0.01) continue;
    Problem problem(n);
    for (Index i = 0; i < n; ++i) {
      problem.b(i, 0) = i == 0;
      for (Index j = 0; j < n; ++j) problem.a(i, j) = i == j ? 1 : i < j ? -t : 0;
    }
    for (const bool low_rank : {false, true})
      EXPECT_EQ(climb_ladder(problem, {.low_rank = low_rank}).verdict,
                share < 1 ? Verdict::solved : Verdict::singular)
          << share << low_rank;
  }
}

TEST(Verdict, OnAWellConditionedSystemTakesNoMorePassesInSinglePrecision) {
  const Problem dam("dam", 300);
  for (const JobOptions& options : every_way({kSingle, kSingle})) {
    const Answer<double> answer = climb_ladder(dam, options);
    EXPECT_EQ(answer.warning, "");
    EXPECT_GE(answer.forward_error_estimate, kSingle);
    JobOptions in_double = options;
    in_double.entry_errors = {};
    EXPECT_EQ(answer.passes, climb_ladder(dam, in_double).passes);
  }
}

}  // namespace
}  // namespace farsolve::numeric
