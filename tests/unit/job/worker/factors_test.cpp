#include "job/worker/dense/factors.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "job/worker/factor_cache.hpp"
#include "lu/dense/engine.hpp"
#include "scheduler/cost_model.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Its one tile is never touched.
Factors fp64_share(Bytes size) {
  pb::Attempt attempt;
  attempt.set_precision(pb::FP64);
  Factors factors(attempt, "", lu::Layout(1, 1, 1, {0}));
  factors.shard.tiles[{}].elements = Buffer::allocate(size);
  factors.resident_bytes = size;
  return factors;
}

TEST(EngineWindow, MakesWayForTheSlabsOnlyWhereMemoryIsShort) {
  constexpr Bytes kShare = 400 * kMiB, kSlabs = 80 * kMiB;
  const Factors factors = fp64_share(kShare);
  const Bytes least = kShare + scheduler::working_memory(kShare);
  EXPECT_EQ(engine_window(factors, least, kSlabs) + kSlabs, engine_window(factors, least));
  EXPECT_EQ(engine_window(factors, least + kSlabs, kSlabs), engine_window(factors, least + kSlabs));
}

// The first worker of a large job asks for its first inputs. Its tiles are never touched.
TEST(EngineWindow, ThePanelsThatAreFetchedFitTheMemoryThatTheJobWasAdmittedFor) {
  constexpr Index kOrder = 150'000, kWorkers = 256, kRowsPerPart = 6;
  constexpr lu::WorkerId kSelf = 0;
  const scheduler::Problem problem{kOrder, pb::FP64, pb::COMPLEX128};
  const Bytes memory = scheduler::memory_of(problem, kWorkers), entry = entry_bytes(problem.dtype);
  const scheduler::Team team = scheduler::arrange(problem, {.workers = kWorkers, .sites = 4},
                                                  {.workers = kWorkers, .sites = 4, .memory = memory});
  std::vector<lu::WorkerSlot> slots;
  for (lu::SiteId site = 0; site < 4; ++site) slots.insert(slots.end(), kWorkers / 4, {site});
  lu::Grid grid(slots, team.groups);
  const Index d = team.panel_width;
  const lu::Layout layout =
      grid.deal(kOrder, d, kRowsPerPart, std::vector<std::vector<lu::SiteId>>(kOrder / kRowsPerPart));
  const lu::Placement placement = grid.place(layout);

  pb::Attempt attempt;
  attempt.set_dtype(problem.dtype);
  Factors factors(attempt, "", layout);
  std::map<Index, Index> heights, widths;
  for (Index number = 0; number < layout.tiles(); ++number) {
    if (placement.holders[number] != kSelf) continue;
    const lu::TileId id = layout.tile(number);
    factors.shard.tiles[id] = {.id = id, .elements = Buffer::allocate(layout.elements(id) * entry)};
    heights[id.group] = layout.height(id.group), widths[id.column] = layout.width(id.column);
  }
  factors.resident_bytes = factors.bytes();
  lu::Engine engine(factors.shard, placement, kSelf, lu::Arithmetic::of<std::complex<double>>(),
                    engine_window(factors, memory));

  Index steps = 0;
  for (const auto& [source, wants] : engine.advance().wants) {
    for (const lu::PieceId& id : wants) {
      if (id.kind == lu::Kind::multipliers) steps = std::max(steps, id.step + 1);
    }
  }
  Bytes of_a_step = 0;
  for (const auto* lengths : {&heights, &widths}) {
    for (const auto& [number, length] : *lengths) of_a_step += length * d * entry;
  }
  EXPECT_LE(factors.bytes() + steps * of_a_step, memory);
}

// On 256 workers of 4 GiB. No tile is ever touched.
struct FullSize {
  static constexpr Index kWorkers = 256, kGroups = 16, kRowsPerPart = 4;
  static constexpr Bytes kMemory = 4 * kGiB;

  FullSize(Index n, Dtype dtype, pb::Precision precision) {
    attempt.set_dtype(dtype), attempt.set_precision(precision);
    for (lu::SiteId site = 0; site < 4; ++site) slots.insert(slots.end(), kWorkers / 4, {site});
    lu::Grid grid(slots, kGroups);
    const Index d =
        scheduler::fitting_panel_width(1024, n, scalar_bytes(attempt), kGroups, kWorkers, kMemory);
    layout = grid.deal(n, d, kRowsPerPart, std::vector<std::vector<lu::SiteId>>(n / kRowsPerPart));
    healthy = grid.place(*layout);
  }

  lu::Placement after_losing(const std::function<bool(lu::WorkerId)>& is_lost) const {
    std::vector<lu::WorkerSlot> left;
    std::map<lu::WorkerId, lu::WorkerId> numbers;
    for (lu::WorkerId worker = 0; worker < kWorkers; ++worker) {
      if (!is_lost(worker)) numbers[worker] = std::ssize(left), left.push_back(slots[worker]);
    }
    std::vector<lu::TileCopy> copies(layout->tiles());
    for (Index tile = 0; tile < layout->tiles(); ++tile) {
      if (numbers.contains(healthy.holders[tile])) copies[tile].holder = numbers[healthy.holders[tile]];
    }
    return lu::replace_lost(*layout, left, copies, 0);
  }

  // As many tiles are in memory as leave the usual working memory.
  Factors share_of(lu::WorkerId worker, const lu::Placement& placement) const {
    Factors factors(attempt, "", *layout);
    for (Index number = 0; number < layout->tiles(); ++number) {
      if (placement.holders[number] != worker) continue;
      const lu::TileId id = layout->tile(number);
      factors.shard.tiles[id] = {
          .id = id, .elements = untouched.slice(0, layout->elements(id) * scalar_bytes(attempt))};
    }
    factors.resident_bytes = std::min(factors.bytes(), kMemory - scheduler::working_memory(factors.bytes()));
    return factors;
  }

  // The steps that a worker asks for at first, and the memory that it then takes for tiles and panels.
  std::pair<Index, Bytes> demand_of(lu::WorkerId worker, const lu::Placement& placement) const {
    Factors factors = share_of(worker, placement);
    const auto* arithmetic =
        with_scalar(attempt, [](auto scalar) { return &lu::Arithmetic::of<decltype(scalar)>(); });
    lu::Engine engine(factors.shard, placement, worker, *arithmetic, engine_window(factors, kMemory));
    Index steps = 0;
    for (const auto& [source, wants] : engine.advance().wants) {
      for (const lu::PieceId& id : wants) {
        if (id.kind == lu::Kind::multipliers || id.kind == lu::Kind::share || id.kind == lu::Kind::pivot_rows)
          steps = std::max(steps, id.step + 1);
      }
    }
    std::map<Index, Index> heights, widths;
    for (const auto& [id, tile] : factors.shard.tiles)
      heights[id.group] = layout->height(id.group), widths[id.column] = layout->width(id.column);
    Index length = 0;
    for (const auto* lengths : {&heights, &widths}) {
      for (const auto& [number, one] : *lengths) length += one;
    }
    return {steps, factors.resident_bytes + steps * length * layout->panel_width() * scalar_bytes(attempt)};
  }

  pb::Attempt attempt;
  std::vector<lu::WorkerSlot> slots;
  std::optional<lu::Layout> layout;
  lu::Placement healthy;
  const Buffer untouched = Buffer::allocate(kGiB / 2);
};

TEST(EngineWindow, HealthyWorkersOfTheFullSizeFetchThreeOfTheWidestPanels) {
  for (const pb::Precision precision : {pb::FP32, pb::FP64}) {
    const FullSize job(250'000, pb::FLOAT64, precision);
    EXPECT_EQ(job.layout->panel_width(), 1024);
    EXPECT_GE(job.demand_of(0, job.healthy).first, 3);
  }
}

TEST(EngineWindow, ThePanelsOfTheFullSizeFitAfterTheLossOfASiteOrAMinority) {
  const std::vector<std::function<bool(lu::WorkerId)>> losses{
      [](lu::WorkerId) { return false; }, [](lu::WorkerId worker) { return worker < 64; },
      [](lu::WorkerId worker) { return worker < 127; },
      [](lu::WorkerId worker) { return worker * 37 % 256 < 127; }};
  for (const auto& [n, dtype] :
       {std::pair(250'000, pb::FLOAT64), {150'000, pb::COMPLEX128}, {200'000, pb::COMPLEX128}}) {
    for (const pb::Precision precision : {pb::FP32, pb::FP64}) {
      const FullSize job(n, dtype, precision);
      for (const auto& is_lost : losses) {
        const lu::Placement placement = job.after_losing(is_lost);
        for (lu::WorkerId worker = 0; worker < std::ssize(placement.worker_slots); worker += 8) {
          // The rest of the worker takes 120 MB.
          ASSERT_LE(job.demand_of(worker, placement).second + 120'000'000, FullSize::kMemory)
              << n << " on " << placement.worker_slots.size() << " workers";
        }
      }
    }
  }
}

TEST(FactorCache, ALoadCaseThatFailsLeavesTheTilesOfAJobThatIsSetAside) {
  MemoryLedger ledger(kGiB);
  FactorCache cache(1, ledger, [] { return std::set<FactorsId>(); });
  const auto run = [&](const std::string& job_id) {
    wire::Prepare plan;
    plan.set_job_id(job_id);
    plan.mutable_attempt()->set_factors(1);
    plan.mutable_attempt()->set_precision(pb::FP64);
    *plan.mutable_layout() = encode(lu::Layout(1, 1, 1, {0}));
    cache.take(plan);
  };
  run("job");
  cache.set_aside(1);
  run("load");
  cache.give_up(1, "load");
  EXPECT_TRUE(cache.all().contains(1));

  run("job");
  run("load");
  cache.give_up(1, "load");
  EXPECT_FALSE(cache.all().contains(1)) << "the job has come back since";
}

TEST(FactorCache, EarlierFactorsMakeWayForTheSlabsOfSinglePrecision) {
  constexpr Index kLarge = 8192, kSmall = 4096, kWidth = 256;
  const auto plan_of = [](Index n) {
    wire::Prepare plan;
    const lu::Layout layout(n, kWidth, n, {0});
    plan.mutable_attempt()->set_factors(n);
    plan.mutable_attempt()->set_precision(pb::FP32);
    plan.set_matrix(std::to_string(n));
    *plan.mutable_layout() = encode(layout);
    plan.mutable_holders()->Resize(int(layout.tiles()), 0);
    return plan;
  };
  const auto are_kept = [&](Bytes memory) {
    MemoryLedger ledger(memory);
    FactorCache cache(1, ledger, [] { return std::set<FactorsId>(); });
    {
      const auto earlier = cache.take(plan_of(kSmall));
      earlier->shard.tiles[{}].elements = Buffer::allocate(kSmall * kSmall * 4);
      std::vector<Index> rows(kSmall);
      std::iota(rows.begin(), rows.end(), 0);
      earlier->shard.log.extend(rows);
    }
    cache.take(plan_of(kLarge));
    return cache.all().contains(kSmall);
  };
  const Bytes with_slabs = (kSmall * kSmall + 2 * kLarge * kLarge) * 4 + scheduler::working_memory(0);
  EXPECT_TRUE(are_kept(with_slabs));
  EXPECT_FALSE(are_kept(with_slabs - 1));
}

// The process is full for as long as it has more than one job's factors.
class FullProcess : public testing::Test {
 protected:
  static constexpr Bytes kMemory = 600 * kMiB, kMore = 200 * kMiB;
  using Shortage = low_rank::Factors::Shortage;

  FullProcess() {
    ledger.set_gauge([this](bool) { return cache.all().size() > most_factors ? kMemory : 0; });
  }

  std::shared_ptr<low_rank::Factors> take(FactorsId id) {
    wire::PrepareLowRank plan;
    plan.set_due(double(id));
    plan.set_n(8), plan.add_worker_group(), plan.set_matrix(std::to_string(id));
    plan.mutable_attempt()->set_method(pb::LOW_RANK), plan.mutable_attempt()->set_factors(id);
    return cache.take(plan);
  }

  // They are in use no longer.
  void leave(FactorsId id, Bytes size, bool solved = true) {
    sleep_for(Seconds(1));
    const auto factors = take(id);
    factors->solved = solved, factors->last_used = now(), factors->fine.filling = size;
  }

  std::size_t most_factors = 1;
  std::set<FactorsId> running;
  MemoryLedger ledger{kMemory};
  FactorCache cache{1, ledger, [this] { return running; }};
  world::World world;
};

TEST_F(FullProcess, DropsEndedJobsFactorsBeforeItBlamesARunningJob) {
  world.run([&] {
    most_factors = 2;
    leave(1, kMiB);
    const auto factors = take(2);
    ASSERT_EQ(cache.all().size(), 2);
    most_factors = 1;
    EXPECT_TRUE(factors->claim_room(kMore));
    EXPECT_FALSE(cache.all().contains(1));
  });
}

TEST_F(FullProcess, TheOldestEndedFactorsLeaveEachRunningJobItsWorkingMemory) {
  most_factors = 9;
  world.run([&] {
    for (const FactorsId id : {2, 1, 3}) leave(id, 80 * kMiB);
    EXPECT_FALSE(cache.settle());
    const auto first = take(4);
    EXPECT_EQ(cache.all().size(), 4);
    const auto second = take(5);
    EXPECT_FALSE(cache.all().contains(2));
    EXPECT_TRUE(cache.all().contains(1) && cache.all().contains(3));
  });
}

TEST_F(FullProcess, TheFactorsThatWereUsedLastStayUntilAJobRuns) {
  world.run([&] {
    leave(1, kMemory * 9 / 10);
    cache.settle(), ledger.audit();
    EXPECT_TRUE(cache.all().contains(1));
    const auto factors = take(2);
    EXPECT_FALSE(cache.all().contains(1));
  });
}

TEST_F(FullProcess, AJobWaitsForRoomAndForgetsANeighbourThatHasGone) {
  most_factors = 9;
  world.run([&] {
    auto neighbour = take(2);
    auto room = neighbour->claim_room(kMemory / 2);
    const auto factors = take(1);
    side_by_side([&] { EXPECT_TRUE(factors->claim_room(kMore)); },
                 [&] { sleep_for(Seconds(5)), room.reset(), neighbour.reset(); });
    EXPECT_EQ(factors->shortage, Shortage::none);
  });
}

TEST_F(FullProcess, OfTwoJobsThatWaitForEachOthersRoomTheLaterOneGivesUp) {
  most_factors = 9;
  world.run([&] {
    const auto first = take(1), later = take(2);
    auto room_of_first = first->claim_room(kMore), room_of_later = later->claim_room(kMore);
    side_by_side([&] { EXPECT_TRUE(first->claim_room(kMore)); },
                 [&] {
                   EXPECT_FALSE(later->claim_room(kMore));
                   room_of_later.reset();
                 });
    EXPECT_EQ(later->shortage, Shortage::crowded);
  });
}

TEST_F(FullProcess, OnlyWhatWouldNotFitAloneIsAJobsOwnShortage) {
  most_factors = 9;
  world.run([&] {
    const auto factors = take(1);
    auto upload = ledger.note(kMemory / 2);
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(std::exchange(factors->shortage, Shortage::none), Shortage::crowded);
    EXPECT_FALSE(factors->claim_room(ledger.capacity() + 1));
    EXPECT_EQ(factors->shortage, Shortage::own);
  });
}

TEST_F(FullProcess, SaysThatItLackedRoomForTheFineCopyWithoutAShortage) {
  most_factors = 9;
  world.run([&] {
    const auto factors = take(1), neighbour = take(2);
    const auto room = neighbour->claim_room(kMemory / 2);
    EXPECT_FALSE(factors->has_spare_room(kMore));
    EXPECT_EQ(factors->shortage_for_copy, Shortage::crowded);
    EXPECT_TRUE(factors->has_room());
  });
}

TEST_F(FullProcess, DoesNotBlameAJobForTheFactorsOfANeighbourThatHasEnded) {
  world.run([&] {
    auto factors = take(1);
    sleep_for(Seconds(1));
    leave(2, kMiB);
    running = {1, 2};
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(factors->shortage, Shortage::crowded);
    running = {1};
    factors->shortage = Shortage::none;
    EXPECT_TRUE(factors->claim_room(kMore));
  });
}

TEST_F(FullProcess, DropsTheLowRankTilesOfAJobThatWaitsOnlyAfterTheCaches) {
  most_factors = 9;
  world.run([&] {
    leave(1, kMore / 2, false);
    cache.set_aside(1);
    leave(2, kMore / 2);
    const auto factors = take(3);
    EXPECT_TRUE(factors->claim_room(kMore));
    EXPECT_TRUE(cache.all().contains(1) && !cache.all().contains(2));
    EXPECT_TRUE(factors->claim_room(2 * kMore));
    EXPECT_FALSE(cache.all().contains(1));
  });
}

TEST_F(FullProcess, CountsWhatALowRankNeighbourHoldsNow) {
  most_factors = 9;
  world.run([&] {
    const auto neighbour = take(1);
    neighbour->expected_bytes = kMemory;
    const auto factors = take(2);
    EXPECT_TRUE(factors->claim_room(kMore));
    const auto room = neighbour->claim_room(kMemory / 2);
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(factors->shortage, Shortage::crowded);
  });
}

TEST_F(FullProcess, HasTheTilesOfAJobThatIsSetAsideEvictedBeforeItBlamesARunningJob) {
  world.run([&] {
    wire::Prepare plan;
    const lu::Layout layout(8, 8, 8, {0});
    plan.set_job_id("aside"), plan.mutable_attempt()->set_factors(1), plan.add_holders(0);
    *plan.mutable_layout() = encode(layout);
    cache.take(plan)->shard.tiles[{}].elements = Buffer::allocate(8 * 8 * 4);
    cache.set_aside(1);
    auto factors = take(2);
    ASSERT_EQ(cache.next_to_evict(), nullptr) << "they seem to fit";
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(factors->shortage, Shortage::crowded);

    factors.reset();
    cache.give_up(2, "");
    take(2);
    EXPECT_EQ(cache.next_to_evict(), cache.all().at(1));

    cache.take(plan);
    cache.set_aside(1);
    take(3);
    EXPECT_EQ(cache.next_to_evict(), nullptr) << "their job has been back since";
  });
}

TEST_F(FullProcess, DoesNotBlameAJobForTheTilesOfOneThatIsSetAside) {
  world.run([&] {
    wire::Prepare plan;
    plan.mutable_attempt()->set_factors(1);
    *plan.mutable_layout() = encode(lu::Layout(1, 1, 1, {0}));
    cache.take(plan)->shard.tiles[{}].elements = Buffer::allocate(kPageSize);
    cache.set_aside(1);
    const auto factors = take(2);
    ASSERT_TRUE(cache.all().contains(1));
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(factors->shortage, Shortage::crowded);
  });
}

TEST_F(FullProcess, HasAJobWaitForANeighbourThatCameAfterIt) {
  world.run([&] {
    const auto factors = take(1), neighbour = take(2);
    neighbour->solved = true;
    EXPECT_FALSE(factors->claim_room(kMore));
    EXPECT_EQ(factors->shortage, Shortage::crowded);
    EXPECT_TRUE(cache.all().contains(2));
  });
}

}  // namespace
}  // namespace farsolve::job
