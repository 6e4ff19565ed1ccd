#include "job/worker/dense/factors.hpp"

#include <cstring>
#include <numeric>
#include <random>
#include <set>

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

using scheduler::kLeastWindow;
using scheduler::kStepsAhead;

std::vector<lu::TileId> unfinished_tiles(const Factors& factors) {
  std::vector<lu::TileId> ids;
  for (const auto& [id, tile] : factors.shard.tiles) {
    if (!tile.finished()) ids.push_back(id);
  }
  return ids;
}

// Gives the tiles one stretch of memory, so that neighbours can be updated by one product.
void lay_out(Factors& factors, std::span<const lu::TileId> tiles, const Buffer& memory) {
  Bytes offset = 0;
  for (const lu::TileId id : tiles) {
    const Bytes size = factors.shard.layout.elements(id) * scalar_bytes(factors.attempt);
    factors.shard.tiles[id] = {.id = id, .elements = memory.slice(offset, size)};
    offset += size;
  }
}

// Each cut goes back to the system by itself.
Buffer take_memory(Factors& factors, Bytes size) {
  const Bytes pages = round_up(size, kPageSize);
  if (pages > factors.warm.size()) trim_warm_memory(factors);
  if (factors.warm.empty()) return Buffer::allocate(size);
  const Buffer cut = factors.warm.slice(0, pages);
  factors.warm = factors.warm.slice(pages, factors.warm.size() - pages);
  return {{cut.data(), [cut](std::byte*) { discard(cut); }}, size};
}

// The tiles of the first columns spill if any must: they finish soonest, and then are seldom read.
void allocate(Factors& factors, std::vector<lu::TileId> tiles, const Services& services) {
  const auto size_of = [&](lu::TileId id) {
    return factors.shard.layout.elements(id) * scalar_bytes(factors.attempt);
  };
  Bytes resident = 0, spilled = 0;
  for (const lu::TileId id : tiles) resident += size_of(id);
  std::vector<lu::TileId> unfinished = unfinished_tiles(factors);
  unfinished.insert(unfinished.end(), tiles.begin(), tiles.end());
  // The disk may have no room for what it would take to fetch more than one step.
  const Bytes working =
      scheduler::working_memory(factors.bytes() + resident, factors.panels_of(unfinished), 1);
  const Bytes room =
      services.directory.self().memory - working - factors.resident_bytes - factors.others_bytes();

  std::ranges::stable_sort(tiles, {}, &lu::TileId::column);
  auto first_resident = tiles.begin();
  for (; first_resident != tiles.end() && resident > room; ++first_resident) {
    resident -= size_of(*first_resident);
    spilled += size_of(*first_resident);
  }
  std::sort(tiles.begin(), first_resident);
  std::sort(first_resident, tiles.end());

  if (spilled > 0) {
    probe("solve.spilled_tiles");
    lay_out(factors, {tiles.begin(), first_resident}, spill(spilled, services));
  }
  lay_out(factors, {first_resident, tiles.end()}, take_memory(factors, resident));
  factors.resident_bytes += resident;
}

}  // namespace

Bytes Factors::bytes() const {
  Bytes total = 0;
  for (const auto& [id, tile] : shard.tiles) total += tile.elements.size();
  return total;
}

Bytes Factors::slab_bytes() const {
  Bytes total = 0;
  for (const auto& [slab, elements] : slabs) total += elements.size();
  return total;
}

scheduler::Panels Factors::panels_of(std::span<const lu::TileId> tiles) const {
  std::set<Index> groups, columns;
  for (const lu::TileId id : tiles) groups.insert(id.group), columns.insert(id.column);
  if (groups.empty()) return {};
  scheduler::Panels panels{.column_blocks = std::ssize(columns),
                           .width = shard.layout.panel_width(),
                           .scalar_bytes = scalar_bytes(attempt)};
  for (const Index group : groups) {
    panels.rows += shard.layout.height(group);
    panels.tallest_group = std::max(panels.tallest_group, shard.layout.height(group));
  }
  return panels;
}

void Factors::drop_tiles() {
  shard.tiles.clear();
  given_away.clear();
  slabs.clear();
  resident_bytes = 0;
  eviction.reset();
}

// See choose_shape() in lu/dense/triangular/bands.cpp.
Bytes Factors::memory_while_refining() const {
  return resident_bytes + std::max(slab_bytes(), attempt.precision() == pb::FP64 ? bytes() / 4 : bytes());
}

Bytes Factors::memory_while_factoring() const {
  const Bytes working = scheduler::working_memory(bytes(), panels_of(unfinished_tiles(*this)), kStepsAhead);
  return resident_bytes + std::max(slab_bytes(), working - scheduler::working_memory(0));
}

// Tiles that were spilled take none.
void Factors::charge(Worth worth) {
  account->set_worth(worth);
  account->set_held(in_use ? memory_while_factoring() + model_bytes
                           : std::min(memory_at_rest(), resident_bytes + slab_bytes()));
}

void Factors::describe(wire::FoundFactors& found) const {
  *found.mutable_layout() = encode(shard.layout);
  found.set_tiles(std::ssize(shard.tiles));
}

void Factors::describe(const wire::Fence& fence, wire::SurvivingState& surviving) {
  eviction.reset();
  shard.tiles.merge(std::exchange(given_away, {}));
  surviving.set_steps(shard.log.steps());
  surviving.set_fingerprint(shard.log.fingerprint(surviving.steps()));
  if (shard.log.starts_with(fence.steps(), fence.fingerprint()))
    *surviving.mutable_later() = winners_since(shard.log, fence.steps());
  for (const auto& [id, tile] : shard.tiles) {
    if (tile.history() > 0) *surviving.add_tiles() = state_of(tile, shard);
  }
}

bool fill_tile(lu::Shard& shard, const wire::TileState& state, const Buffer& elements,
               const lu::Growth& growth) {
  lu::Tile& tile = shard.tiles.at(shard.layout.tile(state.number()));
  const Index history = history_of(state);
  if (elements.size() != tile.elements.size() || history > tile.id.column + 1 ||
      !shard.log.starts_with(history, state.fingerprint()))
    return false;
  offload(Lane::io, [&] { std::memcpy(tile.elements.data(), elements.data(), elements.size()); });
  tile.step = state.step();
  tile.retired = state.retired();
  tile.growth = growth;
  return true;
}

Buffer spill(Bytes size, const Services& services) {
  const auto area = services.disk.spill_area(size);
  if (!area) services.store.make_room(size);
  return area.value();
}

// By now the engine has given up most of the working memory.
Buffer allocate_slab(Factors& factors, Bytes size, Bytes earlier, const Services& services) {
  const Bytes in_use = factors.resident_bytes + earlier + factors.others_bytes();
  if (in_use + size + scheduler::kFixedWorkingMemory / 2 <= services.directory.self().memory)
    return take_memory(factors, size);
  probe("solve.spilled_slab");
  return spill(size, services);
}

void trim_warm_memory(Factors& factors, Bytes kept) {
  const Buffer warm = std::exchange(factors.warm, {});
  if (kept > warm.size()) kept = 0;
  discard(warm.slice(kept, warm.size() - kept));
  if (kept > 0) factors.warm = warm.slice(0, kept);
}

std::vector<lu::TileId> adopt_plan(Factors& factors, const wire::Prepare& plan, const Services& services) {
  lu::Shard& shard = factors.shard;
  if (!shard.log.starts_with(plan.log().first_step(), plan.known_fingerprint())) {
    probe("solve.lost_log_since_fence");
    throw Failure(error(Code::unavailable, "{} no longer has the log that it reported",
                        services.directory.self().name));
  }
  shard.tiles.merge(std::exchange(factors.given_away, {}));
  lu::PanelLog log(shard.layout);
  log.extend(shard.log.winners(0, plan.log().first_step()));
  extend(log, plan.log(), shard.layout);
  std::erase_if(shard.tiles, [&](const auto& entry) {
    const Index history = entry.second.history();
    const bool same_history = log.starts_with(history, shard.log.fingerprint(history));
    if (!same_history) probe("solve.dropped_tile_of_other_history");
    // A tile at step 0 may have been loaded only in part.
    return !same_history || history == 0;
  });
  for (auto at = shard.tiles.begin(); at != shard.tiles.end();) {
    const auto tile = at++;
    if (plan.holders(shard.layout.number(tile->first)) != plan.self())
      factors.given_away.insert(shard.tiles.extract(tile));
  }
  std::erase_if(factors.slabs, [&](const auto& entry) {
    const Index history = entry.first.band.end_step;
    return history > shard.log.steps() || !log.starts_with(history, shard.log.fingerprint(history));
  });
  shard.log = std::move(log);
  if (shard.tiles.empty() && factors.given_away.empty()) factors.resident_bytes = 0;

  std::vector<lu::TileId> missing;
  for (Index number = 0; number < shard.layout.tiles(); ++number) {
    const lu::TileId id = shard.layout.tile(number);
    if (plan.holders(number) == plan.self() && !shard.tiles.contains(id)) missing.push_back(id);
  }
  allocate(factors, missing, services);
  return missing;
}

Bytes engine_window(const Factors& factors, Bytes memory, Bytes slabs) {
  const Bytes tiles = factors.bytes();
  const Bytes saved = tiles * kNumberBytes / number_bytes(factors.attempt.precision()) - tiles;
  const Bytes spare =
      memory - factors.resident_bytes - factors.others_bytes() - scheduler::working_memory(tiles);
  const scheduler::Panels panels = factors.panels_of(unfinished_tiles(factors));
  const Bytes usual = kLeastWindow + tiles / 4 + std::clamp<Bytes>(spare - slabs, 0, saved) / 2;
  const Bytes free = kLeastWindow + std::max<Bytes>(0, tiles / 4 + spare - slabs) - panels.of_tournaments();
  return std::clamp<Bytes>(free, 0, std::max(usual, kStepsAhead * panels.of_one_step()));
}

std::vector<Index> column_order(const pb::Attempt& attempt, Index n) {
  std::vector<Index> order(n);
  std::iota(order.begin(), order.end(), 0);
  if (!attempt.shuffled_columns()) return order;
  // Not std::shuffle, whose result differs between libraries: every worker must find the same order.
  std::mt19937_64 random(attempt.factors());
  for (Index i = n - 1; i > 0; --i) std::swap(order[i], order[random() % (i + 1)]);
  return order;
}

}  // namespace farsolve::job
