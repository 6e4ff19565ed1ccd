#include "lu/dense/engine.hpp"

#include <algorithm>
#include <set>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "lu/dense/piece_checks.hpp"

namespace farsolve::lu {
namespace {

// A want travels two wide-area hops to reach the proposers, and must be there before they are ready.
constexpr Index kTournamentsAskedAhead = 3;
// In steps. Only a lack of memory makes a window narrower than the least.
constexpr Index kLeastWindow = 3;
constexpr Index kMostWindow = 12;
// With very narrow tiles, keeping track of the pieces costs more than the pieces do.
constexpr Index kMostTileSteps = 2048;

}  // namespace

Engine::Engine(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Bytes window)
    : state_(shard, std::move(placement), self, arithmetic, window), winners_asked_(shard.log.steps()) {
  state_.exchange.forget_tournaments_before(shard.log.steps() - 1);
}

void Engine::on_want(const PieceId& id, WorkerId by) {
  validate(
      is_name_of_piece(state_, id) && is_below(by, state_.routes.workers()) && by != state_.routes.self(),
      "a peer wants a piece of this matrix");
  state_.exchange.want(id, by, id.of_tournament() ? nullptr : state_.inputs.find(id));
}

void Engine::on_piece(const PieceId& id, const Buffer& bytes) {
  if (!state_.exchange.wanted(id)) return;
  validate(is_well_formed(state_, id, bytes), "a piece has the shape that its name says");
  state_.exchange.supply(id, bytes);
}

Outbox Engine::advance() {
  halt_if_it_fails([this] { react(); });
  Outbox outbox = state_.exchange.take_outbox();
  return status_ ? std::move(outbox) : Outbox{};
}

std::optional<Task> Engine::next_task() {
  halt_if_it_fails([this] { scheduler_.start_update_if_due(); });
  return state_.ready_queue.take();
}

void Engine::halt_if_it_fails(const std::function<void()>& action) {
  if (!status_) return;
  status_ = capture(action);
  if (!status_) probe("lu.halted_on_contradiction");
}

void Engine::react() {
  do {
    while (state_.exchange.has_events()) {
      const auto [id, bytes, by] = state_.exchange.next_event();
      bytes ? take(id, *bytes) : make(id, by);
    }
    victim_.advance();
    thief_.advance();
    scheduler_.start_short_operations();
    ask_ahead();
  } while (state_.exchange.has_events());
}

bool Engine::urgent(const PieceId& id) const {
  if (id.kind == Kind::multipliers || id.kind == Kind::stolen_tile || id.kind == Kind::returned_tile)
    return false;
  return id.of_tournament() || id.of_steal() || id.kind == Kind::winners || id.column - id.step <= 2;
}

bool Engine::finished() const {
  return state_.shard.log.steps() == state_.layout.steps() &&
         std::ranges::all_of(state_.shard.tiles, [](const auto& entry) { return entry.second.finished(); });
}

// A piece that cannot be made yet is supplied by the operation that makes it possible.
void Engine::make(const PieceId& id, WorkerId by) {
  if (id.of_steal()) return thief_.make(id, by);
  if (!state_.exchange.wanted(id)) return;
  if (const auto ingredients = state_.routes.ingredients(id); !ingredients.empty()) {
    assemblies_[id].expected = std::ssize(ingredients);
    for (const PieceId& ingredient : ingredients) state_.exchange.want(ingredient, state_.routes.self());
  } else if (id.kind == Kind::winners && id.step < state_.shard.log.steps()) {
    const auto winners = state_.shard.log.winners(id.step);
    state_.exchange.supply(
        id, Buffer::copy_of({reinterpret_cast<const char*>(winners.data()), winners.size_bytes()}));
  } else if (id.kind == Kind::winners) {
    state_.exchange.want({Kind::decision, id.step}, state_.routes.self());
  } else if (id.kind == Kind::share) {
    make_share(id);
  } else if (id.kind == Kind::multipliers) {
    const Tile& tile = state_.shard.tiles.at({id.source, id.step});
    if (tile.finished()) state_.supply_multipliers(tile, id.column);
  }
}

void Engine::make_share(const PieceId& id) {
  const Tile& tile = state_.shard.tiles.at({id.source, id.column});
  if (tile.history() > id.step) {
    state_.supply_share(tile, id.step);
  } else if (const Buffer* share = victim_.share(tile.id, id.step)) {
    state_.exchange.supply(id, *share);
  }
}

void Engine::take(const PieceId& id, const Buffer& bytes) {
  if (id.kind == Kind::stolen_tile) return thief_.take_stolen_tile(id, bytes);
  if (id.of_steal()) return victim_.take(id, bytes);
  state_.inputs.take(id, bytes);
  if (id.kind == Kind::winners) {
    learn_winners(id.step, bytes);
  } else if (id.kind == Kind::decision) {
    state_.exchange.supply({Kind::winners, id.step},
                           Buffer::copy_of(ids_of_decision(bytes, state_.layout.width(id.step)).view()));
  } else if (id.kind == Kind::proposal || id.kind == Kind::site_proposal || id.kind == Kind::share) {
    take_ingredient(id, bytes);
  }
}

void Engine::take_ingredient(const PieceId& id, const Buffer& bytes) {
  const PieceId product = state_.routes.product(id);
  validate(assemblies_.contains(product), "an ingredient arrives only for an assembly");
  Assembly& assembly = assemblies_.at(product);
  assembly.ingredients[id] = bytes;
  if (std::ssize(assembly.ingredients) < assembly.expected) return;
  std::vector<Buffer> ingredients;
  for (const auto& [name, ingredient] : assembly.ingredients) ingredients.push_back(ingredient);
  assemblies_.erase(product);
  id.kind == Kind::share ? stack_shares(product, ingredients) : merge_proposals(product, ingredients);
}

void Engine::stack_shares(const PieceId& id, const std::vector<Buffer>& shares) {
  const Buffer stacked = state_.arithmetic.stack(shares, state_.layout.width(id.column));
  validate(is_well_formed(state_, id, stacked), "the shares add up to the step's winners");
  state_.exchange.supply(id, stacked);
}

void Engine::merge_proposals(const PieceId& id, const std::vector<Buffer>& proposals) {
  const bool decides = id.kind == Kind::decision;
  if (!decides && proposals.size() == 1) return state_.exchange.supply(id, proposals[0]);
  const Index width = state_.layout.width(id.step);
  Index rows = 0;
  for (const Buffer& proposal : proposals)
    rows += proposal.size() / state_.arithmetic.proposed_row_bytes(width);
  validate(!decides || rows >= width, "the sites propose a row for each column");

  const auto merged = std::make_shared<Buffer>();
  const auto merge = [=, this](Index) {
    *merged = decides ? state_.arithmetic.decide(proposals, width, state_.layout)
                      : state_.arithmetic.merge(proposals, width);
  };
  state_.ready_queue.add({.name = "merge",
                          .step = id.step,
                          .priority = {TaskPriority::tournament, id.step},
                          .run = merge,
                          .finish = [this, id, merged] { state_.exchange.supply(id, *merged); }});
}

void Engine::learn_winners(Index step, const Buffer& winners) {
  PanelLog& log = state_.shard.log;
  if (step >= log.steps()) early_winners_[step] = winners;
  while (const auto next = early_winners_.extract(log.steps())) log.extend(next.mapped().as<const Index>());
  for (auto& [group, order] : state_.orders) order.follow(state_.layout, log);
  // Step k + 1 cannot be decided before every group with live rows has used the decision of step k.
  state_.exchange.forget_tournaments_before(log.steps() - 1);
}

// A step's inputs are multipliers for each row group, and pivot rows for each column block.
Index Engine::steps_in_window(Index oldest) const {
  const Index d = state_.layout.panel_width();
  Index elements = 1;
  for (const auto& [group, order] : state_.orders)
    elements += (order.height() - order.first_live(std::min(oldest, state_.shard.log.steps()))) * d;
  std::set<Index> columns;
  for (const Tile* tile : state_.active) columns.insert(tile->id.column);
  elements += std::ssize(columns) * d * d;
  const Bytes room = state_.window - thief_.stolen_bytes();
  const Index wanted =
      std::clamp(kMostTileSteps / (std::ssize(state_.active) + 1), kLeastWindow, kMostWindow);
  return std::clamp<Index>(room / (elements * state_.arithmetic.scalar_bytes()), 1, wanted);
}

// The cluster's oldest step is inside every window that contains it, so windows cannot deadlock.
void Engine::ask_ahead() {
  const Index steps = state_.layout.steps();
  while (winners_asked_ < std::min(steps, state_.shard.log.steps() + kTournamentsAskedAhead))
    state_.exchange.want({Kind::winners, winners_asked_++}, state_.routes.self());

  Index oldest = steps;
  for (const Tile* tile : state_.active) oldest = std::min(oldest, tile->step);
  for (const auto& [id, steal] : victim_.steals()) oldest = std::min(oldest, steal.end_step);
  if (oldest == std::exchange(oldest_step_, oldest)) return;

  state_.inputs.move_window(oldest + steps_in_window(oldest));
  for (const Tile* tile : state_.active) state_.inputs.ask(tile->id, tile->step, thief_.end_step(*tile));
  for (const auto& [id, steal] : victim_.steals()) state_.inputs.ask(id, steal.end_step, id.column + 1);
}

}  // namespace farsolve::lu
