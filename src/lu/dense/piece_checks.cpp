#include "lu/dense/piece_checks.hpp"

#include "core/validation.hpp"
#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {
namespace {

bool is_stolen_tile(const PieceId& id, const Buffer& bytes) {
  if (bytes.size() < Bytes(sizeof(StealHeader))) return false;
  const StealHeader header = StealHeader::of(bytes);
  return is_below(header.step, id.step) && is_below(header.retired, Tile::kMostRetired + 1) &&
         header.history() <= id.step;
}

}  // namespace

bool is_name_of_piece(const EngineState& state, const PieceId& id) {
  const Index steps = state.layout.steps();
  const bool of_group = is_below(id.source, state.layout.groups());
  const bool right_of_panel = id.step <= id.column && id.column < steps;
  const bool is_own = id.of_steal() && state.shard.tiles.contains({id.source, id.column});
  if (!is_below(id.step, id.kind == Kind::offer ? steps + 1 : steps)) return false;
  switch (id.kind) {
    case Kind::proposal:
      return of_group && id.column == 0;
    case Kind::site_proposal:
      return state.routes.relay(id.source, id.step) && id.column == 0;
    case Kind::decision:
    case Kind::winners:
      return id.source == 0 && id.column == 0;
    case Kind::share:
      return of_group && right_of_panel;
    case Kind::pivot_rows:
      return id.source == 0 && right_of_panel &&
             state.routes.relay(state.routes.site(state.routes.self()), id.column);
    case Kind::multipliers:
      return of_group && is_below(id.column, state.layout.stripes(id.source));
    case Kind::offer:
      return of_group;
    case Kind::stolen_tile:
      return right_of_panel && is_own;
    case Kind::thief_share:
    case Kind::returned_tile:
      return state.orders.contains(id.source) && right_of_panel && !is_own;
  }
  return false;
}

bool is_well_formed(const EngineState& state, const PieceId& id, const Buffer& bytes) {
  const Index winners = state.layout.width(id.step);
  const auto row_bytes = [&](Index column) {
    return state.layout.width(column) * state.arithmetic.scalar_bytes();
  };
  const auto begins_with_ids = [&](Index count) {
    return all_below(bytes.as<const Index>().first(count), state.layout.n());
  };
  switch (id.kind) {
    case Kind::proposal:
    case Kind::site_proposal:
    case Kind::decision: {
      const Bytes each = state.arithmetic.proposed_row_bytes(winners);
      const Index count = bytes.size() / each;
      return bytes.size() % each == 0 && (id.kind == Kind::decision ? count == winners : count <= winners) &&
             begins_with_ids(count);
    }
    case Kind::winners:
      return bytes.size() == winners * Bytes(sizeof(Index)) && begins_with_ids(winners);
    case Kind::pivot_rows:
      return bytes.size() == winners * row_bytes(id.column);
    case Kind::share:
    case Kind::thief_share:
    case Kind::returned_tile:
      return bytes.size() % row_bytes(id.column) == 0;
    case Kind::multipliers:
      return bytes.size() % row_bytes(id.step) == 0;
    case Kind::stolen_tile:
      return is_stolen_tile(id, bytes);
    case Kind::offer:
      return true;
  }
  return false;
}

}  // namespace farsolve::lu
