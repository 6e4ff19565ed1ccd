#include <gtest/gtest.h>

#include "numeric/kernels/kernel_choice.hpp"
#include "tests/unit/lu/dense/table.hpp"

namespace farsolve::lu {
namespace {

using examples::Dense;
using numeric::Matrix;

const std::vector<Index> kFourByFour{4, 4, 4, 4};

// max|P·A − L·U| of the unrefined factors, since refinement would hide a bad merge or a stale tile.
double factor_residual(const Dense& a, const Table& table) {
  const Layout& layout = table.layout();
  const Matrix<double> factors = table.factors();
  const auto l = Matrix<double>::zeros(a.n, a.n), u = Matrix<double>::zeros(a.n, a.n),
             r = Matrix<double>(a.n, a.n);
  const auto winners = table.log().winners_since(0);
  for (Index j = 0; j < a.n; ++j) {
    for (Index i = 0; i < a.n; ++i) {
      (i / layout.panel_width() > j / layout.panel_width() ? l : u)(i, j) = factors(i, j);
      r(i, j) = a(winners[i], j);
    }
    l(j, j) = 1;
  }
  numeric::subtract_product<double>(r, numeric::Op::plain, l, u);
  return numeric::max_abs<double>(r);
}

void expect_factored(const Dense& a, Table& table) {
  ASSERT_TRUE(table.finish());
  EXPECT_LT(factor_residual(a, table), 2e-14 * a.n);
}

TEST(Engine, FactorsRaggedSizesOnUnevenSites) {
  std::uint64_t seed = 0;
  for (const std::vector<Index>& sites : {{1}, {1, 1}, {3, 1, 2, 5}, kFourByFour, std::vector<Index>{9, 9}}) {
    for (const auto& [n, d] :
         {std::pair<Index, Index>{1, 1}, {2, 1}, {3, 2}, {17, 1}, {64, 64}, {101, 7}, {130, 32}}) {
      SCOPED_TRACE(fmt::format("n = {}, d = {}, sites of {}", n, d, fmt::join(sites, " ")));
      const Dense a("random", n, ++seed);
      Table table(a, d, sites, seed);
      expect_factored(a, table);
    }
  }
}

TEST(Engine, FactorsTilesThatAreCutIntoChunks) {
  const Dense a("random", 3400);
  Table table(a, 900, {2}, 1);
  expect_factored(a, table);
}

TEST(Engine, GrowsAtMostThreeTimesAsMuchAsPartialPivoting) {
  const Dense a("random", 1200);
  const double partial =
      numeric::SquareLu<double>(numeric::transposed<double>({a.a.data(), a.n, a.n, a.n})).max_abs_u();
  for (const Index d : {16, 128}) {
    Table table(a, d, {16, 16, 16, 16}, d);
    ASSERT_TRUE(table.finish());
    EXPECT_LT(numeric::max_abs<double>(table.factors()), 3 * partial) << "d = " << d;
  }
}

TEST(Engine, SendsTheWinnersRowsToEachSiteOnceAndMultipliersToNone) {
  const Dense a("random", 640);
  Table table(a, 16, {16, 16, 16, 16}, 1);
  ASSERT_TRUE(table.finish());
  EXPECT_EQ(table.wan_bytes[Kind::share], 3 * a.n * (a.n - 16) / 2 * 8);
  EXPECT_EQ(table.wan_bytes[Kind::pivot_rows] + table.wan_bytes[Kind::multipliers], 0);
}

TEST(Engine, FinishesWhenMessagesAreLost) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Dense a("random", 90, seed);
    Table table(a, 6, kFourByFour, seed);
    table.loss = 0.1;
    expect_factored(a, table);
  }
}

TEST(Engine, ReplaysLostTilesAtAnyStepAndDuringAReplay) {
  const std::vector<std::vector<WorkerId>> losses{{5}, {0, 1, 2, 3}, {0, 4, 8, 12}, {1, 2, 6, 7, 9, 13, 14}};
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    const Dense a("random", 97, seed);
    Table table(a, 7, kFourByFour, seed);
    ASSERT_TRUE(table.run_until([&] { return table.log().steps() >= Index(seed % 15); }));
    table.lose(losses[seed % losses.size()]);
    Index events = 0;
    table.run_until([&] { return ++events > Index(20 * seed); });
    table.lose({15});
    expect_factored(a, table);
  }
}

TEST(Engine, RetiresWinnersSeveralStepsAheadOfTheUpdates) {
  const Dense a("random", 400);
  Table table(a, 8, kFourByFour, 1);
  table.slow = {4};
  ASSERT_TRUE(table.run_until([&] {
    return std::ranges::any_of(table.shards[4].tiles,
                               [](const auto& entry) { return entry.second.retired > 2; });
  }));
  expect_factored(a, table);
}

TEST(Engine, GivesASlowWorkersArithmeticToItsTeammates) {
  const Dense a("random", 600);
  Table table(a, 6, kFourByFour, 1);
  table.slow = {4};
  expect_factored(a, table);
  EXPECT_LT(table.flops[4], 0.7 * table.flops[5]);
  EXPECT_EQ(table.wan_bytes[Kind::stolen_tile] + table.wan_bytes[Kind::multipliers], 0);
}

TEST(Engine, StealsSurviveLostMessagesAndTheLossOfEitherSide) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Dense a("random", 200, seed);
    Table table(a, 4, kFourByFour, seed);
    table.slow = {4, 10};
    ASSERT_TRUE(table.run_until([&] { return table.tasks_launched["steal"] > Index(seed % 7); }));
    if (seed % 2 == 0) table.lose({WorkerId(4 + seed % 3)});
    table.loss = seed % 2 == 0 ? 0 : 0.2;
    expect_factored(a, table);
  }
}

// After a loss, workers hold several groups, and steal tiles that are being replayed.
TEST(Engine, TheNarrowestWindowsSurviveStealsLostMessagesAndLostWorkersAtOnce) {
  const std::vector<std::vector<WorkerId>> losses{{5}, {0, 1}, {8, 9, 10, 11}, {0, 2, 5, 7}};
  Index steals = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Dense a(seed % 7 == 0 ? "dam" : "random", 130 + seed % 50, seed);
    Table table(a, 4, {8, 4}, seed, seed % 5 * 6);
    table.slow = {3, 6};
    table.loss = seed % 3 * 0.01;
    ASSERT_TRUE(table.run_until([&] { return table.log().steps() >= Index(seed % 23); }));
    table.lose(losses[seed % losses.size()]);
    const Index steals_before_loss = table.tasks_launched["steal"];
    Index events = 0;
    table.run_until([&] { return ++events > Index(seed % 61 * 100); });
    table.lose({2});
    expect_factored(a, table);
    steals += table.tasks_launched["steal"] - steals_before_loss;
  }
  EXPECT_GT(steals, 0);
}

// A replay mixes new rows with the survivors' old ones, and that amplifies any difference at every step.
void expect_exact_replays(numeric::KernelChoice kernels) {
  numeric::use_kernels(kernels);
  const auto bits = [](const Table& table) { return std::string(table.factors().buffer().view()); };
  for (const auto& [n, d] : {std::pair<Index, Index>{400, 8}, {321, 16}, {900, 128}}) {
    const Dense a("random", n);
    Table table(a, d, kFourByFour, n);
    table.slow = {4, 10};
    ASSERT_TRUE(table.finish());
    const std::string before = bits(table);
    table.lose({0, 1, 2, 3, 4, 10});
    ASSERT_TRUE(table.finish());
    EXPECT_TRUE(bits(table) == before) << "n = " << n << ", d = " << d;
  }
  numeric::use_kernels({});
}

TEST(Engine, ReplaysToTheLastBitWhateverTheSchedule) { expect_exact_replays({}); }

TEST(Engine, ReplaysToTheLastBitWithOpenBlasToo) { expect_exact_replays({.own = nullptr}); }

// Changes pieces of this kind until some engine halts. The next epoch must then finish with all the tiles.
void expect_halt_and_recovery(Kind kind, const std::function<void(const Table&, Delivery&)>& change) {
  SCOPED_TRACE(testing::Message() << "a piece of kind " << int(kind));
  const Dense a("random", 200);
  Table table(a, 4, kFourByFour, 1);
  table.slow = {4, 10};
  table.tamper = [&](Delivery& sent) {
    if (sent.id.kind == kind) change(table, sent);
  };
  ASSERT_TRUE(table.run_until([&] { return table.halted(); }));
  table.tamper = {};
  table.lose({});
  expect_factored(a, table);
}

TEST(Engine, HaltsOnAPieceThatLacksARowAndLeavesItsTilesFitForTheNextEpoch) {
  const auto drop_row = [](const Table& table, Delivery& sent) {
    const Bytes row = table.layout().panel_width() * Bytes(sizeof(double));
    if (sent.bytes.size() >= 2 * row) sent.bytes = sent.bytes.slice(0, sent.bytes.size() - row);
  };
  for (const Kind kind : {Kind::share, Kind::multipliers, Kind::stolen_tile, Kind::returned_tile})
    expect_halt_and_recovery(kind, drop_row);
}

TEST(Engine, HaltsIfARowWinsTwice) {
  expect_halt_and_recovery(Kind::winners, [](const Table& table, Delivery& sent) {
    if (sent.id.step != 3) return;
    sent.bytes = Buffer::copy_of(sent.bytes.view());
    sent.bytes.as<Index>()[0] = table.log().winners(0)[0];
  });
}

TEST(Engine, HaltsIfTooFewRowsAreProposed) {
  const Dense a("random", 8);
  Table table(a, 8, {1, 1}, 1);
  table.tamper = [](Delivery& sent) { sent.bytes = {}; };
  EXPECT_TRUE(table.run_until([&] { return table.halted(); }));
}

TEST(Engine, NoWorkerSendsReplayedMultipliersToMoreThanTwoOthers) {
  const Dense a("random", 320);
  Table table(a, 8, kFourByFour, 1);
  ASSERT_TRUE(table.finish());
  table.receivers.clear();
  table.lose({0, 1, 2, 3});
  expect_factored(a, table);
  std::size_t most = 0;
  for (const auto& [sent, receivers] : table.receivers) {
    if (sent.second.kind == Kind::multipliers) most = std::max(most, receivers.size());
  }
  EXPECT_EQ(most, 2);
}

TEST(Engine, StillJoinsUpdatesWhenAdoptedTilesAlternateWithItsOwn) {
  const Dense a("random", 120);
  Table table(a, 2, {2}, 1);
  ASSERT_EQ(table.layout().groups(), 1);
  table.lose({1});
  table.tasks_launched.clear();
  expect_factored(a, table);
  // In each step, one product for each stripe of its own tiles, and one for each of the adopted ones.
  EXPECT_LE(table.tasks_launched.at("update"), 2 * table.layout().steps() * table.layout().stripes(0));
}

}  // namespace
}  // namespace farsolve::lu
