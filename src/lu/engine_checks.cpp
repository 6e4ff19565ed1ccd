// What the engine checks before it lets a name or a piece from another worker select anything.
#include "core/outside.hpp"
#include "lu/engine.hpp"

namespace farsolve::lu {

bool Engine::exists(const PieceId& id) const {
  const Index steps = layout_.steps();
  const bool of_group = is_below(id.source, layout_.groups());
  const bool right_of_panel = id.step <= id.column && id.column < steps;
  if (!is_below(id.step, id.kind == Kind::offer ? steps + 1 : steps)) return false;
  switch (id.kind) {
    case Kind::proposal:
      return of_group && id.column == 0;
    case Kind::site_proposal:
      return routes_.relay(id.source, id.step) && id.column == 0;
    case Kind::decision:
    case Kind::winners:
      return id.source == 0 && id.column == 0;
    case Kind::share:
      return of_group && right_of_panel;
    case Kind::pivot_rows:
      return id.source == 0 && right_of_panel && routes_.relay(routes_.site(routes_.self()), id.column);
    case Kind::multipliers:
      return of_group && is_below(id.column, layout_.stripes(id.source));
    case Kind::offer:
      return of_group;
    case Kind::lent_tile:
    case Kind::guest_share:
    case Kind::returned_tile:
      return orders_.contains(id.source) && right_of_panel;
  }
  return false;
}

// How many rows a share, a stripe or a loan has depends on winners that may not be known yet.
bool Engine::is_well_formed(const PieceId& id, const Buffer& bytes) const {
  const Index winners = layout_.width(id.step);
  const auto row_bytes = [this](Index column) { return layout_.width(column) * arithmetic_.scalar_bytes(); };
  const auto begins_with_ids = [&](Index count) {
    return all_below(bytes.as<const Index>().first(count), layout_.n());
  };
  switch (id.kind) {
    case Kind::proposal:
    case Kind::site_proposal:
    case Kind::decision: {
      const Bytes each = Bytes(sizeof(Index)) + row_bytes(id.step);
      const Index count = bytes.size() / each;
      return bytes.size() % each == 0 && (id.kind == Kind::decision ? count == winners : count <= winners) &&
             begins_with_ids(count);
    }
    case Kind::winners:
      return bytes.size() == winners * Bytes(sizeof(Index)) && begins_with_ids(winners);
    case Kind::pivot_rows:
      return bytes.size() == winners * row_bytes(id.column);
    case Kind::share:
    case Kind::guest_share:
    case Kind::returned_tile:
      return bytes.size() % row_bytes(id.column) == 0;
    case Kind::multipliers:
      return bytes.size() % row_bytes(id.step) == 0;
    case Kind::lent_tile:
      return is_lent_tile(id, bytes);
    case Kind::offer:
      return true;
  }
  return false;
}

}  // namespace farsolve::lu
