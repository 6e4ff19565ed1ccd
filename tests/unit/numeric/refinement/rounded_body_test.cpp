// Numbers that were rounded before they were saved as float64, and exact ones that are as short.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

TEST(LastDigits, NoneOfALargeMatrixsExactPartsLooksRounded) {
  std::mt19937_64 random(1);
  std::vector<double> row(64);
  for (Index part = 0; part < 31'250; ++part) {
    for (double& entry : row) entry = std::uniform_real_distribution(8., 10.)(random);
    ASSERT_FALSE(looks_rounded(row)) << part;
  }
}

TEST(LastDigits, OfAFrameThatWasCutToTensShowThoughOnlyOneIsTheLongest) {
  const std::array<double, 6> cut{3'840'000,   60'000'000,  266'666'660,
                                  386'666'660, 670'506'660, 1'337'173'330};
  EXPECT_DOUBLE_EQ(rounding_of_entries(cut).of_all, 5e-9);
  const std::array<double, 4> whole{266'666'660, 386'666'660, 670'506'661, 1'337'173'333};
  EXPECT_EQ(rounding_of_entries(whole).of_all, 0);
}

TEST(RoundedNumbers, DoNotHoldAFloatingBody) {
  for (const char* form :
       {"single", "single as text", "{:.11e}", "{:g}", "{:.3e}", "{:.8f}", "{:.4f}", "{:.3f}", "{:.2e}"}) {
    const auto body = [&](std::uint64_t seed) {
      return saved_as(form, Problem("unsupported-balanced", order_for(seed), seed));
    };
    EXPECT_EQ(count_of_others(false, fmt::format("a body as {}", form), body, Seen::first_row), 0) << form;
    const auto pair = [&](std::uint64_t seed) {
      return saved_as(form, side_by_side(Problem("dominant", 20, seed),
                                         Problem("unsupported-balanced", order_for(seed), seed)));
    };
    EXPECT_EQ(count_of_others(false, fmt::format("one of two bodies as {}", form), pair, Seen::first_row), 0)
        << form;
  }
  for (const char* form : {"single", "{:g}", "{:.3f}", "{:.2f}"}) {
    for (const Index reach : {5, 1000}) {
      const auto springs = [&](std::uint64_t seed) {
        return saved_as(form, network(order_for(seed), reach, seed));
      };
      EXPECT_EQ(
          count_of_others(false, fmt::format("springs to {} as {}", reach, form), springs, Seen::first_row),
          0)
          << form << reach;
    }
  }
}

TEST(RoundedNumbers, OfAHeldBodyAreSolved) {
  for (const char* form : {"single", "{:g}"}) {
    for (const char* family : {"dam", "bridge", "thin-walled"}) {
      const auto body = [&](std::uint64_t seed) {
        return saved_as(form, Problem(family, order_for(seed), seed));
      };
      EXPECT_EQ(count_of_others(true, fmt::format("{} as {}", family, form), body), 0) << family << form;
    }
    const auto tied = [&](std::uint64_t seed) {
      const Problem body = with_penalties(saved_as(form, Problem("dominant", order_for(seed), seed)));
      body.a(1, 1) += 1e9, body.a(2, 2) += 1e9, body.a(1, 2) -= 1e9, body.a(2, 1) -= 1e9;
      return body;
    };
    EXPECT_EQ(count_of_others(true, fmt::format("penalties on {}", form), tied), 0) << form;
  }
}

TEST(RoundedNumbers, OfAHeldBodyInFourDigitsAreSolvedAtLeastIfTheyAreCalledExact) {
  for (const char* family : {"dam", "bridge", "thin-walled"}) {
    expect_solved_if_called_exact(family, [&](std::uint64_t seed) {
      return saved_as("{:.3e}", Problem(family, order_for(seed), seed));
    });
  }
}

TEST(ShortNumbers, OfARandomMatrixAreSolvedAtLeastIfTheyAreCalledExact) {
  for (const char* form : {"single", "{:.2f}", "{:.3f}"}) {
    expect_solved_if_called_exact(form, [&](std::uint64_t seed) {
      const Index n = seed % 2 ? order_for(seed) : 5 + Index(seed % 23);
      Problem problem(n);
      problem.stored = gaussian(n, n, seed), problem.b = gaussian(n, 1, seed + 1);
      for (double& number : problem.stored.buffer().as<double>()) number *= 3;
      return saved_as(form, problem);
    });
  }
}

TEST(ShortNumbers, ThatAreWholeOrHaveUnderFourDigitsAreSolvedHoweverSoftTheModelIs) {
  for (const char* form : {"{:.0f}", "{:.1f}", "{:.1e}", "{:.2e}"}) {
    const auto random = [&](std::uint64_t seed) {
      const Index n = seed % 2 ? order_for(seed) : 5 + Index(seed % 23);
      Problem problem(n);
      problem.stored = gaussian(n, n, seed), problem.b = gaussian(n, 1, seed + 1);
      for (double& number : problem.stored.buffer().as<double>()) number *= 3;
      return saved_as(form, problem);
    };
    EXPECT_EQ(count_of_others(true, fmt::format("random as {}", form), random), 0) << form;
  }
  for (const Index reach : {1, 5, 1000}) {
    for (const Index grounded : {1, 1000}) {
      const auto springs = [&](std::uint64_t seed) {
        const Problem problem = network(order_for(seed), reach, seed, 1);
        for (Index i = 0; i < std::min(grounded, problem.n); ++i) problem.a(i, i) += 0x1p-10;
        for (double& entry : problem.stored.buffer().as<double>()) entry *= 1024;
        return problem;
      };
      EXPECT_EQ(count_of_others(true, fmt::format("exact springs to {}, {} held", reach, grounded), springs),
                0)
          << reach << " " << grounded;
    }
  }
  const auto hilbert = [](std::uint64_t seed) { return Problem("hilbert", 5 + Index(seed % 6)); };
  EXPECT_EQ(count_of_others(true, "Hilbert's", hilbert), 0);
}

TEST(ShortNumbers, AreExactIfTheirSumsVanishAsNoPrintsWould) {
  for (const double step : {0.01, 0x1p-20}) {
    for (const Index reach : {5, 1000}) {
      const auto springs = [&](std::uint64_t seed) {
        const Problem net = network(40 + order_for(seed), reach, seed, step);
        net.a(0, 0) += step;
        return step == 0.01 ? saved_as("{:.2f}", net) : net;
      };
      EXPECT_EQ(count_of_others(true, "exact springs", springs), 0) << step << " " << reach;
    }
  }
  for (const bool by_columns : {false, true}) {
    const auto rates = [&](std::uint64_t seed) {
      const Problem chain = network(order_for(seed), 0, seed);
      std::mt19937_64 random(seed);
      for (Index i = 0; i < chain.n; ++i) {
        chain.b(i, 0) = 1, chain.a(i, i) = i % 50 == 7 ? 0.02 : 0;
        for (Index j = 0; j < chain.n; ++j) {
          const double rate = i == j ? 0 : double(random() % 400) / 100;
          (by_columns ? chain.a(j, i) : chain.a(i, j)) -= rate, chain.a(i, i) += rate;
        }
      }
      return saved_as("{:.2f}", chain);
    };
    EXPECT_EQ(count_of_others(true, "rates in hundredths", rates), 0) << by_columns;
  }
}

TEST(ShortNumbers, InBinaryFixedPointThatLeakALittleEverywhereAreSolved) {
  const auto springs = [](std::uint64_t seed) {
    const Problem net = network(40 + order_for(seed), 1000, seed, 0x1p-8);
    for (Index i = 0; i < net.n; ++i) net.a(i, i) += 0x1p-8 * double(1 + i * i % 7);
    return net;
  };
  EXPECT_EQ(count_of_others(true, "exact springs", springs), 0);
}

TEST(RoundedNumbers, InBinaryFixedPointDoNotHoldAFloatingBody) {
  const std::tuple<Index, Index, double> nets[] = {
      {24, 1000, 4096}, {140, 1000, 4096}, {140, 5, 65536}, {140, 1000, 256}, {800, 1000, 256}};
  for (const auto& [n, reach, per_unit] : nets) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      const Problem net = network(n, reach, seed);
      for (double& entry : net.stored.buffer().as<double>()) entry = std::floor(entry * per_unit) / per_unit;
      EXPECT_NE(verdict_on(net, seed), Verdict::solved) << n << " " << reach << " " << per_unit;
      for (Index i = 0; i < n; i += 4) net.a(i, i) += 90;
      EXPECT_EQ(verdict_on(net, seed), Verdict::solved) << n << " " << reach << " " << per_unit;
    }
  }
}

TEST(ShortNumbers, ThatMayDecideXAreRefusedUntilTheyAreCalledExact) {
  const Problem net = network(100, 5, 1, 0.01);
  for (Index i = 0; i < net.n; ++i) net.a(i, i) += 0.01 * double(i % 3);
  net.b(0, 0) = 2;
  const Answer<double> refusal = answer_to(saved_as("{:.2f}", net), 0);
  EXPECT_THAT(refusal.reason, testing::HasSubstr("--entry-error 0"));
  EXPECT_EQ(refusal.judged.shown, 5e-4);
  const Answer<double> answer = climb_ladder(net, {.entry_errors = {0, 0, Scrutiny::none, true}});
  EXPECT_EQ(answer.reason + answer.warning, "");
}

TEST(ShortNumbers, OfAMatrixTooLargeToSeeWholeShowInSomeColumnsAndTakeNoPass) {
  const Problem problem = saved_as("{:.8e}", Problem("dominant", 1000));
  RemoteSystem<double> system = problem.factored<float>();
  system.entry_errors.scrutiny = Scrutiny::none;
  const Index passes = find_answer(system, problem.b).passes;
  system.entry_errors.scrutiny = Scrutiny::short_numbers;
  const Answer<double> first = find_answer(system, problem.b);
  EXPECT_EQ(first.passes, passes);
  EXPECT_DOUBLE_EQ(first.judged.of_matrix, 5e-9);

  system.certificate = first.certificate();
  bool is_first = true;
  system.multiply = [&is_first, multiply = system.multiply](View<const double> x, Summation summation) {
    EXPECT_EQ(x.cols, 1 + std::exchange(is_first, false)) << "a certificate spares all but the gate's ones";
    return multiply(x, summation);
  };
  EXPECT_DOUBLE_EQ(find_answer(system, problem.b).judged.of_matrix, 5e-9);
}

TEST(DigitsNeeded, AreEnoughForAPrintAndAreWarnedOfAboveSeven) {
  for (const char* family : {"dominant", "condition-1e4", "condition-1e8", "dam"}) {
    const Problem problem(family, 90);
    for (const bool low_rank : {false, true}) {
      const Answer<double> answer = climb_ladder(problem, {.low_rank = low_rank});
      EXPECT_EQ(answer.warning.empty(), answer.digits_needed <= 7) << family;
      EXPECT_EQ(answer.digits_needed > 7, family == std::string("condition-1e8")) << family;
      const Problem printed =
          saved_as(fmt::format("{{:.{}e}}", answer.digits_needed - 1), Problem(family, 90));
      const Answer<double> other = climb_ladder(printed, {.entry_errors = {0, 0, Scrutiny::none, true}});
      EXPECT_LT(distance<double>(other.x, answer.x), 0.1 * max_abs<double>(answer.x)) << family;
    }
  }
}

// Each node passes on its own load and the flows of its two branches. Sources and sinks balance.
TEST(DigitsNeeded, CountAllThatOneRowOfTheInverseGathers) {
  const Problem tree = network(1023, 0, 1);
  for (Index i = 0; i < tree.n; ++i) {
    tree.a(i, i) = 1, tree.b(i, 0) = (i >= tree.n / 2 ? 1 : i >= tree.n / 4 ? -2 : 0) * std::sqrt(2.);
    if (i > 0) tree.a((i - 1) / 2, i) = -1;
  }
  // Errors of 5·10⁻⁴ in the loads add up to half of x.
  EXPECT_GE(climb_ladder(tree).digits_needed, 5);
}

// The norms alone would ask for eight: the terms are largest in rows that the inverse hardly feels.
TEST(DigitsNeeded, AreSharpenedBeforeTheyCauseAWarning) {
  const Problem problem = network(200, 0, 1);
  for (Index i = 0; i < problem.n; ++i) {
    problem.a(i, i) = 1, problem.b(i, 0) = i > 1 ? std::sqrt(double(i)) : 0;
    if (i == 1) problem.a(0, 1) = 1, problem.a(1, 0) = 1 - 1e-6 / 3;
  }
  for (const bool low_rank : {false, true}) {
    const Answer<double> answer = climb_ladder(problem, {.low_rank = low_rank});
    EXPECT_EQ(answer.reason + answer.warning, "");
    EXPECT_LE(answer.digits_needed, 4);
  }
}

// I − P in whole percent. Their condition is about a hundred.
TEST(ShortNumbers, OfAMarkovChainThatAbsorbsAreSolved) {
  for (const Index every : {1, 2}) {
    const auto chain = [&](std::uint64_t seed) {
      const Index n = 10 + order_for(seed);
      const Problem problem = network(n, 0, seed);
      std::mt19937_64 random(seed);
      for (Index i = 0; i < n; ++i) {
        problem.a(i, i) = problem.b(i, 0) = 1;
        for (Index percent = i % every == 0; percent < 100; ++percent) problem.a(i, random() % n) -= 0.01;
      }
      return saved_as("{:.2f}", problem);
    };
    EXPECT_EQ(count_of_others(true, fmt::format("one state in {} absorbs", every), chain), 0) << every;
  }
}

}  // namespace
}  // namespace farsolve::numeric
