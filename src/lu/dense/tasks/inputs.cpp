#include "lu/dense/tasks/inputs.hpp"

#include <algorithm>

#include "lu/dense/tasks/arithmetic.hpp"

namespace farsolve::lu {

void Inputs::ask(TileId tile, Index first_step, Index end_step) {
  auto& asked = asked_[tile];
  for (Index step = first_step + std::ssize(asked); step < std::min(end_step, window_end_); ++step) {
    for (const PieceId& piece : asked.emplace_back(needed_by(tile, step))) {
      if (inputs_[piece].users++ == 0) exchange_.want(piece, routes_.self());
    }
  }
}

void Inputs::release(TileId tile, Index steps) {
  for (auto& asked = asked_[tile]; steps > 0 && !asked.empty(); --steps, asked.pop_front()) {
    for (const PieceId& piece : asked.front()) {
      if (--inputs_.at(piece).users == 0) inputs_.erase(piece);
    }
  }
}

void Inputs::take(const PieceId& id, const Buffer& bytes) {
  if (const auto input = inputs_.find(id); input != inputs_.end()) input->second.bytes = bytes;
}

const Buffer* Inputs::find(const PieceId& id) const {
  const auto entry = inputs_.find(id);
  return entry != inputs_.end() && entry->second.bytes ? &*entry->second.bytes : nullptr;
}

std::optional<Buffer> Inputs::pivot_rows(TileId tile, Index step) const {
  const PieceId id = pivots_for(tile, step);
  const Buffer* piece = find(id);
  if (!piece) return std::nullopt;
  return id.kind == Kind::decision ? rows_of_decision(*piece, layout_.width(step)) : *piece;
}

// A step that leaves no row live changes nothing more, and so needs nothing.
bool Inputs::can_update(TileId tile, Index step) const {
  const Index first_live = orders_.at(tile.group).first_live(step + 1);
  if (first_live == layout_.height(tile.group)) return true;
  if (!find(pivots_for(tile, step))) return false;
  const Index first_stripe = first_live / layout_.stripe_height();
  for (Index stripe = layout_.stripes(tile.group) - 1; stripe >= first_stripe; --stripe) {
    if (!find({Kind::multipliers, step, tile.group, stripe})) return false;
  }
  return true;
}

Index Inputs::ready_steps(const Tile& tile) const {
  const Index end = std::min(tile.history(), tile.id.column);
  Index step = tile.step;
  while (step < end && can_update(tile.id, step)) ++step;
  return step - tile.step;
}

// Stripes that are retired already are left out. Those that are retired by then come empty.
std::vector<PieceId> Inputs::needed_by(TileId tile, Index step) const {
  std::vector<PieceId> pieces{pivots_for(tile, step)};
  if (step == tile.column) return pieces;
  const Index retired = orders_.at(tile.group).first_live(std::min(step + 1, shard_.log.steps()));
  for (Index stripe = retired / layout_.stripe_height(); stripe < layout_.stripes(tile.group); ++stripe)
    pieces.push_back({Kind::multipliers, step, tile.group, stripe});
  return pieces;
}

// A11 comes with the decision, one hop sooner, unless that was made in an earlier epoch.
PieceId Inputs::pivots_for(TileId tile, Index step) const {
  if (step == tile.column && step >= routes_.adopted_steps()) return {Kind::decision, step};
  return {Kind::pivot_rows, step, 0, tile.column};
}

}  // namespace farsolve::lu
