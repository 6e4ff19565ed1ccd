// Numbers that were rounded before they were saved as float64, and exact ones that are as short.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "numeric/last_digits.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

namespace farsolve::numeric {
namespace {

// A format of fmt's, or "single", or "single as text".
Problem saved_as(std::string_view form, const Problem& problem) {
  for (double& number : problem.stored.buffer().as<double>()) {
    number = form == "single"           ? float(number)
             : form == "single as text" ? std::stod(fmt::format("{}", float(number)))
                                        : std::stod(fmt::format(fmt::runtime(form), number));
  }
  return problem;
}

// Each unknown is joined to so many after it, by springs of 1 to 10 that are multiples of `step`, if there is
// one.
Problem network(Index n, Index reach, std::uint64_t seed, double step = 0) {
  const Problem problem(n);
  std::fill_n(problem.stored.data, n * n, 0);
  std::mt19937_64 random(seed);
  for (Index i = 0; i < n; ++i) {
    problem.b(i, 0) = (i == 0) - (i == n - 1);
    for (Index j = i + 1; j < std::min(n, i + 1 + reach); ++j) {
      double spring = 1 + 9 * double(random() >> 11) * 0x1p-53;
      if (step > 0) spring = step * std::round(spring / step);
      problem.a(i, j) = problem.a(j, i) = -spring, problem.a(i, i) += spring, problem.a(j, j) += spring;
    }
  }
  return problem;
}

// A worker looks at each part. The first row is less than that.
Verdict verdict_on(const Problem& problem, std::uint64_t way) {
  const EntryErrors errors{.looks_rounded = looks_rounded({problem.stored.data, std::size_t(problem.n)})};
  return climb_ladder(problem, {.transpose = way % 2 == 1,
                                .low_rank = way % 3 > 0,
                                .entry_errors = errors,
                                .fine_copy = way % 3 > 1})
      .verdict;
}

// Of the systems that `draw` gives. FARSOLVE_DRAWS asks for more than the usual.
Index count_of_others(bool is_solved, std::string_view name,
                      const std::function<Problem(std::uint64_t)>& draw) {
  const char* const asked = std::getenv("FARSOLVE_DRAWS");
  const std::uint64_t first = asked ? 1001 : 1, draws = asked ? std::atoi(asked) : 6;
  Index others = 0;
  for (std::uint64_t seed = first; seed < first + draws; ++seed)
    others += (verdict_on(draw(seed), seed) == Verdict::solved) != is_solved;
  if (asked) fmt::print("{}: {} of {} {}\n", name, others, draws, is_solved ? "refused" : "solved");
  return others;
}

Index order_for(std::uint64_t seed) { return 30 + Index(seed * 37 % 170); }

TEST(LastDigits, NoneOfALargeMatrixsExactPartsLooksRounded) {
  std::mt19937_64 random(1);
  std::vector<double> row(64);
  for (Index part = 0; part < 31'250; ++part) {
    for (double& entry : row) entry = std::uniform_real_distribution(8., 10.)(random);
    ASSERT_FALSE(looks_rounded(row)) << part;
  }
}

TEST(RoundedNumbers, DoNotHoldAFloatingBody) {
  for (const char* form :
       {"single", "single as text", "{:.11e}", "{:g}", "{:.3e}", "{:.8f}", "{:.4f}", "{:.3f}"}) {
    const auto body = [&](std::uint64_t seed) {
      return saved_as(form, Problem("unsupported-balanced", order_for(seed), seed));
    };
    EXPECT_EQ(count_of_others(false, fmt::format("a body as {}", form), body), 0) << form;
    const auto pair = [&](std::uint64_t seed) {
      return saved_as(form, side_by_side(Problem("dominant", 20, seed),
                                         Problem("unsupported-balanced", order_for(seed), seed)));
    };
    EXPECT_EQ(count_of_others(false, fmt::format("one of two bodies as {}", form), pair), 0) << form;
  }
  for (const char* form : {"single", "{:g}", "{:.3f}", "{:.2f}"}) {
    for (const Index reach : {5, 1000}) {
      const auto springs = [&](std::uint64_t seed) {
        return saved_as(form, network(order_for(seed), reach, seed));
      };
      EXPECT_EQ(count_of_others(false, fmt::format("springs to {} as {}", reach, form), springs), 0)
          << form << reach;
    }
  }
}

TEST(RoundedNumbers, OfAHeldBodyAreSolved) {
  for (const char* form : {"single", "{:g}", "{:.3e}"}) {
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

TEST(ShortNumbers, ThatAreExactAreSolvedHoweverSoftTheModelIs) {
  for (const char* form : {"single", "{:.0f}", "{:.1f}", "{:.2f}", "{:.3f}", "{:.1e}"}) {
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
        const Problem problem = network(order_for(seed), reach, seed, 0.01);
        for (Index i = 0; i < std::min(grounded, problem.n); ++i) problem.a(i, i) += 0.01;
        return saved_as("{:.2f}", problem);
      };
      EXPECT_EQ(count_of_others(true, fmt::format("exact springs to {}, {} held", reach, grounded), springs),
                0)
          << reach << " " << grounded;
    }
  }
  const auto hilbert = [](std::uint64_t seed) { return Problem("hilbert", 5 + Index(seed % 6)); };
  EXPECT_EQ(count_of_others(true, "Hilbert's", hilbert), 0);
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
