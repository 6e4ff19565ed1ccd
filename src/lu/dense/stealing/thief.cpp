#include "lu/dense/stealing/thief.hpp"

#include <utility>

#include "core/validation.hpp"

namespace farsolve::lu {
namespace {

constexpr double kBacklogToRefuse = 0.5;
// Stolen tiles may take one of so many parts of the window.
constexpr Index kStolenPart = 2;

}  // namespace

void Thief::make(const PieceId& id, WorkerId victim) {
  if (id.kind == Kind::offer) return make_offer(id);
  const TileId tile{id.source, id.column};
  const auto stolen_one = stolen_.find(tile);
  if (id.kind == Kind::returned_tile && id.step >= requests_[tile].end_step) {
    requests_[tile] = {id.step};
    if (stolen_one == stolen_.end() || stolen_one->second.end_step < id.step)
      state_.exchange.want_from(victim, {Kind::stolen_tile, id.step, id.source, id.column});
  } else if (id.kind == Kind::thief_share && stolen_one != stolen_.end()) {
    if (stolen_one->second.first_step <= id.step && id.step < stolen_one->second.tile.history())
      state_.supply_share(stolen_one->second.tile, id.step);
  }
}

void Thief::take_stolen_tile(const PieceId& id, const Buffer& bytes) {
  Request& request = requests_.at({id.source, id.column});
  if (request.end_step == id.step) request.taken = bytes;
}

void Thief::advance() {
  for (auto& [id, request] : requests_) {
    const auto stolen_one = stolen_.find(id);
    if (stolen_one != stolen_.end() && stolen_one->second.tile.busy) continue;
    if (stolen_one == stolen_.end()) {
      if (request.taken && state_.shard.log.steps() >= StealHeader::of(*request.taken).history())
        host(id, *std::exchange(request.taken, std::nullopt), request.end_step);
    } else if (stolen_one->second.end_step < request.end_step) {
      drop(id);  // a want that was repeated too late brought it back
    } else if (Tile& tile = stolen_one->second.tile; tile.step == request.end_step) {
      send_rows(state_, tile, {Kind::returned_tile, tile.step, id.group, id.column},
                stolen_one->second.first_step, {}, [this, id = id] { drop(id); });
    }
  }
}

Index Thief::end_step(const Tile& tile) const {
  const auto stolen_one = stolen_.find(tile.id);
  return stolen_one == stolen_.end() ? tile.id.column + 1 : stolen_one->second.end_step;
}

Bytes Thief::stolen_bytes() const {
  Bytes bytes = 0;
  for (const auto& [id, stolen_one] : stolen_) bytes += stolen_one.tile.elements.size();
  return bytes;
}

void Thief::make_offer(const PieceId& offer) {
  const Index step = state_.shard.log.steps();
  const Bytes tile_bytes = state_.layout.elements({offer.source, 0}) * state_.arithmetic.scalar_bytes();
  const bool yes = offered_in_step_ < step && state_.orders.contains(offer.source) &&
                   kStolenPart * (stolen_bytes() + tile_bytes) <= state_.window &&
                   !state_.has_backlog(kBacklogToRefuse);
  if (yes) offered_in_step_ = step;
  state_.exchange.supply(offer, Buffer::copy_of(yes ? "yes" : ""));
}

void Thief::host(TileId id, const Buffer& taken, Index end_step) {
  const StealHeader header = StealHeader::of(taken);
  const Tile arrival{id, state_.arithmetic.allocate(state_.layout.elements(id)), header.step, header.retired};
  const Rows live = state_.live_rows(arrival);
  const Buffer rows = taken.slice(sizeof header, taken.size() - sizeof header);
  validate(rows.size() == state_.size_of(live), "a steal moves all of the live rows");
  Tile& tile = (stolen_[id] = {arrival, header.history(), end_step}).tile;
  state_.activate(tile, end_step);
  const auto paste = [=, this] { state_.arithmetic.paste(rows, live); };
  copy_for_steal(state_, tile, paste, [] {});
}

void Thief::drop(TileId id) {
  std::erase(state_.active, &stolen_.at(id).tile);
  state_.inputs.release(id, state_.layout.steps());
  stolen_.erase(id);
}

}  // namespace farsolve::lu
