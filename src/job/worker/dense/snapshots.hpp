#pragma once

#include <map>
#include <optional>

#include "job/worker/dense/engine_driver.hpp"

// Any mix of tiles at any steps of one history can be resumed, so a snapshot need not be consistent
// across tiles, and nothing stops for it. Each worker saves single tiles as its unsaved work grows.
namespace farsolve::job {

inline std::string snapshot_bucket(const std::string& job_id) { return bucket_name("snapshot", job_id); }

// Of the job's latest attempt, in the names of its snapshots. A change of rounding counts as an attempt.
Index attempt_number(const pb::Job& job);

// What a snapshot's block index says about it.
struct SnapshotName {
  Index attempt;
  Index tile;
  Index step;
  Index retired;

  Index index(const lu::Layout& layout) const;
  static SnapshotName of(Index index, const lu::Layout& layout);
};

// The newest snapshot that a worker knows of, for each of its tiles that has one.
using SavedTiles = std::map<lu::TileId, store::BlockId>;

// Fills what it can of the `missing` tiles from the plan's snapshots. The others need the input.
wire::Prepared restore_tiles(const Services& services, Factors& factors, const wire::Prepare& plan,
                             std::span<const lu::TileId> missing, SavedTiles& saved);

// Saves the tiles of `factors.eviction`, the dearest first, and drops them. Another job is waiting, so it
// gives up on the rest if the store refuses one or takes too long. Does nothing more once that is called off.
void save_and_drop_tiles(const Services& services, Factors& factors);

// Keeps the arithmetic that would be lost with this worker under the coordinator's limit.
class Snapshotter {
 public:
  Snapshotter(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan,
              EngineDriver& driver, SavedTiles saved);

  void on_poll(const wire::Poll& poll);

 private:
  double saved_flops(lu::TileId tile) const;
  void review();
  void hold_arithmetic(bool wanted, bool at_any_cost = false);
  lu::Tile* most_worth_saving();
  Status save(lu::Tile& tile);

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  const wire::Prepare& plan_;
  EngineDriver& driver_;
  SavedTiles saved_;
  std::map<lu::TileId, double> saving_;  // with the arithmetic that each will have saved
  bool knows_all_workers_ = false;
  double limit_ = 0;
  bool saves_every_tile_ = false;
  Index checkpoint_step_ = 0;
  Instant store_failing_until_{};
  const Instant began_ = now();
  std::optional<Instant> held_since_;
  Seconds waited_{0};
  Signal polled_;
  Scope scope_;
};

}  // namespace farsolve::job
