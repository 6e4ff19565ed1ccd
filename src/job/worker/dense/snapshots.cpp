#include "job/worker/dense/snapshots.hpp"

#include <cstring>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostAttempts = 16;
constexpr Index kStatesOfStep = lu::Tile::kMostRetired + 1;
constexpr Index kBlocksInFlight = 2;
// Small tiles are restored many at a time, since each waits for round trips.
constexpr Index kMostRestoredAtOnce = 16, kElementsRestoredAtOnce = 1 << 18;
// A save waits for the checkpoint too.
constexpr Index kMostSavedAtOnce = 64, kElementsSavedAtOnce = 1 << 20;
// Saving starts at this part of the limit, and the arithmetic waits for it only at the limit itself.
constexpr double kEagerness = 0.7;
// If the store is too slow for a short budget, that gives way once the worker has waited for all of it and
// for this part of the epoch. The ten minutes never do.
constexpr double kMostWaiting = 0.75;
constexpr Seconds kPromisedBudget{600};
constexpr Seconds kPauseAfterFailure{5};
// Of the time after which the job that waits for an eviction would be restarted.
constexpr double kLongestEviction = 0.5;

// Follows the tile's elements in its block.
struct Trailer {
  std::uint64_t factors;
  std::uint64_t fingerprint;
  double max_u;
  double max_multiplier;
  std::int64_t zero_pivot;  // 0 if there is none, and else 1, or 2 plus its column
};

Index tiles_at_once(const lu::Layout& layout, Index elements, Index most) {
  const Index elements_each = ceil_div(layout.n(), layout.groups()) * layout.panel_width();
  return std::clamp(elements / elements_each, kBlocksInFlight, most);
}

std::uint64_t mark_of(const pb::Attempt& attempt) { return attempt.factors() + attempt.rounding_changes(); }

// For the tile as it is now. Its elements are still to be copied to the front.
Buffer block_for(const Factors& factors, const lu::Tile& tile) {
  const Trailer trailer{mark_of(factors.attempt), factors.shard.log.fingerprint(tile.history()),
                        tile.growth.max_u, tile.growth.max_multiplier,
                        tile.growth.zero_pivot ? 2 + tile.growth.zero_column.value_or(-1) : 0};
  const Buffer bytes = Buffer::allocate(tile.elements.size() + Bytes(sizeof trailer));
  std::memcpy(bytes.data() + tile.elements.size(), &trailer, sizeof trailer);
  return bytes;
}

void save_evicted_tiles(const Services& services, Factors& factors, Eviction& eviction) {
  const auto is_on = [&] { return factors.eviction.get() == &eviction; };
  const auto job = services.jobs.get(factors.job_id);
  if (job && control::has_ended(job->state())) return;
  std::ignore = services.directory.refresh();  // parity is sized by the list of workers
  if (!is_on()) return;

  const lu::Layout& layout = factors.shard.layout;
  std::vector<lu::Tile> tiles;
  for (const auto& [id, tile] : factors.shard.tiles) {
    if (tile.step > 0 && !eviction.saved.contains(id)) tiles.push_back(tile);
  }
  std::ranges::stable_sort(tiles, std::greater{},
                           [&](const lu::Tile& tile) { return layout.flops(tile.id, tile.step); });
  for_each_index(std::ssize(tiles), kBlocksInFlight, [&](Index i) {
    if (!is_on()) return;
    const lu::Tile& tile = tiles[i];
    const SnapshotName name{factors.attempt_number, layout.number(tile.id), tile.step, tile.retired};
    store::BlockId id{snapshot_bucket(factors.job_id), name.index(layout)};
    const Buffer bytes = block_for(factors, tile);
    offload(Lane::io, [&] {
      std::memcpy(bytes.data(), tile.elements.data(), tile.elements.size());
      id.digest = sha256(bytes.view());
    });
    if (!is_on()) return;  // its job may have changed the tile meanwhile
    services.store.put(id, bytes, {}, {}, store::Redundancy::full, store::Precedence::yields).value();
    probe("solve.saved_evicted_tile");
    eviction.saved.insert(tile.id);
  }).value();
}

bool restore(const Services& services, Factors& factors, const store::BlockId& id,
             const wire::StoredBlock& block) {
  const auto bytes = services.store.get(id, {block.holders().begin(), block.holders().end()});
  Trailer trailer;
  if (!bytes || bytes->size() < Bytes(sizeof trailer)) return false;
  const Buffer elements = bytes->slice(0, bytes->size() - Bytes(sizeof trailer));
  std::memcpy(&trailer, bytes->data() + elements.size(), sizeof trailer);
  if (trailer.factors != mark_of(factors.attempt)) return false;

  const auto name = SnapshotName::of(id.index, factors.shard.layout);
  wire::TileState state;
  state.set_number(name.tile);
  state.set_step(name.step);
  state.set_retired(name.retired);
  state.set_fingerprint(trailer.fingerprint);
  return fill_tile(factors.shard, state, elements,
                   {trailer.max_u, trailer.max_multiplier, trailer.zero_pivot != 0,
                    trailer.zero_pivot > 1 ? std::optional<Index>(trailer.zero_pivot - 2) : std::nullopt});
}

}  // namespace

Index attempt_number(const pb::Job& job) {
  std::uint64_t number = 0;
  for (const pb::Attempt& attempt : job.attempts()) number += 1 + std::uint64_t(attempt.rounding_changes());
  return Index(number % kMostAttempts);
}

Index SnapshotName::index(const lu::Layout& layout) const {
  return ((step * kStatesOfStep + retired) * layout.tiles() + tile) * kMostAttempts + attempt % kMostAttempts;
}

SnapshotName SnapshotName::of(Index index, const lu::Layout& layout) {
  const Index rest = index / kMostAttempts, state = rest / layout.tiles();
  return {index % kMostAttempts, rest % layout.tiles(), state / kStatesOfStep, state % kStatesOfStep};
}

wire::Prepared restore_tiles(const Services& services, Factors& factors, const wire::Prepare& plan,
                             std::span<const lu::TileId> missing, SavedTiles& saved) {
  const lu::Layout& layout = factors.shard.layout;
  const Index at_once = tiles_at_once(layout, kElementsRestoredAtOnce, kMostRestoredAtOnce);
  for_each_index(plan.snapshots_size(), at_once, [&](Index i) {
    const wire::StoredBlock& block = plan.snapshots(i);
    const store::BlockId id{snapshot_bucket(plan.job_id()), block.index(), block.digest()};
    const lu::TileId tile = layout.tile(SnapshotName::of(block.index(), layout).tile);
    const bool needed = std::ranges::binary_search(missing, tile);
    if (!needed || restore(services, factors, id, block)) saved[tile] = id;
  }).value();

  wire::Prepared prepared;
  for (const lu::TileId id : missing) {
    if (saved.contains(id)) {
      probe("solve.restored_tile_from_snapshot");
      *prepared.add_restored() = state_of(factors.shard.tiles.at(id), factors.shard);
    } else {
      prepared.add_empty(layout.number(id));
    }
  }
  return prepared;
}

void save_and_drop_tiles(const Services& services, Factors& factors) {
  const std::shared_ptr<Eviction> eviction = factors.eviction;
  if (!eviction) return;
  const auto turn = eviction->turn.acquire();
  const auto give_up = [&] {
    const Instant end = eviction->began + Seconds(kLongestEviction * services.settings.stall_timeout_s);
    if (now() < end) sleep_for(end - now());
    throw Failure(error(Code::unavailable, "the store is too slow"));
  };
  if (factors.eviction != eviction) return;
  const Status saved = race({[&] { save_evicted_tiles(services, factors, *eviction); }, give_up});
  if (factors.eviction != eviction) return;
  if (!saved) JobLog{factors.job_id}.warn("Tiles make way without being saved: {}", saved.error().message);
  factors.drop_tiles();
}

Snapshotter::Snapshotter(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan,
                         EngineDriver& driver, SavedTiles saved)
    : services_(services),
      peers_(peers),
      factors_(factors),
      plan_(plan),
      driver_(driver),
      saved_(std::move(saved)) {}

void Snapshotter::on_poll(const wire::Poll& poll) {
  limit_ = poll.unsaved_flops_limit();
  saves_every_tile_ = poll.save_every_tile();
  checkpoint_step_ = std::max(checkpoint_step_, poll.checkpoint_step());
  polled_.notify();
  review();
}

double Snapshotter::saved_flops(lu::TileId tile) const {
  const auto entry = saved_.find(tile);
  const lu::Layout& layout = factors_.shard.layout;
  return entry == saved_.end() ? 0 : layout.flops(tile, SnapshotName::of(entry->second.index, layout).step);
}

void Snapshotter::review() {
  const lu::Layout& layout = factors_.shard.layout;
  double unsaved = 0, unsaved_at_end = 0, being_saved = 0;
  for (const auto& [id, flops] : saving_) being_saved += flops;
  for (const auto& [id, tile] : factors_.shard.tiles) {
    unsaved += layout.flops(id, tile.step) - saved_flops(id);
    unsaved_at_end += layout.flops(id) - saved_flops(id);
  }
  // Tiles can be recomputed, so a store that is full or failing must not stop the job.
  if (now() < store_failing_until_) return hold_arithmetic(false);
  const bool needed = limit_ > 0 && unsaved_at_end > limit_;
  while ((saves_every_tile_ || (needed && unsaved - being_saved > kEagerness * limit_)) &&
         std::ssize(saving_) < tiles_at_once(layout, kElementsSavedAtOnce, kMostSavedAtOnce)) {
    lu::Tile* tile = most_worth_saving();
    if (!tile) break;
    being_saved += saving_[tile->id] = layout.flops(tile->id, tile->step) - saved_flops(tile->id);
    scope_.spawn([this, tile] {
      if (const Status saved = save(*tile); !saved) {
        JobLog{plan_.job_id(), plan_.epoch()}.warn("A snapshot was not saved: {}", saved.error().message);
        probe("solve.snapshot_was_not_saved");
        store_failing_until_ = now() + kPauseAfterFailure;
      }
      saving_.erase(tile->id);
      review();
    });
  }
  const double promised_limit = limit_ * kPromisedBudget.count() / services_.settings.max_lost_work_s;
  hold_arithmetic(needed && unsaved > limit_ && !saving_.empty(), unsaved > promised_limit);
}

void Snapshotter::hold_arithmetic(bool wanted, bool at_any_cost) {
  if (held_since_) waited_ += now() - *held_since_;
  const Seconds most = Seconds(services_.settings.max_lost_work_s) + kMostWaiting * (now() - began_);
  const bool held = wanted && (at_any_cost || waited_ <= most);
  if (wanted) probe(held ? "solve.waited_for_snapshot" : "solve.snapshots_fell_behind");
  held_since_ = held ? std::optional(now()) : std::nullopt;
  driver_.hold(held);
}

lu::Tile* Snapshotter::most_worth_saving() {
  lu::Tile* best = nullptr;
  double most = 0;
  for (auto& [id, tile] : factors_.shard.tiles) {
    const double gain = factors_.shard.layout.flops(id, tile.step) - saved_flops(id);
    if (gain <= most || tile.busy || saving_.contains(id)) continue;
    best = &tile;
    most = gain;
  }
  return best;
}

Status Snapshotter::save(lu::Tile& tile) {
  if (tile.busy) return {};
  const SnapshotName name{plan_.attempt_number(), factors_.shard.layout.number(tile.id), tile.step,
                          tile.retired};
  const Buffer bytes = block_for(factors_, tile);
  {
    const Shield so_that_the_tile_is_released;
    tile.busy = true;
    offload(Lane::io, [&] { std::memcpy(bytes.data(), tile.elements.data(), tile.elements.size()); });
    tile.busy = false;
    driver_.wake();
  }
  store::BlockId id{snapshot_bucket(plan_.job_id()), name.index(factors_.shard.layout)};
  offload(Lane::io, [&] { id.digest = sha256(bytes.view()); });

  // Only committed steps are sure to be part of every later history.
  polled_.wait([&] { return checkpoint_step_ >= name.step + name.retired; });
  // Parity is sized by the list of workers, which one that has just started may not have read.
  if (!knows_all_workers_) {
    if (const Status read = services_.directory.refresh(); !read) return read;
    knows_all_workers_ = true;
  }
  const auto receipt =
      services_.store.put(id, bytes, {}, {}, store::Redundancy::full, store::Precedence::yields);
  if (!receipt) return receipt.error();
  probe("solve.saved_snapshot");
  peers_.count_wan_bytes(receipt->wan_bytes);
  const store::BlockId superseded = std::exchange(saved_[tile.id], id);
  if (!superseded.bucket.empty() && superseded != id) services_.store.erase(superseded);
  return {};
}

}  // namespace farsolve::job
