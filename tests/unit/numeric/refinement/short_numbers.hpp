#pragma once

#include <random>

#include "numeric/last_digits.hpp"
#include "tests/unit/numeric/refinement/ladder.hpp"
#include "tests/unit/numeric/refinement/supports.hpp"

// Systems whose numbers are short, and how often their verdicts are wrong.
namespace farsolve::numeric {

// A format of fmt's, or "single", or "single as text".
inline Problem saved_as(std::string_view form, const Problem& problem) {
  for (double& number : problem.stored.buffer().as<double>()) {
    number = form == "single"           ? float(number)
             : form == "single as text" ? std::stod(fmt::format("{}", float(number)))
                                        : std::stod(fmt::format(fmt::runtime(form), number));
  }
  return problem;
}

// Each unknown is joined to so many after it, by springs of 1 to 10 that are multiples of `step`, if there is
// one.
inline Problem network(Index n, Index reach, std::uint64_t seed, double step = 0) {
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

// Each node has a deflection and a rotation, and nothing holds it. Lengths that come from the nodes' places
// differ in their last bits.
inline Problem regular_beam(Index members, double step, double bending, bool from_places) {
  const Problem beam = network(2 * members + 2, 0, 1);
  for (Index e = 0; e < members; ++e) {
    const volatile double from = double(e) * step, to = double(e + 1) * step;
    const double l = from_places ? to - from : step, m = 6 * l, s = 2 * l * l;
    const double member[4][4] = {{12, m, -12, m}, {m, 2 * s, -m, s}, {-12, -m, 12, -m}, {m, s, -m, 2 * s}};
    for (Index k = 0; k < 16; ++k)
      beam.a(2 * e + k / 4, 2 * e + k % 4) += bending / (l * l * l) * member[k / 4][k % 4];
  }
  return beam;
}

// A worker looks at each part. Here one part is all that it sees.
enum class Seen { whole_matrix, first_row };

inline Answer<double> answer_to(const Problem& problem, std::uint64_t way, Seen seen = Seen::whole_matrix) {
  const auto numbers = problem.stored.buffer().as<const double>();
  const bool is_short = looks_rounded(seen == Seen::first_row ? numbers.first(problem.n) : numbers);
  const EntryErrors errors{.scrutiny = is_short ? Scrutiny::short_numbers : Scrutiny::usual};
  return climb_ladder(
      problem,
      {.transpose = way % 2 == 1, .low_rank = way % 3 > 0, .entry_errors = errors, .fine_copy = way % 3 > 1});
}

inline Verdict verdict_on(const Problem& problem, std::uint64_t way, Seen seen = Seen::whole_matrix) {
  return answer_to(problem, way, seen).verdict;
}

// For errors that do not show in every number: each draw is refused, or its x comes with a warning.
inline void expect_no_silence(std::string_view name, const std::function<Problem(std::uint64_t)>& draw) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const Answer<double> answer = answer_to(draw(seed), seed);
    EXPECT_NE(answer.reason + answer.warning, "") << name << ", draw " << seed;
  }
}

// For sound systems whose short numbers could be a print that decides x: each draw is solved, or else its
// refusal names the option that solves it.
inline void expect_solved_if_called_exact(std::string_view name,
                                          const std::function<Problem(std::uint64_t)>& draw) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const std::string reason = answer_to(draw(seed), seed).reason;
    if (reason.empty()) continue;
    EXPECT_NE(reason.find("--entry-error 0"), std::string::npos)
        << name << ", draw " << seed << ": " << reason;
    EXPECT_EQ(climb_ladder(draw(seed), {.entry_errors = {0, 0, Scrutiny::none, true}}).reason, "")
        << name << ", draw " << seed;
  }
}

// Of the systems that `draw` gives. FARSOLVE_DRAWS asks for more than the usual, from FARSOLVE_FIRST_DRAW on.
inline Index count_of_others(bool is_solved, std::string_view name,
                             const std::function<Problem(std::uint64_t)>& draw,
                             Seen seen = Seen::whole_matrix) {
  const char* const asked = std::getenv("FARSOLVE_DRAWS");
  const char* const from = std::getenv("FARSOLVE_FIRST_DRAW");
  const std::uint64_t first = from ? std::atoi(from) : asked ? 1001 : 1, draws = asked ? std::atoi(asked) : 6;
  Index others = 0;
  for (std::uint64_t seed = first; seed < first + draws; ++seed) {
    if ((verdict_on(draw(seed), seed, seen) == Verdict::solved) == is_solved) continue;
    ++others;
    if (asked) fmt::print("{}: wrong for draw {}\n", name, seed);
  }
  if (asked) fmt::print("{}: {} of {} {}\n", name, others, draws, is_solved ? "refused" : "solved");
  return others;
}

inline Index order_for(std::uint64_t seed) { return 30 + Index(seed * 37 % 170); }

}  // namespace farsolve::numeric
