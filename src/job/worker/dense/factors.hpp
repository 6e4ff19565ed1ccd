#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"
#include "job/worker/session/held_factors.hpp"
#include "lu/dense/layout/tile.hpp"
#include "lu/dense/triangular/bands.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::job {

// The saving of a set-aside job's tiles, whose memory another job needs.
struct Eviction {
  Instant began = now();
  std::set<lu::TileId> saved;
  Semaphore turn{1};
};

// A worker's tiles of one dense attempt.
struct Factors final : HeldFactors {
  Factors(pb::Attempt of, std::string matrix_key, lu::Layout layout)
      : HeldFactors(std::move(of), std::move(matrix_key)), shard(std::move(layout)) {}

  bool complete() const override { return shard.log.steps() == shard.layout.steps(); }
  void charge(Worth worth) override;
  Bytes memory_at_rest() const override { return bytes() + slab_bytes(); }
  Bytes memory_while_factoring() const override;
  Bytes memory_while_refining() const override;
  void describe(wire::FoundFactors& found) const override;
  void describe(const wire::Fence& fence, wire::SurvivingState& surviving) override;

  Bytes bytes() const;  // of the tiles
  Bytes slab_bytes() const;
  scheduler::Panels panels_of(std::span<const lu::TileId> tiles) const;
  // The log stays, since it may be ahead of the checkpoint, and snapshots are of no use without it.
  void drop_tiles();

  lu::Shard shard;
  std::map<lu::Slab, Buffer> slabs;           // that are gathered whole
  std::map<lu::TileId, lu::Tile> given_away;  // until the epoch starts, for their new holders to fetch
  Buffer warm;                                // pages for new tiles and slabs, until the session ends
  Bytes resident_bytes = 0;                   // the rest may be paged out to disk
  std::string job_id;                         // that they are set aside with, or else that used them last
  Index attempt_number = 0;                   // in the names of its snapshots
  std::shared_ptr<Eviction> eviction;         // called off if a job wants them again
};

// Takes on the epoch's log and the worker's tiles in it. Tiles that are no longer its own, or belong
// to another history, go. Returns the tiles that it lacked; they are at step 0 and hold nothing yet.
std::vector<lu::TileId> adopt_plan(Factors& factors, const wire::Prepare& plan, const Services& services);

// Puts a tile that adopt_plan() returned into a state that was reached elsewhere. Returns false, and leaves
// it empty, if that state is not of the shard's history.
bool fill_tile(lu::Shard& shard, const wire::TileState& state, const Buffer& elements,
               const lu::Growth& growth);

// Memory that is paged to disk. If there is no room, it has caches evicted and throws Failure.
Buffer spill(Bytes size, const Services& services);

// In memory if there is room beside the worker's `earlier` slabs, and otherwise paged to disk.
Buffer allocate_slab(Factors& factors, Bytes size, Bytes earlier, const Services& services);

// Frees all of the warm memory but so much.
void trim_warm_memory(Factors& factors, Bytes kept = 0);

// For the pieces that the engine has asked for, beside so many bytes of slabs. A wide window lets a worker go
// on while others pause. It gets most of the working memory, and what single precision has left free.
// Wide panels get more, as far as the worker has it to spare.
Bytes engine_window(const Factors& factors, Bytes memory, Bytes slabs = 0);

// Column p of the factored matrix is column order[p] of A.
std::vector<Index> column_order(const pb::Attempt& attempt, Index n);

}  // namespace farsolve::job
