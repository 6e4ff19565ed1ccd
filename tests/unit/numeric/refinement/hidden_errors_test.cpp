// Floating bodies that only the errors of their numbers hold, and sound systems that look like them.
#include <gmock/gmock.h>

#include <numeric>

#include "tests/unit/numeric/refinement/short_numbers.hpp"

namespace farsolve::numeric {
namespace {

using Seed = std::uint64_t;
using Draw = std::function<Problem(Seed)>;
using Change = std::function<double(double)>;

void expect_all(bool is_solved, const std::string& name, const Draw& draw) {
  EXPECT_EQ(count_of_others(is_solved, name, draw), 0) << name;
}

Problem changed(
    const Problem& problem, const Change& change,
    const std::function<bool(Index, Index)>& is_chosen = [](Index, Index) { return true; }) {
  for (Index i = 0; i < problem.n; ++i) {
    for (Index j = 0; j < problem.n; ++j) {
      if (is_chosen(i, j) && problem.a(i, j) != 0) problem.a(i, j) = change(problem.a(i, j));
    }
  }
  return problem;
}

Problem turned_over(Problem problem) { return problem.stored = transposed<double>(problem.stored), problem; }

Change to_decimals(int decimals, double (*shorten)(double) = std::round) {
  return [shorten, power = std::pow(10., decimals)](double x) { return shorten(x * power) / power; };
}

Change cut_to_digits(int digits) {
  return [digits](double x) {
    const std::string text = fmt::format("{:+.16e}", x);
    return std::stod(text.substr(0, digits + 2) + text.substr(text.find('e')));
  };
}

double through_single(double x) { return float(x); }

// Bars in a plane, from each node to the next few. Without supports it can also turn.
Problem truss(Index nodes, Seed seed, Index reach = 6) {
  const Problem problem = network(2 * nodes, 0, seed);
  const Matrix<double> places = gaussian(2, nodes, seed);
  for (Index p = 0; p < nodes; ++p) {
    for (Index q = p + 1; q < std::min(nodes, p + 1 + reach); ++q) {
      for (Index k = 0; k < 4; ++k) {
        const Index i = k / 2, j = k % 2;
        const double entry = (places(i, p) - places(i, q)) * (places(j, p) - places(j, q));
        problem.a(2 * p + i, 2 * p + j) += entry, problem.a(2 * q + i, 2 * q + j) += entry;
        problem.a(2 * p + i, 2 * q + j) -= entry, problem.a(2 * q + i, 2 * p + j) -= entry;
      }
    }
  }
  return problem;
}

const std::pair<const char*, Draw> kFloating[] = {
    {"a chain", [](Seed seed) { return network(order_for(seed), 1, seed); }},
    {"a band", [](Seed seed) { return network(order_for(seed), 5, seed); }},
    {"a full net", [](Seed seed) { return network(order_for(seed), 1000, seed); }},
    {"a truss", [](Seed seed) { return truss(order_for(seed) / 2, seed); }},
    {"a body", [](Seed seed) { return Problem("unsupported-balanced", order_for(seed), seed); }},
    {"a body's transpose",
     [](Seed seed) { return turned_over(Problem("unsupported-balanced", order_for(seed), seed)); }}};

TEST(CutNumbers, DoNotHoldAFloatingBody) {
  const std::pair<const char*, Change> cuts[] = {
      {"cut to 4 decimals", to_decimals(4, std::trunc)},
      {"cut to 7 decimals", to_decimals(7, std::trunc)},
      {"rounded down", to_decimals(5, std::floor)},
      {"rounded up", to_decimals(6, std::ceil)},
      {"cut to 4 digits", cut_to_digits(4)},
      {"cut to 9 digits", cut_to_digits(9)},
      {"cut to 20 bits", [](double x) { return std::bit_cast<double>(std::bit_cast<Seed>(x) >> 33 << 33); }}};
  for (const auto& [body, draw] : kFloating) {
    for (const auto& [how, cut] : cuts)
      expect_all(false, fmt::format("{}, {}", body, how),
                 [draw = draw, cut = cut](Seed seed) { return changed(draw(seed), cut); });
  }
  expect_all(false, "a net, cut to integers", [](Seed seed) {
    return changed(network(order_for(seed), 8, seed), [](double x) { return std::trunc(1e6 * x); });
  });
  expect_all(false, "a truss, cut to millions", [](Seed seed) {
    return changed(truss(order_for(seed) / 2, seed), [](double x) { return 1e6 * std::trunc(21 * x); });
  });
}

TEST(CutNumbers, DoNotHoldAMotionThatIsNoTranslation) {
  for (const auto shorten : std::initializer_list<double (*)(double)>{std::round, std::trunc}) {
    expect_all(false, "a net with a unit diagonal", [&](Seed seed) {
      const Problem net = network(order_for(seed), 20, seed), scaled = network(net.n, 0, seed);
      for (Index i = 0; i < net.n; ++i) {
        for (Index j = 0; j < net.n; ++j) scaled.a(i, j) = net.a(i, j) / std::sqrt(net.a(i, i) * net.a(j, j));
      }
      return changed(scaled, to_decimals(6, shorten));
    });
    expect_all(false, "a truss on one pin", [&](Seed seed) {
      const Problem pinned = truss(order_for(seed) / 2, seed);
      pinned.a(0, 0) += 100, pinned.a(1, 1) += 100;
      return changed(pinned, to_decimals(8, shorten));
    });
  }
}

TEST(ExactNumbers, OfABodyWhoseRowsAreDividedByNearlyEqualAreasAreSolved) {
  expect_all(true, "a net on a spring, by areas", [](Seed seed) {
    const Problem net = network(order_for(seed), 1000, seed);
    const Matrix<double> areas = gaussian(net.n, 1, seed);
    net.a(0, 0) += 0.5;
    for (Index k = 0; k < net.n * net.n; ++k) net.a(k / net.n, k % net.n) /= 1 + 3e-4 * areas(k / net.n, 0);
    return seed % 4 > 1 ? net : turned_over(net);
  });
}

TEST(MixedNumbers, ShowTheirRoundingBesideManyRowsWithTrueSums) {
  constexpr Seed kSeed = 91001;
  const Problem body("unsupported-balanced", order_for(kSeed), kSeed);
  EXPECT_NE(verdict_on(changed(body, through_single, [](Index i, Index) { return i % 2 == 1; }), kSeed),
            Verdict::solved);
}

TEST(MixedNumbers, DoNotHoldAFloatingBody) {
  const std::pair<const char*, std::function<bool(Index, Index)>> choices[] = {
      {"all but one row", [](Index i, Index) { return i != 0; }},
      {"all but every tenth row", [](Index i, Index) { return i % 10 != 0; }},
      {"every other row", [](Index i, Index) { return i % 2 == 1; }},
      {"all but a patch", [](Index i, Index j) { return i >= 5 && j >= 5; }},
      {"all but the diagonal", [](Index i, Index j) { return i != j; }}};
  const std::pair<const char*, Change> forms[] = {{"single", through_single},
                                                  {"cut", to_decimals(5, std::trunc)}};
  for (const auto& body : kFloating) {
    for (const auto& choice : choices) {
      for (const auto& form : forms) {
        expect_all(false, fmt::format("{}, {} {}", body.first, choice.first, form.first),
                   [&](Seed seed) { return changed(body.second(seed), form.second, choice.second); });
      }
    }
    expect_all(false, fmt::format("{}, in two formats", body.first), [&](Seed seed) {
      return changed(changed(body.second(seed), to_decimals(9)), to_decimals(4),
                     [](Index i, Index) { return i % 3 == 1; });
    });
  }
  for (const Index reach : {3, 1000}) {
    for (const bool is_row : {true, false}) {
      expect_all(false, fmt::format("springs to {}, one {} rounded", reach, is_row ? "row" : "column"),
                 [&](Seed seed) {
                   return changed(network(order_for(seed), reach, seed), forms[seed / 2 % 2].second,
                                  [&](Index i, Index j) { return (is_row ? i : j) == 17; });
                 });
    }
  }
}

TEST(NumbersWithAllTheirDigits, DoNotHoldAFloatingBodyByTheirNoise) {
  for (const auto& body : kFloating) {
    expect_all(false, fmt::format("{}, with noise", body.first),
               [&](Seed seed) { return with_noise(body.second(seed), 1e-7, seed); });
    expect_all(false, fmt::format("{}, single in other units", body.first), [&](Seed seed) {
      return changed(body.second(seed), [](double x) { return through_single(x) / 9.81; });
    });
    expect_all(false, fmt::format("{}, cut and in thousands", body.first), [&](Seed seed) {
      return changed(changed(body.second(seed), to_decimals(6, std::trunc)),
                     [](double x) { return x * 1e-3; });
    });
  }
}

// The noise of a stiff spring is most of the sums of both its ends, so they are alike without being smooth.
TEST(NumbersWithAllTheirDigits, DoNotHoldStiffPairsByTheirSymmetricNoise) {
  for (const double stiff : {30., 300., 3000.}) {
    expect_all(false, fmt::format("pairs on springs of {}", stiff), [&](Seed seed) {
      const Problem net = network(2 * order_for(seed), 5, seed);
      const Matrix<double> noise = gaussian(net.n, net.n, seed);
      for (Index i = 0, j = net.n / 2; j < net.n; ++i, ++j)
        net.a(i, j) = net.a(j, i) = -stiff, net.a(i, i) += stiff, net.a(j, j) += stiff;
      for (Index i = 0; i < net.n; ++i) {
        for (Index j = 0; j < i; ++j) net.a(j, i) = net.a(i, j) *= 1 + 1e-7 * noise(i, j);
      }
      return net;
    });
  }
}

// The inner nodes of an element share the error of its modulus, so many neighbours have like sums.
TEST(NumbersWithAllTheirDigits, DoNotHoldAPlateWhoseElementsWereRoundedBeforeTheirAssembly) {
  for (const char* form : {"{:.4g}", "{:.8g}"}) {
    expect_all(false, fmt::format("a plate with moduli as {}", form), [&](Seed seed) {
      constexpr Index kSide = 16, kNodes = 16;
      const Problem plate = network(kSide * kSide, 0, seed);
      std::mt19937_64 random(seed);
      const auto between = [&](double least, double most) {
        return least + (most - least) * double(random() >> 11) * 0x1p-53;
      };
      std::vector<Index> order(plate.n);
      std::iota(order.begin(), order.end(), 0);
      std::ranges::shuffle(order, random);
      for (Index element = 0; element < 25; ++element) {
        const auto node = [&](Index k) {
          return order[(element / 5 * 3 + k / 4) * kSide + element % 5 * 3 + k % 4];
        };
        const double modulus = between(0.5, 2), printed = std::stod(fmt::format(fmt::runtime(form), modulus));
        for (Index p = 0; p < kNodes; ++p) {
          for (Index q = 0; q < p; ++q) {
            const double spring = between(1.6, 2.4);
            for (const auto& [i, j] : {std::pair(node(p), node(q)), {node(q), node(p)}})
              plate.a(i, i) += modulus * spring, plate.a(i, j) -= printed * spring;
          }
        }
      }
      return plate;
    });
  }
}

TEST(NumbersWithAllTheirDigits, DoNotHoldABodyBesideAHeldOneByTheirNoise) {
  expect_all(false, "one of two bodies, with noise", [](Seed seed) {
    const Problem body("unsupported-balanced", order_for(seed), seed);
    return with_noise(side_by_side(Problem("dominant", 100, seed), body), 1e-7, seed);
  });
}

TEST(CutNumbers, DoNotHoldAFloatingBodyInOtherUnits) {
  const std::pair<const char*, Change> cuts[] = {{"cut to 6 decimals", to_decimals(6, std::trunc)},
                                                 {"rounded down", to_decimals(7, std::floor)},
                                                 {"cut to 6 digits", cut_to_digits(6)}};
  for (const auto& body : kFloating) {
    for (const auto& cut : cuts) {
      for (const bool is_held : {false, true}) {
        expect_all(is_held, fmt::format("{}, {} in other units, held: {}", body.first, cut.first, is_held),
                   [&](Seed seed) {
                     const Problem problem = body.second(seed);
                     for (Index i = 0; is_held && i < problem.n; ++i) problem.a(i, i) *= 1.01;
                     return changed(problem, [&](double x) { return cut.second(x) / 9.81; });
                   });
      }
    }
  }
}

TEST(NumbersWithAllTheirDigits, OnAnEvenGridAreSolved) {
  for (const Index n : {100, 1500}) {
    const Problem covariance = network(n, 0, 1), rod = network(n, 0, 1);
    const double h = 1 / double(n);
    for (Index i = 0; i < n; ++i) {
      for (Index j = 0; j < n; ++j) covariance.a(i, j) = double(std::min(i, j) + 1) * h;
      rod.a(i, i) += 1;
      const double k = (1 + std::pow(double(i) * h, 2)) / (h * h) / 3;
      if (i > 0) rod.a(i, i) += k, rod.a(i - 1, i - 1) += k, rod.a(i, i - 1) = rod.a(i - 1, i) = -k;
    }
    EXPECT_EQ(answer_to(covariance, 0).reason + answer_to(rod, 0).reason, "") << n;
  }
}

// Without those columns, every row has a true sum.
TEST(NumbersWithAllTheirDigits, DoNotKeepABodyFromTurningWhoseSupportsWereEliminated) {
  for (const Index pins : {1, 3}) {
    const auto pinned = [&](Seed seed) {
      const Problem body = changed(
          truss(order_for(seed) / 2, seed, 1000), [](double) { return 0; },
          [&](Index i, Index j) { return std::min(i, j) < 2 * pins; });
      for (Index i = 0; i < 2 * pins; ++i) body.a(i, i) = 1;
      return body;
    };
    expect_all(pins > 1, fmt::format("a truss on {} pins, with noise", pins),
               [&](Seed seed) { return with_noise(pinned(seed), 1e-8, seed); });
    expect_all(pins > 1, fmt::format("a truss on {} pins, single in other units", pins), [&](Seed seed) {
      return changed(pinned(seed), [](double x) { return through_single(x) / 9.81; });
    });
  }
}

TEST(NumbersWithAllTheirDigits, OfSpringsLessMassesAreSolved) {
  expect_all(true, "a truss on springs, near their resonance", [](Seed seed) {
    const Problem body = truss(order_for(seed) / 2, seed, 1000);
    const Matrix<double> net = gaussian(body.n, 1, seed + 1);
    for (Index i = 0; i < body.n; ++i) body.a(i, i) += 1e-3 * net(i / 2, 0);
    return body;
  });
  expect_all(true, "a smooth coefficient on nodes in any order", [](Seed seed) {
    const Problem body = network(70 + order_for(seed), 0, seed);
    const Matrix<double> places = gaussian(body.n, 1, seed);
    for (Index i = 0; i < body.n; ++i) {
      body.a(i, i) = 1e-4 * std::sin(places(i, 0));
      for (Index j = 0; j < body.n; ++j) {
        if (j != i) body.a(i, i) -= body.a(i, j) = -1 / (1 + std::abs(places(i, 0) - places(j, 0)));
      }
    }
    return body;
  });
}

// The second diagonal entry has ten digits by chance, and the numbers that stand for zeros have few bits.
TEST(NumbersWithAllTheirDigits, BesideWhatDifferencesLeaveForZerosAreSolved) {
  constexpr double kEntries[] = {
      0.03267647131135044,    -7.03376159399971e-18,   -2.904952448677569e-06, -0.06342645988640613,
      1.734723475976807e-18,  0.030752893527516142,    -5.421010862427522e-20, 0.040482966720000034,
      1.0408340855860843e-17, 1.3010426069826053e-18,  -0.040482966719988286,  -3.469446951953614e-18,
      -4.006225365144652e-06, 8.998878031629687e-18,   0.06722129649448921,    0.06340902264676467,
      -4.336808689942018e-18, -0.13062631291587698,    -0.15333892091681584,   -1.214306433183765e-17,
      0.08490286435013916,    0.0684562378596327,      9.601965490074749e-18,  -2.018129294427366e-05,
      -3.848917712323541e-18, -0.05507538500842557,    7.37257477290143e-18,   -3.604972223514302e-18,
      0.05507538500843731,    2.813504637599884e-17,   0.03433522967816842,    7.37257477290143e-18,
      -0.08855537474938707,   -1.7621216994603085e-05, -1.406752318799942e-17, 0.05423776628822503};
  Problem problem(6);
  std::ranges::copy(kEntries, problem.stored.data);
  problem.b = gaussian(6, 1, 1);
  for (Seed way = 0; way < 6; ++way) EXPECT_EQ(verdict_on(problem, way), Verdict::solved) << way;
}

TEST(NumbersWithAllTheirDigits, ThatAreSimpleFractionsAreSolved) {
  expect_all(true, "fractions", [](Seed seed) {
    const Problem problem = network(9 + Index(seed % 2), 0, seed);
    for (Index i = 0; i < problem.n; ++i) {
      for (Index j = 0; j < problem.n; ++j) problem.a(i, j) = 1 / double(i + j + 1), problem.b(i, 0) = 1;
    }
    return problem;
  });
}

TEST(ShortenedNumbers, DoNotHoldMoreBodiesThanTheVerdictFollowsMotions) {
  const std::pair<const char*, Change> forms[] = {
      {"single", through_single},
      {"cut", to_decimals(4, std::trunc)},
      {"single in other units", [](double x) { return through_single(x) / 9.81; }}};
  for (const auto& form : forms) {
    expect_all(false, fmt::format("many bodies, {}", form.first), [&](Seed seed) {
      Problem all("dominant", 10, seed);
      for (Index k = 0; all.n < 250; ++k) {
        all = side_by_side(all, seed / 2 % 2 ? network(12, 5, 99 * seed + k)
                                             : Problem("unsupported-unbalanced", 48, 99 * seed + k));
      }
      return changed(all, form.second);
    });
  }
}

TEST(ShortenedNumbers, OfAHeldBodyAreSolved) {
  const std::pair<const char*, Change> forms[] = {
      {"cut", to_decimals(6, std::trunc)},
      {"rounded", to_decimals(5)},
      {"single in other units", [](double x) { return through_single(x) / 9.81; }}};
  for (const auto& form : forms) {
    for (const Index reach : {1, 5, 1000}) {
      for (const Index held : {1, 1000}) {
        expect_all(true, fmt::format("springs to {}, {} held, {}", reach, held, form.first), [&](Seed seed) {
          const Problem net = network(order_for(seed), reach, seed);
          for (Index i = 0; i < std::min(held, net.n); ++i) net.a(i, i) += held == 1 ? 5 : 0.01;
          return changed(net, form.second, [&](Index i, Index) { return seed % 4 < 2 || i % 3 > 0; });
        });
      }
    }
  }
  for (const char* family : {"dam", "bridge", "thin-walled"}) {
    expect_all(true, fmt::format("{}, cut", family),
               [&](Seed seed) { return changed(Problem(family, order_for(seed), seed), cut_to_digits(7)); });
  }
}

TEST(NumbersWithAllTheirDigits, OfAWeaklyHeldBodyAreSolved) {
  for (const auto& body : kFloating) {
    for (const Index every : {1, 2}) {
      expect_all(true, fmt::format("{}, on weak springs under one in {}", body.first, every), [&](Seed seed) {
        const Problem problem = body.second(seed);
        const Matrix<double> springs = gaussian(problem.n, 1, seed);
        for (Index i = 0; i < problem.n / every; ++i) problem.a(i, i) *= 1 + 1e-7 * std::abs(springs(i, 0));
        return problem;
      });
    }
  }
}

// Its rows' sums are tiny beside the springs and have either sign, so only their smoothness tells them from
// noise.
TEST(NumbersWithAllTheirDigits, OfBlocksOnContactSpringsAreSolvedInAnyOrderOfRowsAndOfColumns) {
  for (const Seed seed : {1, 2}) {
    const Problem model("contact-springs", 1200, seed), shuffled(model.n);
    std::vector<Index> rows(model.n);
    std::iota(rows.begin(), rows.end(), 0);
    std::vector<Index> columns = rows;
    std::mt19937_64 random(seed);
    std::ranges::shuffle(rows, random), std::ranges::shuffle(columns, random);
    for (Index i = 0; i < model.n; ++i) {
      shuffled.b(i, 0) = model.b(rows[i], 0);
      for (Index j = 0; j < model.n; ++j) shuffled.a(i, j) = model.a(rows[i], columns[j]);
    }
    const Answer<double> answer = answer_to(shuffled, 0);
    EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  }
}

TEST(NumbersWithAllTheirDigits, OfABodyOnThreeSmallSupportsAreSolved) {
  expect_all(true, "a body on three nodes", [](Seed seed) {
    const Problem body("unsupported-unbalanced", 3 * order_for(seed), seed);
    for (const Index node : {Index(0), body.n / 9, body.n / 4}) {
      for (Index j = 3 * node; j < 3 * node + 3; ++j) {
        for (Index i = 0; i < body.n; ++i) body.a(i, j) = i == j;
      }
    }
    return body;
  });
}

// I − P, with P in so many parts of one. Each state leads to the next `reach`, and loses `leak` parts.
Problem markov_chain(Index n, int decimals, Index reach, Seed seed,
                     const std::function<Index(Index, std::mt19937_64&)>& leak) {
  const Problem problem = network(n, 0, seed);
  const double parts = std::pow(10., decimals);
  std::mt19937_64 random(seed);
  for (Index i = 0; i < n; ++i) {
    problem.a(i, i) = problem.b(i, 0) = 1;
    for (Index part = leak(i, random); double(part) < parts; ++part)
      problem.a(i, (i + 1 + Index(random() % std::min(reach, n))) % n) -= 1 / parts;
  }
  const Problem chain = seed / 6 % 2 ? turned_over(problem) : problem;
  return changed(chain, to_decimals(decimals));
}

TEST(ShortNumbers, OfMarkovChainsWithAnyLeaksAreSolved) {
  const std::pair<const char*, std::function<Index(Index, std::mt19937_64&)>> leaks[] = {
      {"one state leaks", [](Index i, auto&) { return i == 0; }},
      {"three leak", [](Index i, auto&) { return i < 3 ? 1 + i : 0; }},
      {"all leak alike", [](Index, auto&) { return 1; }},
      {"all leak at random", [](Index, auto& random) { return Index(random() % 6); }}};
  for (const auto& leak : leaks) {
    for (const int decimals : {2, 3}) {
      for (const Index reach : {3, 6, 1000}) {
        expect_all(true, fmt::format("a chain of {} decimals to {}, {}", decimals, reach, leak.first),
                   [&](Seed seed) {
                     return markov_chain(30 + order_for(seed), decimals, reach, seed, leak.second);
                   });
      }
    }
  }
}

TEST(ComplexSums, AreJudgedPartByPart) {
  const Problem net = network(80, 1000, 1);
  const Matrix<double> shunts = gaussian(80, 2, 1);
  for (const Complex factor : {Complex(1, 0), Complex(1, -1), Complex(1, -5), Complex(0, 1)}) {
    for (const bool is_held : {true, false}) {
      const ComplexProblem problem(net.n);
      for (Index i = 0; i < net.n; ++i) {
        for (Index j = 0; j < net.n; ++j)
          problem.a(i, j) = factor * (is_held ? net.a(i, j) : through_single(net.a(i, j)));
        if (is_held) problem.a(i, i) += 1e-3 * Complex(15 + shunts(i, 0), -15 + shunts(i, 1));
        problem.b(i, 0) = shunts(i, 0);
      }
      EXPECT_EQ(climb_ladder(problem).verdict == Verdict::solved, is_held) << factor;
    }
  }
}

TEST(Certificate, ServesOnlyTheErrorsThatItWasJudgedFor) {
  const Problem body = saved_as("{:.3e}", network(100, 1000, 1));
  RemoteSystem<double> system = body.factored<float>();
  system.entry_errors.scrutiny = Scrutiny::none;
  const Answer<double> vouched_for = find_answer(system, body.b);
  ASSERT_EQ(vouched_for.verdict, Verdict::solved);
  system.certificate = vouched_for.certificate();
  system.entry_errors.scrutiny = Scrutiny::short_numbers;
  EXPECT_EQ(find_answer(system, body.b).verdict, Verdict::undetermined);
}

}  // namespace
}  // namespace farsolve::numeric
