// Slender frames bend almost as easily as rounding lets them turn, and their rows do not sum to zero.
#include <gmock/gmock.h>

#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

using Seed = std::uint64_t;
using Place = std::complex<double>;

// Each node has two displacements and a rotation.
void add_member(const Problem& frame, Index from, Index to, Place along, double axial, double bending) {
  const double l = std::abs(along), c = along.real() / l, s = along.imag() / l;
  const std::pair<double, std::array<double, 6>> strains[] = {
      {axial / l, {-c, -s, 0, c, s, 0}},
      {3 * bending / l, {-2 * s / l, 2 * c / l, 1, 2 * s / l, -2 * c / l, 1}},
      {bending / l, {0, 0, 1, 0, 0, -1}}};
  const auto unknown = [&](Index k) { return 3 * (k < 3 ? from : to) + k % 3; };
  for (const auto& [stiffness, strain] : strains) {
    for (Index k = 0; k < 36; ++k)
      frame.a(unknown(k / 6), unknown(k % 6)) += stiffness * (strain[k / 6] * strain[k % 6]);
  }
}

// Of steel, in SI units: a ladder, or a straight beam.
Problem steel(bool is_ladder, Index nodes, Seed seed) {
  const Problem frame = network(3 * nodes, 0, seed);
  const Matrix<double> off = gaussian(2, nodes, seed);
  const auto place = [&](Index p) {
    return is_ladder ? Place(double(p / 2 * 4) + off(0, p) / 4, double(p % 2 * 3) + off(1, p) / 4)
                     : double(p) + off(0, p) / 10;
  };
  for (Index p = 0; p < nodes; ++p) {
    for (Index q = p + 1; q < std::min(nodes, p + 2 + is_ladder); ++q) {
      if (!is_ladder || q == p + 2 || p % 2 == 0)
        add_member(frame, p, q, place(q) - place(p), 1.13e9, 1.75e7);
    }
  }
  return frame;
}

Problem held_at(const Problem& frame, const std::vector<Index>& held, bool by_multipliers) {
  const Problem problem = network(frame.n + (by_multipliers ? std::ssize(held) : 0), 0, 0);
  copy<double>(frame.stored, problem.stored.block(0, 0, frame.n, frame.n));
  for (Index i = 0; i < frame.n; ++i) problem.b(i, 0) = std::sin(double(i * i + 1));
  for (Index next = frame.n; const Index k : held) {
    for (Index i = 0; i < frame.n && !by_multipliers; ++i) problem.a(i, k) = problem.a(k, i) = i == k;
    if (by_multipliers) problem.a(next, k) = problem.a(k, next) = 1, ++next;
    problem.b(k, 0) = 0;
  }
  return problem;
}

TEST(ShortNumbers, DoNotHoldAFrameThatCanTurnOrSlide) {
  const std::tuple<const char*, bool, std::vector<Index>> frames[] = {{"a ladder on a pin", true, {0, 1}},
                                                                      {"a ladder on rollers", true, {1, 31}},
                                                                      {"a beam on a pin", false, {0, 1}}};
  for (const auto& each : frames) {
    for (const char* form : {"{:.4e}", "{:.5e}", "{:.8e}", "single"}) {
      const auto draw = [&](Seed seed) {
        return saved_as(form, held_at(steel(get<1>(each), order_for(seed) / 6 * 2 + 2, seed), get<2>(each),
                                      seed % 4 > 1));
      };
      const std::string name = fmt::format("{}, as {}", get<0>(each), form);
      EXPECT_EQ(count_of_others(false, name, draw), 0) << name;
    }
  }
}

Problem regular_beam_on_a_pin(Seed seed) {
  const Problem beam = network(3 * order_for(seed), 0, seed);
  for (Index p = 1; p < beam.n / 3; ++p)
    add_member(beam, p - 1, p, 1 + std::sin(double(seed)) / 2, 1.13e9, 1.75e7);
  return held_at(beam, {0, 1}, false);
}

TEST(ShortNumbers, DoNotHoldAFrameOfEqualMembers) {
  for (const char* form : {"{:.5e}", "single"}) {
    const auto draw = [&](Seed seed) { return saved_as(form, regular_beam_on_a_pin(seed)); };
    EXPECT_EQ(count_of_others(false, fmt::format("a regular beam on a pin, as {}", form), draw), 0) << form;
  }
  // Their diagonals have a digit more before the point than the forces beside them.
  for (const Seed seed : {3097, 3103, 3130})
    EXPECT_NE(verdict_on(saved_as("{:.5e}", regular_beam_on_a_pin(seed)), seed), Verdict::solved) << seed;
}

// Its numbers, such as 6·10¹² and 3·10¹¹, could pass for prints of one or two digits.
Problem round_cantilever(Seed seed) {
  const Problem beam =
      regular_beam(50 + 50 * Index(seed % 3), std::array{0.1, 0.01, 0.2, 0.05, 0.5}[seed % 5],
                   std::array{5e8, 1e6, 3e9, 2e7, 1., 1.5e4, 2.1e6}[seed % 7], seed % 2 == 0);
  const Problem clamped = network(beam.n - 2, 0, seed);
  copy<double>(beam.stored.block(2, 2, clamped.n, clamped.n), clamped.stored);
  return clamped;
}

TEST(ExactNumbers, OfACantileverWithRoundDataAreSolved) {
  EXPECT_EQ(count_of_others(true, "a cantilever with round data", round_cantilever), 0);
  for (const Seed seed : {1006, 1008, 1011, 1015, 1031})
    EXPECT_EQ(verdict_on(round_cantilever(seed), seed), Verdict::solved) << seed;
}

// Every member's numbers are rounded alike, so their errors add up. They move x by under 5%, or over 15%.
Problem simply_supported(Seed seed, bool is_sound = false) {
  for (std::mt19937_64 random(seed);;) {
    const Index nodes = 20 + Index(random() % 60);
    const Problem beam = network(3 * nodes, 0, seed);
    const double length = 0.2 + double(random() >> 11) * 0x1p-53;
    for (Index p = 1; p < nodes; ++p) add_member(beam, p - 1, p, length, 1.13e9, 1.75e7);
    const Problem held = held_at(beam, {0, 1, beam.n - 2}, false);
    for (Index i = 0; i < held.n; ++i) held.b(i, 0) = i % 3 == 1 && i > 1 && i < held.n - 2;
    const auto solve = [&] {
      return climb_ladder(held, {.low_rank = false, .entry_errors = {.scrutiny = Scrutiny::none}}).x;
    };
    const Matrix<double> x = solve();
    saved_as("{:.6e}", held);
    const double off = distance<double>(solve(), x) / max_abs<double>(x);
    if (is_sound ? off < 0.05 : off > 0.15) return held;
  }
}

TEST(ShortNumbers, OfABeamOfEqualMembersDoNotDecideX) {
  EXPECT_EQ(
      count_of_others(false, "a simply supported beam", [](Seed seed) { return simply_supported(seed); }), 0);
  for (const Seed seed : {2002, 2016, 2043, 2050})
    EXPECT_NE(verdict_on(simply_supported(seed), seed), Verdict::solved) << seed;
}

TEST(ShortNumbers, OfABeamThatTheyHardlyMoveAreSolvedAtLeastIfTheyAreCalledExact) {
  expect_solved_if_called_exact("a sound beam", [](Seed seed) { return simply_supported(seed, true); });
}

TEST(ExactNumbers, OfAClampedPortalFrameAreSolvedWhateverTheSeed) {
  for (const auto& [axial, bending] : {std::pair(2.7e9, 2.025e7), {2.7e9, 3e6}, {2e9, 2e7}, {2.1e9, 2.1e7}}) {
    for (const auto& [width, height] : {std::pair(4., 3.), {6, 4}, {5, 4}}) {
      const Problem frame = network(12, 0, 1);
      add_member(frame, 0, 2, {0, height}, axial, bending),
          add_member(frame, 1, 3, {0, height}, axial, bending);
      add_member(frame, 2, 3, width, axial, bending);
      Problem clamped = network(6, 0, 1);
      copy<double>(frame.stored.block(6, 6, 6, 6), clamped.stored);
      RemoteSystem<double> system = clamped.factored();
      system.entry_errors.scrutiny = Scrutiny::short_numbers;
      for (system.seed = 0; system.seed < 20; ++system.seed)
        ASSERT_EQ(find_answer(system, clamped.b).reason, "") << axial << " " << bending << " " << width;
    }
  }
}

TEST(ShortNumbers, ThatCountAsExactDoNotDecideABeamInSilence) {
  for (const auto& [form, bending] : {std::pair("{:.3e}", 2e3), {"{:.2e}", 2e3}, {"{:.2e}", 7.8e6}}) {
    expect_no_silence(form, [form = form, bending = bending](Seed seed) {
      const Problem beam = regular_beam(8, 9.1 / 8, bending, false), clamped = network(beam.n - 2, 0, seed);
      copy<double>(beam.stored.block(2, 2, clamped.n, clamped.n), clamped.stored);
      std::fill_n(clamped.b.data, clamped.n, 1);
      return saved_as(form, clamped);
    });
  }
}

TEST(AFewExactRows, DoNotHideTheRoundingOfABeamOfEqualMembersOnAPin) {
  for (const char* form : {"{:.4e}", "{:.7e}"}) {
    const auto draw = [&](Seed seed) {
      const Problem exact =
          regular_beam(5 + 4 * Index(seed % 9), 0.7 + std::sin(double(seed)) / 5, 1.75e7, false);
      const Problem beam = saved_as(form, held_at(exact, {}, false));
      for (Index i = 5; i < beam.n; i += 12) {
        for (Index j = 0; j < beam.n; ++j) beam.a(i, j) = exact.a(i, j);
      }
      return held_at(beam, {0}, false);
    };
    EXPECT_EQ(count_of_others(false, form, draw), 0) << form;
  }
}

TEST(ShortNumbers, OfThreeDigitsDoNotDecideACantileverOfManyUnevenMembers) {
  const auto draw = [](Seed seed) {
    return saved_as("{:.2e}", held_at(steel(false, 30 + order_for(seed) / 2, seed), {0, 1, 2}, false));
  };
  EXPECT_EQ(count_of_others(false, "a cantilever in three digits", draw), 0);
}

TEST(NumbersWithAllTheirDigits, DoNotHoldAFrameOnAPinByTheirNoise) {
  for (const bool is_held : {false, true}) {
    const auto draw = [&](Seed seed) {
      const Problem ladder = steel(true, 8 + 2 * Index(seed % 12), seed);
      return with_noise(
          held_at(ladder, is_held ? std::vector<Index>{0, 1, 3, 4} : std::vector<Index>{0, 1}, false), 1e-8,
          seed);
    };
    EXPECT_EQ(count_of_others(is_held, "a ladder with noise", draw), 0) << is_held;
  }
}

// The first bends as easily as it slides. The second's numbers are multiples of 0.02.
TEST(ShortNumbers, DoNotHoldAFrameThatHidesItsSlide) {
  for (const auto& [seed, form] : {std::pair<Seed, const char*>{1087, "{:.5e}"}, {1058, "{:.8e}"}}) {
    const Problem ladder = held_at(steel(true, order_for(seed) / 6 * 2 + 2, seed), {1, 31}, true);
    EXPECT_NE(verdict_on(saved_as(form, ladder), seed), Verdict::solved) << seed;
  }
}

TEST(ShortNumbers, OfAClampedFrameAreSolved) {
  for (const char* form : {"{:.5e}", "{:.8e}", "single"}) {
    const auto draw = [&](Seed seed) {
      return saved_as(form, held_at(steel(true, 8 + 2 * Index(seed % 5), seed), {0, 1, 2, 3, 4, 5}, false));
    };
    EXPECT_EQ(count_of_others(true, fmt::format("a clamped ladder, as {}", form), draw), 0) << form;
  }
}

TEST(ShortNumbers, OfASlenderCantileverAreSolvedIfTheyAreCalledExact) {
  for (const Index sections : {1, 3, 9000}) {
    const auto draw = [&](Seed seed) {
      const Problem beam = network(3 * order_for(seed), 0, seed);
      std::mt19937_64 random(seed);
      for (Index p = 1; p < beam.n / 3; ++p) {
        const double bending = double(1000 + (seed + random() % sections) * 7919 % 9000) / 1000;
        add_member(beam, p - 1, p, seed % 4 > 1 ? 0.5 : 2, 64 * bending, bending);
      }
      return held_at(beam, {0, 1, 2}, false);
    };
    for (Seed seed = 1; seed <= 6; ++seed) {
      EXPECT_THAT(answer_to(draw(seed), seed).reason,
                  testing::AnyOf("", testing::HasSubstr("--entry-error 0")));
      EXPECT_EQ(climb_ladder(draw(seed), {.entry_errors = {0, 0, Scrutiny::none, true}}).reason, "");
    }
  }
}

// I + w·DᵀD, with D the second differences.
TEST(ShortNumbers, OfAnExactSmootherAreSolved) {
  for (const double weight : {129600., 123457., 1e6, 6.25e6}) {
    const auto draw = [&](Seed seed) {
      Problem smoother = network(seed % 4 > 1 ? 400 : 300, 0, seed);
      constexpr std::array kSecond{1, -2, 1};
      for (Index i = 0; i < smoother.n; ++i) {
        smoother.a(i, i) += 1;
        for (Index k = 0; k < 9 && i + 2 < smoother.n; ++k)
          smoother.a(i + k / 3, i + k % 3) += weight * kSecond[k / 3] * kSecond[k % 3];
      }
      return smoother.b = gaussian(smoother.n, 1, seed), smoother;
    };
    EXPECT_EQ(count_of_others(true, fmt::format("a smoother of weight {}", weight), draw), 0) << weight;
  }
}

}  // namespace
}  // namespace farsolve::numeric
