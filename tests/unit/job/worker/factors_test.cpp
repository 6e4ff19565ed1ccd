#include "job/worker/dense/factors.hpp"

#include <gtest/gtest.h>

#include "lu/dense/engine.hpp"
#include "scheduler/cost_model.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/world/expected_failure.hpp"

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
  EXPECTED_TO_FAIL("bug 29: three steps are fetched, however wide",
                   EXPECT_LE(factors.bytes() + steps * of_a_step, memory));
}

}  // namespace
}  // namespace farsolve::job
