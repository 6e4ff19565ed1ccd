// Loads that were rounded before they were saved as float64, and exact ones that are as short.
#include <gmock/gmock.h>

#include "numeric/former_singles.hpp"
#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

Problem with_loads_as(std::string_view form, Problem problem) {
  Problem loads = problem;
  loads.stored = problem.b;
  return saved_as(form, loads), problem;
}

TEST(RoundedNumbers, OfLoadsDoNotDecideX) {
  for (const char* form : {"single", "{:.5e}", "{:.3e}", "{:.6f}", "{:.8e}"}) {
    for (const char* family : {"condition-1e12", "springs-1e-10"}) {
      const auto draw = [&](std::uint64_t seed) {
        Problem problem(family, order_for(seed), seed);
        return problem.aim_at(gaussian(problem.n, 1, seed)), with_loads_as(form, problem);
      };
      EXPECT_EQ(count_of_others(false, fmt::format("{} with loads as {}", family, form), draw), 0)
          << family << form;
    }
  }
}

TEST(RoundedNumbers, OfLoadsOnASoundSystemAreSolved) {
  for (const char* form : {"single", "{:.5e}", "{:.2e}", "{:.3f}", "{:.2f}", "{:.0f}"}) {
    for (const char* family : {"random", "dam", "condition-1e12"}) {
      const auto draw = [&](std::uint64_t seed) {
        Problem problem(family, order_for(seed), seed);
        return problem.b = gaussian(problem.n, 2, seed), with_loads_as(form, problem);
      };
      EXPECT_EQ(count_of_others(true, fmt::format("{} with random loads as {}", family, form), draw), 0)
          << family << form;
    }
  }
}

TEST(ShortNumbers, OfALoadThatIsAColumnAreSolvedAtLeastIfTheyAreCalledExact) {
  expect_solved_if_called_exact("a load that is a column", [](std::uint64_t seed) {
    const Problem problem = saved_as("{:.9f}", Problem("condition-1e8", order_for(seed), seed));
    for (Index i = 0; i < problem.n; ++i)
      problem.b(i, 0) = problem.a(i, 7) = std::round(1e6 * problem.a(i, 7)) / 1e6;
    return problem;
  });
}

TEST(ShortNumbers, OfLoadsThatCountAsTypedGetAWarningOnlyIfTheirRoundingIsMostOfX) {
  for (const char* form : {"{:.0e}", "{:.1e}"}) {
    expect_no_silence(form, [&](std::uint64_t seed) {
      Problem problem("condition-1e4", order_for(seed), seed);
      return problem.aim_at(gaussian(problem.n, 1, seed)), with_loads_as(form, problem);
    });
  }
  for (const char* family : {"dominant", "dam", "condition-1e4"}) {
    for (const int most : {10, 99}) {
      for (std::uint64_t seed = 1; seed <= 6; ++seed) {
        const Problem problem(family, order_for(seed), seed);
        std::mt19937_64 random(seed);
        for (Index i = 0; i < problem.n; ++i) problem.b(i, 0) = double(1 + random() % most);
        const Answer<double> answer = answer_to(problem, seed);
        EXPECT_EQ(answer.reason, "");
        EXPECT_THAT(answer.warning, testing::Not(testing::HasSubstr("loads are exact"))) << family << most;
      }
    }
  }
}

TEST(ShortNumbers, OfLoadsThatAreExactProductsOrRampsAreSolved) {
  const auto product = [](std::uint64_t seed) {
    Problem problem = network(order_for(seed), 3, seed, 0.01);
    problem.a(0, 0) += 0.5;
    const Matrix<double> x(problem.n, 1);
    for (Index j = 0; j < problem.n; ++j) x(j, 0) = double(j * j % 3);
    return problem.aim_at(x), with_loads_as("{:.2f}", problem);
  };
  EXPECT_EQ(count_of_others(true, "loads that are exact products", product), 0);
  const auto ramp = [](std::uint64_t seed) {
    const Problem problem(order_for(seed));
    for (Index i = 0; i < problem.n; ++i) {
      problem.b(i, 0) = double(1001 + 7 * i) / 1000;
      for (Index j = 0; j < problem.n; ++j)
        problem.a(i, j) = std::exp(-std::pow(double(i - j) / double(problem.n), 2)) + (i == j ? 1e-7 : 0);
    }
    return problem;
  };
  EXPECT_EQ(count_of_others(true, "loads that form a ramp", ramp), 0);
}

TEST(RoundedLoads, AreWarnedOfBelowATenthAndSolvedIfTheUserVouchesForThem) {
  Problem problem("condition-1e8", 100);
  const Matrix<double> x = gaussian(problem.n, 1, 1);
  problem.aim_at(x);
  const Answer<double> answer = climb_ladder(with_loads_as("{:.9e}", problem));
  ASSERT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  EXPECT_GE(2 * answer.forward_error_estimate, distance<double>(answer.x, x) / max_abs<double>(x));
  EXPECT_THAT(answer.warning, testing::HasSubstr("digits"));
  EXPECT_THAT(climb_ladder(with_loads_as("{:.4e}", problem)).reason, testing::HasSubstr("--entry-error 0"));
  EXPECT_EQ(climb_ladder(problem, {.entry_errors = {.rhs_is_vouched_for = true}}).verdict, Verdict::solved);
}

Problem with_loads_times(double factor, Problem problem) {
  for (double& load : problem.b.buffer().as<double>()) load *= factor;
  return problem;
}

Problem aimed(const char* family, std::uint64_t seed) {
  Problem problem(family, order_for(seed), seed);
  return problem.aim_at(gaussian(problem.n, 1, seed)), problem;
}

TEST(RoundedNumbers, OfLoadsInOtherUnitsAreRefusedOnlyIfTheyDecideX) {
  for (const char* form : {"single", "{:.5e}", "{:.6f}"}) {
    for (const double factor : {1000., 1e-3, 9.81}) {
      for (const bool is_sound : {false, true}) {
        const auto draw = [&](std::uint64_t seed) {
          return with_loads_times(factor,
                                  with_loads_as(form, aimed(is_sound ? "random" : "condition-1e12", seed)));
        };
        const std::string name = fmt::format("loads as {} times {}, sound: {}", form, factor, is_sound);
        EXPECT_EQ(count_of_others(is_sound, name, draw), 0) << name;
      }
    }
  }
}

// One draw of random errors may hardly excite that motion.
TEST(RoundedLoads, DoNotDecideASingleWeakMotionWhateverTheSeed) {
  Problem problem("condition-1e8", 100);
  for (Index i = 0; i < problem.n; ++i) problem.a(i, 1) = problem.a(i, 0) + problem.a(i, 1) / 100;
  problem.aim_at(gaussian(problem.n, 1, 1));
  RemoteSystem<double> system = with_loads_as("single", problem).factored();
  system.entry_errors.scrutiny = Scrutiny::none;
  std::vector<double> changes;
  for (system.seed = 0; system.seed < 500; ++system.seed) {
    const Answer<double> answer = find_answer(system, problem.b);
    ASSERT_NE(answer.verdict, Verdict::solved) << system.seed;
    changes.push_back(answer.forward_error_estimate);
  }
  EXPECT_GT(2 * std::ranges::min(changes), std::ranges::max(changes));
}

TEST(ExactNumbers, OfLoadsThatFollowAPolynomialAreSolved) {
  for (const int degree : {1, 2, 3, 4}) {
    const auto draw = [&](std::uint64_t seed) {
      const Problem problem(order_for(seed));
      for (Index i = 0; i < problem.n; ++i) {
        problem.b(i, 0) = std::numbers::pi * std::pow(double(i) / double(problem.n - 1), degree);
        for (Index j = 0; j < problem.n; ++j)
          problem.a(i, j) = std::exp(-std::pow(double(i - j) / double(problem.n), 2)) + (i == j ? 1e-9 : 0);
      }
      return problem;
    };
    EXPECT_EQ(count_of_others(true, fmt::format("loads of degree {}", degree), draw), 0) << degree;
  }
}

TEST(RoundedNumbers, OfAMatrixThatWentThroughFloat32AreRefusedOnlyIfTheyDecideX) {
  const std::pair<const char*, bool> families[] = {
      {"condition-1e12", false}, {"random", true}, {"dam", true}, {"bridge", true}};
  for (const auto& family : families) {
    const auto draw = [&](std::uint64_t seed) {
      return saved_as(
          "single", family.second ? Problem(family.first, order_for(seed), seed) : aimed(family.first, seed));
    };
    EXPECT_EQ(count_of_others(family.second, fmt::format("{}, widened", family.first), draw), 0)
        << family.first;
  }
}

// What happens to short numbers later, before they reach us.
struct Disguise {
  double factor;
  const char* form;
  Index rows_per_exact_one = kAll;

  std::string name() const {
    return fmt::format("times {} as {}, with {} exact rows in 24", factor, form, 24 / rows_per_exact_one);
  }
  double of(double exact, double rounded, Index row) const {
    return std::stod(
        fmt::format(fmt::runtime(form), factor * ((row + 1) % rows_per_exact_one ? rounded : exact)));
  }
};

constexpr Disguise kDisguises[] = {{1000, "{}"},      {2.1e11, "{}"},    {1, "{:.10e}"}, {1, "{:.15e}"},
                                   {1e-3, "{:.12e}"}, {9.81, "{:.14e}"}, {1, "{}", 8},   {1, "{}", 3}};

TEST(RoundedNumbers, OfAMatrixThatHidesItsFloat32AreRefusedOnlyIfTheyDecideX) {
  for (const Disguise& disguise : kDisguises) {
    for (const bool is_sound : {false, true}) {
      const auto draw = [&](std::uint64_t seed) {
        const Problem problem = aimed(is_sound ? "random" : "condition-1e12", seed);
        for (Index i = 0; i < problem.n; ++i) {
          for (Index j = 0; j < problem.n; ++j)
            problem.a(i, j) = disguise.of(problem.a(i, j), float(problem.a(i, j)), i);
        }
        return problem;
      };
      const std::string name = fmt::format("a float32 matrix {}, sound: {}", disguise.name(), is_sound);
      EXPECT_EQ(count_of_others(is_sound, name, draw), 0) << name;
    }
  }
}

TEST(RoundedNumbers, OfAFloat32MatrixInMixedUnitsAreRefusedOnlyIfTheyDecideX) {
  for (const bool is_sound : {false, true}) {
    const auto draw = [&](std::uint64_t seed) {
      const Index n = order_for(seed);
      const Problem part(is_sound ? "random" : "condition-1e12", n, seed), rest("random", n, seed + 1);
      Problem both = network(2 * n, 0, seed);
      for (Index i = 0; i < n; ++i) {
        for (Index j = 0; j < n; ++j)
          both.a(i, j) = 2.1e11 * part.a(i, j), both.a(n + i, n + j) = rest.a(i, j);
      }
      return both.aim_at(gaussian(both.n, 1, seed)), saved_as("single", both);
    };
    const std::string name = fmt::format("a float32 matrix in mixed units, sound: {}", is_sound);
    EXPECT_EQ(count_of_others(is_sound, name, draw), 0) << name;
  }
}

TEST(ExactNumbers, OfSomeRowsAreNotChargedWithTheFloat32OfOthers) {
  const auto draw = [&](std::uint64_t seed) {
    const Index n = order_for(seed);
    const Problem part("condition-1e8", n, seed), rest = saved_as("single", Problem("random", n, seed + 1));
    Problem both = network(2 * n, 0, seed);
    for (Index i = 0; i < n; ++i) {
      for (Index j = 0; j < n; ++j) both.a(i, j) = part.a(i, j), both.a(n + i, n + j) = rest.a(i, j);
    }
    return both.aim_at(gaussian(both.n, 1, seed)), both;
  };
  EXPECT_EQ(count_of_others(true, "exact rows beside harmless float32 ones", draw), 0);
}

TEST(RoundedNumbers, OfLoadsThatHideTheirDigitsAreRefusedOnlyIfTheyDecideX) {
  for (const Disguise& disguise : kDisguises) {
    for (const bool is_single : {false, true}) {
      for (const bool is_sound : {false, true}) {
        const auto draw = [&](std::uint64_t seed) {
          Problem problem(is_sound ? "random" : "condition-1e12", 150 + order_for(seed) / 4, seed);
          problem.aim_at(gaussian(problem.n, 1, seed));
          for (Index i = 0; i < problem.n; ++i) {
            double& load = problem.b(i, 0);
            load = disguise.of(load, is_single ? float(load) : std::stod(fmt::format("{:.6e}", load)), i);
          }
          return problem;
        };
        const std::string name =
            fmt::format("loads {}, single: {}, sound: {}", disguise.name(), is_single, is_sound);
        EXPECT_EQ(count_of_others(is_sound, name, draw), 0) << name;
      }
    }
  }
}

TEST(ExactNumbers, OfAnIllConditionedMatrixAreNotTakenForHiddenFloat32) {
  for (const char* form : {"{}", "{:.13e}", "{:.11e}"}) {
    for (const double factor : {1., 1000.}) {
      const auto draw = [&](std::uint64_t seed) {
        Problem problem = saved_as(form, Problem("condition-1e8", order_for(seed), seed));
        for (double& entry : problem.stored.buffer().as<double>()) entry *= factor;
        return problem.aim_at(gaussian(problem.n, 1, seed)), problem;
      };
      const std::string name = fmt::format("an exact matrix as {} times {}", form, factor);
      EXPECT_EQ(count_of_others(true, name, draw), 0) << name;
    }
  }
}

// Its first spring leads to the ground.
Problem chain_of(Index n, const std::function<double(Index)>& spring) {
  const Problem chain = network(n, 0, 1);
  chain.a(0, 0) = spring(0);
  for (Index i = 1; i < n; ++i) {
    const double k = spring(i);
    chain.a(i - 1, i) = chain.a(i, i - 1) = -k, chain.a(i - 1, i - 1) += k, chain.a(i, i) += k;
  }
  for (Index i = 0; i < n; ++i) chain.b(i, 0) = i == n - 1;
  return chain;
}

// The lengths differ in their last bits, so each typed number comes as dozens.
TEST(ExactNumbers, OfABeamOnARegularMeshAreSolved) {
  for (const auto& [stiffness, step, members] :
       {std::tuple{2.1e11 * 8.356e-5, 0.1, 200}, {3e10 * 0.0054, 0.3, 100}}) {
    const Problem beam = regular_beam(members, step, stiffness, true);
    for (Index i = 0; i < beam.n; ++i) beam.b(i, 0) = i == members;
    for (const Index held : {Index(0), beam.n - 2}) {
      for (Index i = 0; i < beam.n; ++i) beam.a(i, held) = beam.a(held, i) = i == held;
    }
    EXPECT_EQ(verdict_on(beam, 1), Verdict::solved) << members;
  }
}

TEST(ExactNumbers, OfAChainWithTypedPenaltiesAreSolved) {
  for (const double penalty : {1e10, 1e11, 1.2345678e10}) {
    const auto spring = [&](Index i) { return i % 2 ? penalty : 0.75 + std::sin(double(i)) / 4; };
    EXPECT_EQ(verdict_on(chain_of(60, spring), 1), Verdict::solved) << penalty;
  }
}

// On an even grid, a polynomial's values are whole multiples of one number, and may have about 24 bits.
TEST(ExactNumbers, OfAPolynomialOnAGridAreNotTakenForFloat32) {
  for (const double factor : {1., 9.81, std::numbers::pi}) {
    for (const double noise : {0., 1e-13}) {
      std::vector<double> magnitudes;
      for (int i = 0; i < 100; ++i) magnitudes.push_back(factor * (9e6 + i * i) * (1 + noise * std::sin(i)));
      EXPECT_EQ(factor_of_former_singles(magnitudes), 0) << factor << " with noise of " << noise;
    }
  }
}

TEST(ExactNumbers, OfTheLastLoadOfLapacksConditionEstimatorAreSolved) {
  for (const Index n : {101, 257, 300, 501}) {
    const Problem chain = chain_of(n, [](Index) { return 1.; });
    for (Index i = 0; i < n; ++i) chain.b(i, 0) = (i % 2 ? -1 : 1) * (1 + double(i) / double(n - 1));
    chain.a(n - 1, n - 1) = 2;
    EXPECT_EQ(verdict_on(chain, 0), Verdict::solved) << n;
  }
}

TEST(ExactNumbers, OfAStiffBeamThatFillAFloat32AreSolved) {
  Problem beam = network(300, 0, 1);
  for (Index i = 0; i < beam.n; ++i) {
    for (Index j = std::max<Index>(0, i - 2); j < std::min(beam.n, i + 3); ++j)
      beam.a(i, j) = 1e9 * std::array{6, -4, 1}[std::abs(i - j)];
  }
  beam.aim_at(gaussian(beam.n, 1, 1));
  EXPECT_EQ(verdict_on(beam, 1), Verdict::solved);
}

// Both have the bits of exact systems.
TEST(RoundedNumbers, ThatLeaveNoTraceDoNotDecideXInSilence) {
  expect_no_silence("whole loads", [](std::uint64_t seed) {
    return with_loads_as("{:.0f}", with_loads_times(1e6, aimed("condition-1e12", seed)));
  });
  expect_no_silence("float32 behind a factor and twelve digits", [](std::uint64_t seed) {
    const Problem problem = aimed("condition-1e12", seed);
    for (double& entry : problem.stored.buffer().as<double>()) entry = 9.81 * float(entry);
    return saved_as("{:.11e}", problem);
  });
}

TEST(RoundedNumbers, OfAnyLengthDoNotDecideX) {
  for (const char* form : {"{:.3e}", "{:.7e}", "{:.9e}", "{:.7f}"}) {
    const auto draw = [&](std::uint64_t seed) { return saved_as(form, aimed("condition-1e12", seed)); };
    EXPECT_EQ(count_of_others(false, form, draw), 0) << form;
  }
}

TEST(RoundedLoads, AreNotChargedToOthersInTheirBatch) {
  Problem problem = aimed("condition-1e8", 1);
  const Matrix<double> both(problem.n, 2);
  copy<double>(problem.b, both.col_range(0, 1));
  problem.b = gaussian(problem.n, 1, 2);
  copy<double>(with_loads_as("{:.5e}", problem).b, both.col_range(1, 2));
  problem.b = both;
  EXPECT_EQ(climb_ladder(problem).reason, "");
}

}  // namespace
}  // namespace farsolve::numeric
