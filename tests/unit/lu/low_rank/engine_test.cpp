#include "lu/low_rank/engine.hpp"

#include <gtest/gtest.h>

#include <random>

#include "numeric/low_rank/block_column.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::lu::low_rank {
namespace {

using namespace numeric::low_rank;
using numeric::ComplexProblem;
using numeric::Problem;

constexpr Index kAll = std::numeric_limits<Index>::max();

// A compressed matrix, and the panels that the sequential reference makes of it.
struct Case {
  // In the given order, rows from below win the tournaments.
  template <numeric::Entry E>
  Case(const numeric::ProblemOf<E>& problem, Index width, bool given_order = false, Accuracy accuracy = {})
      : dtype(std::same_as<E, double> ? pb::FLOAT64 : pb::COMPLEX128), accuracy(accuracy) {
    Analysis analysis = analyse(LocalMatrix<E>::of(problem.rows()), width);
    if (given_order) analysis.tiling = Tiling::natural(problem.n, width);
    tiling = std::make_shared<Tiling>(analysis.tiling);
    columns = compress_all(LocalMatrix<E>::of(problem.rows()), analysis, accuracy);
    panels = ReferenceLu<E>(LocalMatrix<E>::of(problem.rows()), analysis, accuracy).panels();
  }

  std::unique_ptr<Engine> engine(Bytes window = kGiB) const {
    return Engine::create(dtype, bands(), accuracy, origin_of(*tiling), window);
  }
  Bands bands() const { return {tiling, height}; }
  Band band(Index step, Index number) const {
    return bands().split(step, 0, panels[step].lower.tiles())[number];
  }
  // The same matrix, whose panels are made column by column, in bands of this height.
  template <numeric::Scalar T>
  Case in_bands(Index of) const {
    Case banded = *this;
    banded.height = of, banded.panels.clear();
    for (const std::vector<PackedTiles>& packed : columns) {
      std::vector<Tile<T>> tiles;
      for (const PackedTiles& tile : packed) tiles.push_back(tile.unpack<T>(0));
      BlockColumn<T> column(banded.bands(), std::ssize(banded.panels), tiles, accuracy, origin_of(*tiling));
      for (const Panel& panel : banded.panels) column.apply(Step<T>(panel.lower));
      banded.panels.push_back(column.factor_whole());
    }
    return banded;
  }
  void give(Engine& engine, Index column, Index replica = 0) const {
    if (engine.take_column(column, replica)) engine.supply(column, columns[column]);
  }

  Dtype dtype;
  Accuracy accuracy;
  Index height = 1000;  // of a band
  std::shared_ptr<const Tiling> tiling;
  std::vector<std::vector<PackedTiles>> columns;
  std::vector<Panel> panels;
};

// Runs tasks until there are none, and returns the steps of the panels that they finished.
std::vector<Index> work_off(Engine& engine, Index factor_below = kAll) {
  std::vector<Index> finished;
  while (const auto task = engine.next_task(factor_below)) {
    task->work();
    if (const auto panel = task->done()) finished.push_back(panel->step());
  }
  return finished;
}

// Rings of engines with several threads each, whose tasks and messages end in a random order.
class Rings {
 public:
  Rings(const Case& of, Index ring, Index replicas, unsigned seed, Bytes window = kGiB)
      : case_(of), ring_(ring), random_(seed) {
    for (Index i = 0; i < ring * replicas; ++i) workers_.push_back({of.engine(window)});
    for (Index worker = 0; worker < ring * replicas; ++worker) deal(worker);
  }

  void advance(Index events) {
    for (; events > 0; --events) advance(workers_[random_() % workers_.size()]);
  }

  // As a new epoch does: all come to rest and forget their multipliers. One worker has lost its columns too.
  void interrupt() {
    for (Worker& worker : workers_) {
      while (!worker.running.empty()) end_task(worker);
      worker.wanted.clear();
      worker.engine->keep_only([](const ColumnState&) { return true; });
      for (const Index column : worker.unfinished) case_.give(*worker.engine, column);
    }
    const Index victim = Index(random_() % workers_.size());
    workers_[victim].engine->keep_only([](const ColumnState&) { return false; });
    deal(victim);
  }

  void expect_the_reference() {
    const auto is_done = [](const Worker& worker) { return worker.unfinished.empty(); };
    for (Index left = 10'000; left > 0 && !std::ranges::all_of(workers_, is_done); --left) advance(100);
    for (const Worker& worker : workers_) {
      EXPECT_TRUE(is_done(worker)) << "column " << *worker.unfinished.begin() << " is stuck";
      EXPECT_EQ(worker.engine->size(), 0);
      EXPECT_FALSE(worker.engine->disagreement());
    }
  }

 private:
  struct Worker {
    std::unique_ptr<Engine> engine;
    std::set<Index> unfinished = {};
    std::vector<Task> running = {};
    std::vector<std::pair<Index, Index>> wanted = {};  // steps, with the next band of each
  };

  void deal(Index worker) {
    for (Index column = worker % ring_; column < case_.tiling->blocks(); column += ring_) {
      case_.give(*workers_[worker].engine, column, worker / ring_);
      workers_[worker].unfinished.insert(column);
    }
  }

  void advance(Worker& worker) {
    const auto event = random_() % 4;
    if (event == 0) {
      if (const auto step = worker.engine->next_wanted()) worker.wanted.emplace_back(*step, 0);
    } else if (event == 1 && !worker.wanted.empty()) {
      deliver(worker, worker.wanted.begin() + random_() % worker.wanted.size());
    } else if (event == 2 && worker.running.size() < 3) {
      if (const auto task = worker.engine->next_task(random_() % 4 > 0 ? kAll : 0))
        worker.running.push_back(*task);
    } else if (event == 3 && !worker.running.empty()) {
      end_task(worker);
    }
  }

  // From any engine that would relay them, or from a finished panel.
  void deliver(Worker& worker, std::vector<std::pair<Index, Index>>::iterator wanted) {
    auto& [step, band] = *wanted;
    const Bands bands = case_.bands();
    const auto relayed = workers_[random_() % workers_.size()].engine->bands_of(step, band);
    if (relayed.empty() && !finished_.contains(step)) return;
    const PackedTiles sent =
        relayed.empty() ? bands.rest_of(finished_.at(step).lower, band) : Bands::tiles_of(relayed);
    for (const Band& one : bands.split(step, band, PackedTiles(sent.bytes())))
      worker.engine->receive(one), ++band;
    if (band == bands.count(step)) worker.wanted.erase(wanted);
  }

  void end_task(Worker& worker) {
    std::swap(worker.running[random_() % worker.running.size()], worker.running.back());
    const Task task = std::move(worker.running.back());
    worker.running.pop_back();
    task.work();
    const auto panel = task.done();
    if (!panel) return;
    EXPECT_TRUE(panel->encode().view() == case_.panels[panel->step()].encode().view()) << panel->step();
    EXPECT_EQ(worker.unfinished.erase(panel->step()), 1);
    finished_.emplace(panel->step(), *panel);
  }

  const Case& case_;
  const Index ring_;
  std::mt19937 random_;
  std::vector<Worker> workers_;
  std::map<Index, Panel> finished_;
};

void expect_the_reference_on_any_team(const Case& of) {
  unsigned seed = 0;
  for (const Index ring : {1, 2, 5}) {
    for (const Index replicas : {1, 2}) Rings(of, ring, replicas, ++seed).expect_the_reference();
  }
}

TEST(LowRankEngine, ComputesTheReferencesBitsInAnyOrder) {
  const Case spheres(numeric::charged_spheres(3, 200), 48);
  ASSERT_FALSE(spheres.columns[0].back().shape(0).is_dense);
  expect_the_reference_on_any_team(spheres);
  expect_the_reference_on_any_team(Case(ComplexProblem("helmholtz", 250), 32, false, {1e-4, 32}));
}

TEST(LowRankEngine, ComputesTheReferencesBitsWhenRowsAreSwapped) {
  const Case random(Problem("random", 150), 7, true);
  ASSERT_FALSE(random.panels[0].lower.pivots().winners.empty());
  expect_the_reference_on_any_team(random);
  expect_the_reference_on_any_team(Case(ComplexProblem("complex-random", 61), 5, true));
}

TEST(LowRankEngine, TakesRaggedSizesAndMoreWorkersThanColumns) {
  for (const auto& [n, width] : {std::pair(1, 1), {2, 1}, {7, 8}, {8, 8}, {9, 8}, {33, 16}, {25, 1}})
    expect_the_reference_on_any_team(Case(Problem("random", n), width, true));
}

TEST(LowRankEngine, NeverStallsOnAWindowSmallerThanOneStep) {
  const Case random(Problem("random", 100), 4, true);
  for (unsigned seed = 0; seed < 10; ++seed) Rings(random, 3, 2, seed, 1).expect_the_reference();
}

TEST(LowRankEngine, GoesOnFromRestAndReplaysLostColumnsToTheSameBits) {
  const Case random(Problem("random", 100), 4, true);
  for (unsigned seed = 0; seed < 20; ++seed) {
    Rings rings(random, 3, 1 + seed % 2, seed, seed % 3 == 0 ? 1 : kGiB);
    for (Index left = 4; left > 0; --left) rings.advance(100 + 60 * seed), rings.interrupt();
    rings.expect_the_reference();
  }
}

TEST(LowRankEngine, FactorsOnlyAsFarAsItMay) {
  const Case random(Problem("random", 12), 4);
  const auto engine = random.engine();
  for (const Index column : {0, 1, 2}) random.give(*engine, column);
  EXPECT_EQ(work_off(*engine, 1), std::vector<Index>{0});
  EXPECT_TRUE(engine->bands_of(1, 0).empty());
  EXPECT_EQ(work_off(*engine), (std::vector<Index>{1, 2}));
}

TEST(LowRankEngine, StopsAColumnAtMultipliersOfAnotherHistory) {
  const Case ours(Problem("random", 12, 1), 4, true), theirs(Problem("random", 12, 2), 4, true);
  const auto engine = ours.engine();
  ours.give(*engine, 2);
  ASSERT_EQ(engine->next_wanted(), 0);
  ASSERT_EQ(engine->next_wanted(), 1);
  engine->receive(ours.panels[0].lower);
  engine->receive(theirs.panels[1].lower);

  EXPECT_TRUE(work_off(*engine).empty());
  EXPECT_EQ(engine->disagreement(), 1);
  ASSERT_EQ(engine->columns().size(), 1);
  EXPECT_EQ(engine->columns()[0].step, 1);
  EXPECT_EQ(engine->columns()[0].last_digest, ours.panels[0].lower.digest());
}

TEST(LowRankEngine, ComputesTheSameBitsInBandsInAnyOrder) {
  const Case spheres(numeric::charged_spheres(3, 200), 24), random(Problem("random", 150), 5, true);
  for (const Index height : {1, 2, 5}) {
    expect_the_reference_on_any_team(spheres.in_bands<float>(height));
    expect_the_reference_on_any_team(random.in_bands<float>(height));
  }
  expect_the_reference_on_any_team(
      Case(ComplexProblem("complex-random", 61), 5, true).in_bands<std::complex<float>>(2));
}

TEST(LowRankEngine, ReplaysColumnsThatWerePartwayThroughAStep) {
  const Case random = Case(Problem("random", 100), 4, true).in_bands<float>(3);
  for (unsigned seed = 0; seed < 20; ++seed) {
    Rings rings(random, 3, 1 + seed % 2, seed, seed % 3 == 0 ? 1 : kGiB);
    for (Index left = 4; left > 0; --left) rings.advance(100 + 300 * seed), rings.interrupt();
    rings.expect_the_reference();
  }
}

// The last column that makes its head, if each has only the earlier steps' rows of the blocks before `end`.
Index heads_made_within(const Case& of, Index end) {
  const Bands bands = of.bands();
  for (Index column = 1;; ++column) {
    const auto engine = of.engine();
    of.give(*engine, column);
    for (Index step = 0; step < column; ++step) {
      for (Index band = 0; band < bands.count(step) && bands.end(step, band) <= end; ++band)
        engine->receive(of.band(step, band));
    }
    work_off(*engine);
    EXPECT_TRUE(engine->columns().empty()) << "it is partway through a step";
    if (engine->bands_of(column, 0).empty()) return column - 1;
  }
}

TEST(LowRankEngine, MakesHeadsBeforeTheRowsBelowHaveCome) {
  EXPECT_EQ(heads_made_within(Case(numeric::charged_spheres(3, 200), 48).in_bands<float>(2), 6), 4);
}

TEST(LowRankEngine, LetsAllRowsPlayIfTheHeadHasNoSoundPivots) {
  Case hollow(Problem("random", 24), 3, true);
  const auto zero = Tile<float>{{}, numeric::Matrix<float>::zeros(3, 3)};
  for (Index i = 0; i < 6; ++i) hollow.columns[0][i] = PackedTiles::pack<float>({&zero, 1}, 16);
  const Case banded = hollow.in_bands<float>(2);
  const Pivots& pivots = banded.panels[0].lower.pivots();
  EXPECT_FALSE(pivots.zero_pivot);
  ASSERT_EQ(pivots.winners.size(), 3);
  EXPECT_GE(pivots.winners[0], 18);
  expect_the_reference_on_any_team(banded);
}

TEST(LowRankEngine, StopsAColumnAtABandWithOtherPivotsThanItsHead) {
  const Case ours = Case(Problem("random", 24, 1), 4, true).in_bands<float>(2);
  const Case theirs = Case(Problem("random", 24, 2), 4, true).in_bands<float>(2);
  ASSERT_FALSE(ours.panels[0].lower.pivots().swaps_as(theirs.panels[0].lower.pivots()));
  const auto engine = ours.engine();
  ours.give(*engine, 1);
  engine->receive(ours.band(0, 0));
  for (const Index band : {1, 2}) engine->receive(theirs.band(0, band));

  EXPECT_TRUE(work_off(*engine).empty());
  EXPECT_EQ(engine->disagreement(), 0);
  EXPECT_EQ(engine->bands_of(0, 0).size(), 1u) << "it passes on no mixture";
  EXPECT_TRUE(engine->columns().empty());
}

TEST(LowRankBands, AreRefusedUnlessTheyAreWholeAndOfTheirStep) {
  const Case of = Case(Problem("random", 24), 3, true).in_bands<float>(2);
  const PackedTiles& tiles = of.panels[0].lower.tiles();
  EXPECT_EQ(of.bands().join(of.bands().split(0, 0, tiles)).digest(), of.panels[0].lower.digest());
  EXPECT_EQ(of.bands().split(0, 1, tiles.slice(2, 6)).size(), 2u);
  EXPECT_THROW(of.bands().split(0, 0, tiles.slice(0, 0)), Failure);
  EXPECT_THROW(of.bands().split(0, 0, tiles.slice(0, 3)), Failure);
  EXPECT_THROW(of.bands().split(0, 3, tiles.slice(2, 6)), Failure);
  EXPECT_THROW(of.bands().split(2, 1, tiles.slice(2, 4)), Failure);
}

}  // namespace
}  // namespace farsolve::lu::low_rank
