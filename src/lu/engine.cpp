// The engine's dealings with pieces: what it asks for, and what it makes for others.
#include "lu/engine.hpp"

#include <algorithm>

#include "core/error.hpp"
#include "core/outside.hpp"

namespace farsolve::lu {
namespace {

// A want travels two wide-area hops to reach the proposers, and must be there before they are ready.
constexpr Index kTournamentsAskedAhead = 3;
constexpr Bytes kLeastCache = 32 * kMiB;
constexpr Index kLeastWindow = 3;
constexpr Index kMostWindow = 12;
// With very narrow tiles, keeping track of the pieces costs more than the pieces do.
constexpr Index kMostTileSteps = 2048;

Bytes cache_for(Bytes window) { return std::max(window / 4, kLeastCache); }

}  // namespace

Engine::Engine(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Bytes window)
    : shard_(shard),
      layout_(shard.layout),
      arithmetic_(arithmetic),
      window_(window),
      adopted_steps_(shard.log.steps()),
      routes_(layout_, std::move(placement), self, adopted_steps_),
      exchange_(routes_, cache_for(window)),
      winners_asked_(adopted_steps_) {
  for (auto& [id, tile] : shard.tiles) {
    if (!tile.finished()) active_.push_back(&tile);
    require(tile.history() <= adopted_steps_, "no tile is ahead of the log");
    orders_.try_emplace(id.group, layout_, id.group).first->second.follow(layout_, shard.log);
  }
  exchange_.forget_tournaments_before(adopted_steps_ - 1);
}

void Engine::set_window(Bytes window) {
  window_ = window;
  exchange_.set_cache_limit(cache_for(window));
}

void Engine::on_want(const PieceId& id, WorkerId by) {
  demand(exists(id) && is_below(by, routes_.workers()), "a crewmate wants a piece of this matrix");
  exchange_.want(id, by, id.of_tournament() ? nullptr : input(id));
}

void Engine::on_piece(const PieceId& id, const Buffer& bytes) {
  if (!exchange_.wanted(id)) return;
  demand(is_well_formed(id, bytes), "a piece has the shape that its name says");
  exchange_.supply(id, bytes);
}

Outbox Engine::advance() {
  do {
    while (exchange_.has_events()) {
      const auto [id, bytes, by] = exchange_.next_event();
      if (id.of_loan()) {
        bytes ? take_for_loan(id, *bytes) : make_for_loan(id, by);
      } else {
        bytes ? take(id, *bytes) : make(id);
      }
    }
    seek_relief();
    tend_loans();
    tend_guests();
    start_short_operations();
    ask_ahead();
  } while (exchange_.has_events());
  return exchange_.take_outbox();
}

bool Engine::urgent(const PieceId& id) const {
  if (id.kind == Kind::multipliers || id.kind == Kind::lent_tile || id.kind == Kind::returned_tile)
    return false;
  return id.of_tournament() || id.of_loan() || id.kind == Kind::winners || id.column - id.step <= 2;
}

bool Engine::finished() const {
  return shard_.log.steps() == layout_.steps() &&
         std::ranges::all_of(shard_.tiles, [](const auto& entry) { return entry.second.finished(); });
}

// A piece that cannot be made yet is supplied by the operation that makes it possible.
void Engine::make(const PieceId& id) {
  if (!exchange_.wanted(id)) return;
  if (const auto ingredients = routes_.ingredients(id); !ingredients.empty()) {
    assemblies_[id].expected = std::ssize(ingredients);
    for (const PieceId& ingredient : ingredients) exchange_.want(ingredient, routes_.self());
  } else if (id.kind == Kind::winners && id.step < shard_.log.steps()) {
    const auto winners = shard_.log.winners(id.step);
    exchange_.supply(id,
                     Buffer::copy_of({reinterpret_cast<const char*>(winners.data()), winners.size_bytes()}));
  } else if (id.kind == Kind::winners) {
    exchange_.want({Kind::decision, id.step}, routes_.self());
  } else if (id.kind == Kind::share) {
    const Tile& tile = shard_.tiles.at({id.source, id.column});
    const auto loan = loans_.find(tile.id);
    if (tile.history() > id.step) {
      supply_share(tile, id.step);
    } else if (loan != loans_.end() && loan->second.shares.contains(id.step)) {
      exchange_.supply(id, loan->second.shares.at(id.step));
    }
  } else if (id.kind == Kind::multipliers) {
    const Tile& tile = shard_.tiles.at({id.source, id.step});
    if (tile.finished()) supply_multipliers(tile, id.column);
  }
}

void Engine::take(const PieceId& id, const Buffer& bytes) {
  if (const auto input = inputs_.find(id); input != inputs_.end()) input->second.bytes = bytes;
  if (id.kind == Kind::winners) {
    learn_winners(id.step, bytes);
  } else if (id.kind == Kind::decision) {
    exchange_.supply({Kind::winners, id.step},
                     Buffer::copy_of(ids_of_decision(bytes, layout_.width(id.step)).view()));
  } else if (id.kind == Kind::proposal || id.kind == Kind::site_proposal || id.kind == Kind::share) {
    const auto entry = assemblies_.find(routes_.product(id));
    require(entry != assemblies_.end(), "an ingredient arrives only for an assembly");
    entry->second.ingredients[id] = bytes;
    if (std::ssize(entry->second.ingredients) < entry->second.expected) return;
    const auto complete = assemblies_.extract(entry);
    assemble(complete.key(), complete.mapped());
  }
}

void Engine::assemble(const PieceId& id, const Assembly& assembly) {
  std::vector<Buffer> pieces;
  for (const auto& [ingredient, bytes] : assembly.ingredients) pieces.push_back(bytes);
  if (id.kind == Kind::pivot_rows) {
    const Buffer stacked = arithmetic_.stack(pieces, layout_.width(id.column));
    require(is_well_formed(id, stacked), "the shares add up to the step's winners");
    return exchange_.supply(id, stacked);
  }
  if (id.kind == Kind::site_proposal && pieces.size() == 1) return exchange_.supply(id, pieces[0]);

  const auto merged = std::make_shared<Buffer>();
  const auto merge = [this, id, pieces, merged](Index) {
    const Index width = layout_.width(id.step);
    *merged = id.kind == Kind::decision ? arithmetic_.decide(pieces, width, layout_)
                                        : arithmetic_.merge(pieces, width);
  };
  agenda_.add({.name = "merge",
               .step = id.step,
               .rank = {Rank::tournament, id.step},
               .run = merge,
               .finish = [this, id, merged] { exchange_.supply(id, *merged); }});
}

void Engine::learn_winners(Index step, const Buffer& winners) {
  PanelLog& log = shard_.log;
  if (step >= log.steps()) early_winners_[step] = winners;
  while (const auto next = early_winners_.extract(log.steps())) log.extend(next.mapped().as<const Index>());
  for (auto& [group, order] : orders_) order.follow(layout_, log);
  // Step k + 1 cannot be decided before every group with live rows has used the decision of step k.
  exchange_.forget_tournaments_before(log.steps() - 1);
}

void Engine::supply_share(const Tile& tile, Index step) {
  const PieceId id{guests_.contains(tile.id) ? Kind::guest_share : Kind::share, step, tile.id.group,
                   tile.id.column};
  if (exchange_.wanted(id)) exchange_.supply(id, arithmetic_.cut(rows(tile, step, step + 1)));
}

void Engine::supply_multipliers(const Tile& tile, Index stripe) {
  const PieceId id{Kind::multipliers, tile.id.column, tile.id.group, stripe};
  if (exchange_.wanted(id)) exchange_.supply(id, arithmetic_.cut(stripe_of(rows(tile, id.step + 1), stripe)));
}

// Stripes that are retired already are left out. Those that are retired by then come empty.
std::vector<PieceId> Engine::inputs_of(TileId tile, Index step) const {
  std::vector<PieceId> inputs{pivots_for(tile, step)};
  if (step == tile.column) return inputs;
  const Index retired = orders_.at(tile.group).first_live(std::min(step + 1, shard_.log.steps()));
  for (Index stripe = retired / layout_.stripe_height(); stripe < layout_.stripes(tile.group); ++stripe) {
    inputs.push_back({Kind::multipliers, step, tile.group, stripe});
  }
  return inputs;
}

// A11 comes with the decision, one hop sooner, unless that was made in an earlier epoch.
PieceId Engine::pivots_for(TileId tile, Index step) const {
  if (step == tile.column && step >= adopted_steps_) return {Kind::decision, step};
  return {Kind::pivot_rows, step, 0, tile.column};
}

const Buffer* Engine::input(const PieceId& id) const {
  const auto entry = inputs_.find(id);
  return entry != inputs_.end() && entry->second.bytes ? &*entry->second.bytes : nullptr;
}

// A step that leaves no row live changes nothing more, and so needs nothing.
bool Engine::has_inputs(const Tile& tile, Index step) const {
  const Rows live = rows(tile, step + 1);
  if (live.count() == 0) return true;
  if (!input(pivots_for(tile.id, step))) return false;
  for (Index stripe = layout_.stripes(tile.id.group) - 1; stripe >= first_stripe(live); --stripe) {
    if (!input({Kind::multipliers, step, tile.id.group, stripe})) return false;
  }
  return true;
}

Multipliers Engine::multipliers_for(const Tile& tile, Index step, Index history) const {
  const Index group = tile.id.group;
  std::vector<Buffer> stripes;
  for (Index stripe = first_stripe(rows(tile, step + 1)); stripe < layout_.stripes(group); ++stripe)
    stripes.push_back(*input({Kind::multipliers, step, group, stripe}));
  return {std::move(stripes), layout_, orders_.at(group), step, history};
}

Index Engine::steps_in_window(Index oldest) const {
  Index elements = 1;
  for (const auto& [group, order] : orders_) {
    const Index live = order.height() - order.first_live(std::min(oldest, shard_.log.steps()));
    elements += live * layout_.panel_width();
  }
  std::set<Index> columns;
  for (const Tile* tile : active_) columns.insert(tile->id.column);
  elements += std::ssize(columns) * layout_.panel_width() * layout_.panel_width();
  const Index affordable = std::min((window_ - guest_bytes()) / (elements * arithmetic_.scalar_bytes()),
                                    kMostTileSteps / (std::ssize(active_) + 1));
  return std::clamp(affordable, kLeastWindow, kMostWindow);
}

// The cluster's oldest step is inside every window that contains it, so windows cannot deadlock.
void Engine::ask_ahead() {
  for (; winners_asked_ < std::min(layout_.steps(), shard_.log.steps() + kTournamentsAskedAhead);
       ++winners_asked_) {
    exchange_.want({Kind::winners, winners_asked_}, routes_.self());
  }
  Index oldest = layout_.steps();
  for (const Tile* tile : active_) oldest = std::min(oldest, tile->step);
  for (const auto& [id, loan] : loans_) oldest = std::min(oldest, loan.end);
  if (oldest == std::exchange(oldest_step_, oldest)) return;

  window_end_ = oldest + steps_in_window(oldest);
  for (const Tile* tile : active_) ask_inputs(tile->id, tile->step, end_step(*tile));
  for (const auto& [id, loan] : loans_) ask_inputs(id, loan.end, id.column + 1);
}

void Engine::ask_inputs(TileId tile, Index first_step, Index end_step) {
  auto& asked = asked_[tile];
  for (Index step = first_step + std::ssize(asked); step < std::min(end_step, window_end_); ++step) {
    for (const PieceId& piece : asked.emplace_back(inputs_of(tile, step))) {
      if (inputs_[piece].users++ == 0) exchange_.want(piece, routes_.self());
    }
  }
}

void Engine::release_inputs(TileId tile, Index steps) {
  for (auto& asked = asked_[tile]; steps > 0 && !asked.empty(); --steps, asked.pop_front()) {
    for (const PieceId& piece : asked.front()) {
      if (--inputs_.at(piece).users == 0) inputs_.erase(piece);
    }
  }
}

void Engine::complete_step(Tile& tile) {
  release_inputs(tile.id, 1);
  ++tile.step;
  --tile.retired;
  tile.busy = false;
}

}  // namespace farsolve::lu
