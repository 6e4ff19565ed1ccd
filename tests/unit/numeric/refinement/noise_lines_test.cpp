// Rows and columns of rounding noise, and those that are only in small units.
#include "numeric/verdict/noise_lines.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "tests/unit/numeric/refinement/exact.hpp"
#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

const double kNoise = std::cos(std::numbers::pi / 2);

Problem with_line(const Problem& problem, Index k, double row, double column, double load = 1) {
  for (Index i = 0; i < problem.n; ++i) problem.a(k, i) *= row, problem.a(i, k) *= column;
  return problem.b(k, 0) *= load, problem;
}

TEST(FaintNumbers, InPlaceOfZerosHoldNothing) {
  for (const char* family : {"random", "dominant", "tridiagonal", "dam"}) {
    for (const std::array<double, 3>& by :
         {std::array{1., kNoise, 1.}, {kNoise, 1., 1.}, {kNoise, 1., 0.}, {3 * kNoise, 3 * kNoise, 1.}}) {
      const auto draw = [&](std::uint64_t seed) {
        Problem problem(family, order_for(seed), seed);
        problem.b = gaussian(problem.n, 1, seed);
        return with_line(problem, Index(seed * 13) % problem.n, by[0], by[1], by[2]);
      };
      const std::string name =
          fmt::format("{}, with a row, column and load of {:.0e}, {:.0e}, {}", family, by[0], by[1], by[2]);
      EXPECT_EQ(count_of_others(false, name, draw), 0) << name;
    }
  }
}

enum class Lines { rows, columns, both };

// In every so many lines.
Problem with_noise(const Problem& problem, Lines lines, Index step, double size, std::uint64_t seed) {
  const Matrix<double> noise = gaussian(problem.n, problem.n, ~seed);
  const double scale = size * max_abs<double>(problem.stored) / 3;
  for (Index k = Index(seed % 5); k < problem.n; k += step) {
    for (Index i = 0; i < problem.n; ++i) {
      if (lines != Lines::columns) problem.a(k, i) = scale * noise(k, i);
      if (lines != Lines::rows) problem.a(i, k) = scale * noise(i, k);
    }
  }
  return problem;
}

Problem with_random_load(const char* family, std::uint64_t seed) {
  Problem problem(family, order_for(seed), seed);
  return problem.b = gaussian(problem.n, 1, seed), problem;
}

TEST(FaintNumbers, HoldNothingIfTheyAreLargerOrFillManyLines) {
  constexpr Index kOnce = 1000;
  const std::tuple<const char*, Index, double> cases[] = {
      {"random", kOnce, 1e-15},  {"random", 5, 1e-16},   {"dominant", kOnce, 1e-13},
      {"dominant", 2, 1e-15},    {"dominant", 3, 1e-30}, {"tridiagonal", kOnce, 1e-14},
      {"tridiagonal", 3, 1e-16}, {"dam", 5, 1e-16}};
  for (const auto& each : cases) {
    for (const Lines lines : {Lines::rows, Lines::columns, Lines::both}) {
      const auto draw = [&](std::uint64_t seed) {
        return with_noise(with_random_load(get<0>(each), seed), lines, get<1>(each), get<2>(each), seed);
      };
      const std::string name = fmt::format("noise in {}, lines {}", each, int(lines));
      EXPECT_EQ(count_of_others(false, name, draw), 0) << name;
    }
  }
}

TEST(FaintNumbers, ThatHaveTheFormOfTheOthersAreUnits) {
  for (const char* family : {"random", "dominant", "tridiagonal"}) {
    for (const Index step : {3, 7, 1000}) {
      for (const std::array<double, 2>& by :
           {std::array{1., 1e-13}, {1., 2e-14}, {1e-13, 1.}, {kNoise, 1.}}) {
        const auto draw = [&](std::uint64_t seed) {
          const Problem problem = with_random_load(family, seed);
          for (Index k = 1; k < problem.n; ++k) problem.b(k, 0) *= double(seed % 4 > 1);
          for (Index k = 0; k < problem.n; k += step) with_line(problem, k, by[0], by[1], by[0]);
          return problem;
        };
        const std::string name = fmt::format("{}, every {} lines in units of {}", family, step, by);
        EXPECT_EQ(count_of_others(true, name, draw), 0) << name;
      }
    }
  }
}

TEST(FaintNumbers, OfOtherUnitsAreSolved) {
  const std::pair<const char*, std::function<void(const Problem&)>> changes[] = {
      {"an unknown in units of 1e-13", [](const Problem& problem) { with_line(problem, 7, 1, 1e-13); }},
      {"one in units of 1e-25", [](const Problem& problem) { with_line(problem, 7, 1, 1e-25); }},
      {"an equation in units of 6e-17",
       [](const Problem& problem) { with_line(problem, 7, kNoise, 1, kNoise); }},
      {"a third of the unknowns in those",
       [](const Problem& problem) {
         for (Index k = 0; k < problem.n; k += 3) with_line(problem, k, 1, kNoise);
       }},
      {"a support beside stiffnesses of 1e16", [](const Problem& problem) {
         for (double& entry : problem.stored.buffer().as<double>()) entry *= 1e16;
         with_line(problem, 7, 0, 1, 0).a(7, 7) = 1;
         with_line(problem, 9, 1, 0).a(9, 9) = 1;
       }}};
  for (const auto& change : changes) {
    const auto draw = [&](std::uint64_t seed) {
      const Problem problem("random", order_for(seed), seed);
      std::copy_n(gaussian(problem.n, 1, seed).data, problem.n, problem.b.data);
      return change.second(problem), problem;
    };
    EXPECT_EQ(count_of_others(true, change.first, draw), 0) << change.first;
  }
}

TEST(FaintColumns, AmongUnitsThatAreSpreadAtRandomAreNoNoise) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    const Problem problem(seed % 2 ? "scaled-columns" : "scaled-both", 8 + Index(seed % 41), seed);
    ASSERT_THAT(columns_of_noise(local_system<double>(problem.rows(), scaling_of(problem.rows()), 0, {})),
                testing::IsEmpty())
        << seed;
  }
}

// Pairs of tractions with t₁ + t₂ = 0, which the body's equations feel by so much.
Problem with_interface(double felt) {
  constexpr Index kBody = 400, kPairs = 60;
  const Problem problem = network(kBody + kPairs, 0, 1);
  for (Index i = 0; i < kBody; ++i) {
    problem.b(i, 0) = std::sin(double(i));
    for (Index j = 0; j < kBody; ++j)
      problem.a(i, j) = (i == j ? 4 : 1 / (1 + std::pow(double(i - j), 2))) * (j < 2 * kPairs ? felt : 1);
  }
  for (Index k = 0; k < kPairs; ++k) {
    problem.a(kBody + k, k) = problem.a(kBody + k, kPairs + k) = 1, problem.b(kBody + k, 0) = 0;
    problem.a(k, kBody + k) = problem.a(kPairs + k, kBody + k) = 1;
  }
  return problem;
}

TEST(FaintColumns, ThatAnInterfaceHidesAreRaisedByLowRankUnlessTheyAreNoise) {
  const Answer<double> sound = Ladder(with_interface(1e-11), {.low_rank = true}).first_rung();
  EXPECT_EQ(sound.verdict, Verdict::solved) << sound.reason;
  const Problem loose = with_interface(0);
  copy<double>(gaussian(120, 400, 1), loose.stored.block(0, 0, 120, 400));
  for (Index k = 0; k < 120 * 400; ++k) loose.a(k / 120, k % 120) *= kNoise;
  for (const bool low_rank : {false, true})
    EXPECT_NE(climb_ladder(loose, {.low_rank = low_rank}).verdict, Verdict::solved);
}

// In a patch test the tractions are zero, and their errors are small only beside their stated size.
TEST(StatedScales, ThatExplainNothingLetNoLineOfNoiseThrough) {
  for (const char* family : {"dominant", "tridiagonal"}) {
    for (const Lines lines : {Lines::rows, Lines::columns}) {
      for (const double range : {2., 1e4, 1e9}) {
        for (std::uint64_t seed = 1; seed <= 6; ++seed) {
          const Problem problem = with_noise(with_random_load(family, seed), lines, 1000, 1e-16, seed);
          JobOptions options{.transpose = seed % 2 == 0, .low_rank = seed % 3 == 0};
          for (Index j = 0; j < problem.n; ++j) options.scales.push_back(std::pow(range, double(j % 7) / 6));
          EXPECT_NE(climb_ladder(problem, options).verdict, Verdict::solved)
              << family << " " << int(lines) << " " << range << " " << seed;
        }
      }
    }
  }
}

TEST(StatedScales, OfAnEarlierReleaseLetNoRowOfNoiseThrough) {
  const Problem problem = with_line(with_random_load("dominant", 1), 9, kNoise, 1, 0);
  RemoteSystem<double> system = problem.factored();
  system.scaling.size_exponents.resize(problem.n), system.scaling.size_exponents[0] = 1;
  EXPECT_THAT(rows_of_noise<double>(system, problem.b), testing::ElementsAre(9));
}

TEST(StatedScales, ExplainAnUnloadedRowThatIsInTheReciprocalUnitOfItsUnknown) {
  const Problem problem = with_line(with_random_load("dominant", 1), 9, kNoise, kNoise, 0);
  for (const bool transpose : {false, true}) {
    JobOptions options{.transpose = transpose, .scales = std::vector<double>(problem.n, 1)};
    options.scales[9] = 1e16;
    EXPECT_EQ(climb_ladder(problem, options).reason, "");
    EXPECT_NE(climb_ladder(problem, {.transpose = transpose}).reason, "");
  }
}

TEST(StatedScales, LeaveTheErrorEstimateOneOfXAsItStands) {
  Problem problem("dam", 150);
  const Matrix<double> x(problem.n, 1);
  std::vector<double> sizes;
  for (Index j = 0; j < problem.n; ++j) {
    x(j, 0) = max_abs<double>(problem.stored.row_range(j, j + 1)) < 1e-5 ? 0 : std::sin(double(j));
    sizes.push_back(x(j, 0) == 0 && j > 0 ? 1e10 : 1);
  }
  problem.aim_at(x);
  const Answer<double> answer = climb_ladder(problem, {.scales = sizes});
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_LE(ExactSolution(problem).error_of(answer.x), answer.forward_error_estimate);
  EXPECT_EQ(answer.warning, "");
}

// Tractions of 1 are lost in float32's loads, which are then those of a patch test that needs these sizes.
TEST(StatedScales, DoNotPassAnXThatIsFarUnderThemAndMostlyError) {
  Problem problem("dam", 150);
  const Matrix<double> x(problem.n, 1);
  std::vector<double> sizes;
  for (Index j = 0; j < problem.n; ++j) {
    x(j, 0) = std::cos(double(j));
    sizes.push_back(max_abs<double>(problem.stored.row_range(j, j + 1)) < 1e-5 ? 1e10 : 1);
  }
  problem.aim_at(x);
  for (double& load : problem.b.buffer().as<double>()) load = float(load);
  for (const bool low_rank : {false, true}) {
    const Answer<double> refusal = climb_ladder(problem, {.low_rank = low_rank, .scales = sizes});
    EXPECT_EQ(refusal.verdict, Verdict::undetermined);
    EXPECT_THAT(refusal.reason, testing::HasSubstr("--entry-error 0"));
    const JobOptions exact{
        .low_rank = low_rank, .scales = sizes, .entry_errors = {0, 0, Scrutiny::none, true}};
    EXPECT_EQ(climb_ladder(problem, exact).reason, "");
  }
}

TEST(FaintColumns, ThatFallOffFromAFewSmallSupportsAreTractions) {
  const Problem problem = network(200, 0, 1);
  for (Index i = 0; i < problem.n; ++i) {
    for (Index j = 0; j < problem.n; ++j)
      problem.a(i, j) = (i == j ? 2 : 0.3 / std::abs(double(i - j))) * (j % 50 == 7 ? 1e-15 : 1);
  }
  for (std::uint64_t way = 0; way < 6; ++way) EXPECT_EQ(answer_to(problem, way).reason, "") << way;
}

}  // namespace
}  // namespace farsolve::numeric
