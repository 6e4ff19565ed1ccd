#include "job/worker/dense/factors.hpp"

#include <gtest/gtest.h>

#include "scheduler/memory_model.hpp"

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

}  // namespace
}  // namespace farsolve::job
