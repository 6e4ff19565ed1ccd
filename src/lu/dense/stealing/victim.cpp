#include "lu/dense/stealing/victim.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::lu {
namespace {

// In steps. A steal moves the tile twice, however long it lasts.
constexpr Index kLongestTerm = 12;
constexpr Index kShortestTerm = 5;
// A tile comes home this many steps before it is the panel.
constexpr Index kStepsAtHome = 4;
constexpr double kBacklogToShed = 3;
constexpr Index kTeammatesAsked = 4;  // in one step

Index end_of_term(const Tile& tile) {
  return std::min(tile.id.column - kStepsAtHome, tile.step + kLongestTerm);
}

Buffer header_of(const Tile& tile) {
  const Buffer header = Buffer::allocate(sizeof(StealHeader));
  header.as<StealHeader>()[0] = {tile.step, tile.retired};
  return header;
}

}  // namespace

void Victim::take(const PieceId& id, const Buffer& bytes) {
  if (id.kind == Kind::offer) return take_offer(id, !bytes.empty());
  const auto steal = steals_.find({id.source, id.column});
  if (steal == steals_.end()) return;
  if (id.kind == Kind::returned_tile) {
    steal->second.returned = bytes;
  } else {
    steal->second.shares[id.step] = bytes;
    state_.exchange.supply({Kind::share, id.step, id.source, id.column}, bytes);
  }
}

void Victim::advance() {
  seek_thief();
  for (const auto& [id, steal] : steals_) {
    Tile& tile = state_.shard.tiles.at(id);
    const PieceId taken{Kind::stolen_tile, steal.end_step, id.group, id.column};
    if (tile.busy) continue;
    if (steal.returned && state_.shard.log.steps() >= steal.end_step) {
      take_back(tile, steal);
    } else if (state_.exchange.wanted(taken)) {
      send_rows(state_, tile, taken, tile.history(), header_of(tile), [] {});
    }
  }
}

const Buffer* Victim::share(TileId tile, Index step) const {
  const auto steal = steals_.find(tile);
  return steal != steals_.end() && steal->second.shares.contains(step) ? &steal->second.shares.at(step)
                                                                       : nullptr;
}

// The last one, so that the others stay neighbours.
Tile* Victim::tile_to_shed(std::optional<Index> group) const {
  Tile* best = nullptr;
  for (Tile* tile : state_.active) {
    if (tile->busy || tile->id.group != group.value_or(tile->id.group) || state_.is_stolen_here(*tile))
      continue;
    const Index end = end_of_term(*tile);
    if (end < tile->step + kShortestTerm || end <= tile->history()) continue;
    if (state_.live_rows(*tile).count() > 0 && (!best || tile->id.column > best->id.column)) best = tile;
  }
  return best;
}

// Asks one teammate after another, until one says yes. At most one tile is stolen in each step.
void Victim::seek_thief() {
  const Index step = state_.shard.log.steps();
  if (std::exchange(inquiry_.step, step) != step) {
    inquiry_.asked = 0;
    if (const auto unanswered = std::exchange(inquiry_.open, std::nullopt))
      state_.exchange.cancel(*unanswered);
  }
  if (!allows_steals_ || inquiry_.open || inquiry_.asked >= kTeammatesAsked ||
      !state_.has_backlog(kBacklogToShed))
    return;
  const Tile* tile = tile_to_shed();
  if (!tile) return;
  const Routes& routes = state_.routes;
  const std::vector<WorkerId> teammates = routes.teammates(tile->id.group, step);
  if (inquiry_.asked++ >= std::ssize(teammates)) return;
  inquiry_.teammate = teammates[++inquiry_.turn % std::ssize(teammates)];
  inquiry_.open = {Kind::offer, step, tile->id.group, inquiry_.turn * routes.workers() + routes.self()};
  state_.exchange.want_from(inquiry_.teammate, *inquiry_.open);
}

void Victim::take_offer(const PieceId& offer, bool yes) {
  if (offer != inquiry_.open) return;
  inquiry_.open.reset();
  Tile* tile = yes ? tile_to_shed(offer.source) : nullptr;
  if (!tile) return;
  inquiry_.asked = kTeammatesAsked;
  probe("lu.stolen_tile");
  const Index end = end_of_term(*tile);
  const auto [group, column] = tile->id;
  steals_[tile->id] = {.end_step = end};
  std::erase(state_.active, tile);
  state_.inputs.release(tile->id, end - tile->step);
  state_.exchange.want_from(inquiry_.teammate, {Kind::returned_tile, end, group, column});
  for (Index step = tile->history(); step < end; ++step)
    state_.exchange.want_from(inquiry_.teammate, {Kind::thief_share, step, group, column});
}

void Victim::take_back(Tile& tile, const Steal& steal) {
  const Index first = tile.history(), end = steal.end_step;
  const Rows changed = state_.rows(tile, first), won = state_.rows(tile, first, end);
  validate(steal.returned->size() == state_.size_of(changed), "a steal returns the rows that were taken");
  const auto largest = std::make_shared<double>();
  const auto paste = [=, this, piece = *steal.returned] {
    state_.arithmetic.paste(piece, changed);
    *largest = state_.arithmetic.max_abs(won);
  };
  copy_for_steal(state_, tile, paste, [=, this, &tile] {
    tile.growth.include({.max_u = *largest});
    tile.step = end, tile.retired = 0;
    steals_.erase(tile.id);
    state_.activate(tile, tile.id.column + 1);
    for (Index step = first; step < end; ++step) {
      state_.exchange.cancel({Kind::thief_share, step, tile.id.group, tile.id.column});
      state_.supply_share(tile, step);
    }
  });
}

}  // namespace farsolve::lu
