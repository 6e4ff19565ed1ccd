#include "lu/dense/tasks/engine_state.hpp"

#include <algorithm>

#include "core/validation.hpp"

namespace farsolve::lu {
namespace {

constexpr Bytes kLeastCache = 32 * kMiB;

Bytes cache_for(Bytes window) { return std::max(window / 4, kLeastCache); }

}  // namespace

EngineState::EngineState(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic,
                         Bytes window)
    : shard(shard),
      layout(shard.layout),
      arithmetic(arithmetic),
      window(window),
      orders(row_orders_of(shard)),
      routes(layout, std::move(placement), self, shard.log.steps()),
      exchange(routes, cache_for(window)),
      inputs(shard, orders, routes, exchange) {
  for (auto& [id, tile] : shard.tiles) {
    require(tile.history() <= shard.log.steps(), "no tile is ahead of the log");
    if (!tile.finished()) active.push_back(&tile);
  }
}

void EngineState::set_window(Bytes bytes) {
  window = bytes;
  exchange.set_cache_limit(cache_for(bytes));
}

Rows EngineState::rows(const Tile& tile, Index first_step, std::optional<Index> end_step) const {
  const RowOrder& order = orders.at(tile.id.group);
  return {tile.elements.data(), order.height(), layout.width(tile.id.column), order.first_live(first_step),
          end_step ? order.first_live(*end_step) : order.height()};
}

Rows EngineState::stripe_of(Rows rows, Index stripe) const {
  const Index end = rows.end;
  rows.end = std::clamp((stripe + 1) * layout.stripe_height(), rows.first, end);
  rows.first = std::clamp(stripe * layout.stripe_height(), rows.first, end);
  return rows;
}

Multipliers EngineState::multipliers(const Tile& tile, Index step, Index history) const {
  const Index group = tile.id.group;
  Rows live = rows(tile, step + 1);
  live.width = layout.width(step);
  std::vector<Buffer> stripes;
  for (Index stripe = first_stripe(live); stripe < layout.stripes(group); ++stripe) {
    stripes.push_back(*inputs.find({Kind::multipliers, step, group, stripe}));
    validate(stripes.back().size() == size_of(stripe_of(live, stripe)), "multipliers are of the live rows");
  }
  return {std::move(stripes), layout, orders.at(group), step, history};
}

void EngineState::activate(Tile& tile, Index end_step) {
  active.insert(std::ranges::lower_bound(active, tile.id, {}, &Tile::id), &tile);
  inputs.ask(tile.id, tile.step, end_step);
}

void EngineState::complete_step(Tile& tile) {
  inputs.release(tile.id, 1);
  ++tile.step;
  --tile.retired;
  tile.busy = false;
}

// Counts down from the most that there could be, and so seldom has to look at every tile's inputs.
bool EngineState::has_backlog(double steps) const {
  const double least = steps * std::ssize(active);
  Index most = 0;
  for (const Tile* tile : active) most += tile->retired;
  for (auto tile = active.begin(); tile != active.end() && most >= least; ++tile)
    most -= (*tile)->retired - inputs.ready_steps(**tile);
  return most > 0 && most >= least;
}

void EngineState::supply_share(const Tile& tile, Index step) {
  const PieceId id{is_stolen_here(tile) ? Kind::thief_share : Kind::share, step, tile.id.group,
                   tile.id.column};
  if (exchange.wanted(id)) exchange.supply(id, arithmetic.cut(rows(tile, step, step + 1)));
}

void EngineState::supply_multipliers(const Tile& tile, Index stripe) {
  const PieceId id{Kind::multipliers, tile.id.column, tile.id.group, stripe};
  if (exchange.wanted(id)) exchange.supply(id, arithmetic.cut(stripe_of(rows(tile, id.step + 1), stripe)));
}

}  // namespace farsolve::lu
