#include "lu/dense/scheduler.hpp"

#include <map>
#include <tuple>

namespace farsolve::lu {
namespace {

constexpr Index kPanelsAhead = 3;
// A whole run of panels must be ready before one of its holders pauses.
constexpr Index kPanelsAheadOfPauses = 8;

}  // namespace

// A tile that lags far must begin to catch up sooner.
bool Scheduler::near_panel(const Tile& tile) const {
  const Index ahead = state_.layout.expects_pauses() ? kPanelsAheadOfPauses : kPanelsAhead;
  return tile.id.column - tile.history() < ahead + tile.retired / 2;
}

TaskPriority Scheduler::update_rank(const Tile& tile) const {
  if (near_panel(tile)) return {TaskPriority::next_panels, tile.id.column};
  return {TaskPriority::trailing, tile.step, tile.id.column};
}

void Scheduler::start_short_operations() {
  std::map<std::tuple<bool, Index, Index, Index>, Run> alike;
  for (Tile* each : state_.active) {
    Tile& tile = *each;
    if (tile.busy) continue;
    while (tile.retired > 0 && state_.live_rows(tile).count() == 0) state_.complete_step(tile);
    if (tile.finished()) continue;

    const bool is_panel = tile.step == tile.id.column;
    if (can_retire(tile)) {
      alike[{near_panel(tile), tile.id.group, tile.step, tile.retired}].push_back(&tile);
    } else if (is_panel && tile.step == state_.shard.log.steps()) {
      if (proposed_.insert(tile.id).second) state_.ready_queue.add(propose(state_, tile));
    } else if (const auto a11 = is_panel ? state_.inputs.pivot_rows(tile.id, tile.step) : std::nullopt) {
      state_.ready_queue.add(trsm(state_, tile, *a11));
    }
  }
  for (const auto& [likeness, run] : alike) start_retirement(run);
  std::erase_if(state_.active, [](const Tile* tile) { return tile->finished(); });
}

void Scheduler::start_update_if_due() {
  const Run run = best_run();
  if (run.empty()) return;
  const TaskPriority priority = update_rank(*run[0]);
  const std::optional<TaskPriority> started = state_.ready_queue.first_priority();
  if (!started || priority < *started) state_.ready_queue.add(gemm(state_, run, priority));
}

bool Scheduler::can_retire(const Tile& tile) const {
  if (tile.history() == state_.shard.log.steps() || tile.history() == thief_.end_step(tile)) return false;
  if (tile.retired == Tile::kMostRetired || (far_retirements_ > 0 && !near_panel(tile))) return false;
  return state_.inputs.ready_steps(tile) == tile.retired;
}

void Scheduler::start_retirement(const Run& run) {
  if (near_panel(*run[0])) return state_.ready_queue.add(retire(state_, run, {TaskPriority::tournament}));
  Operation retirement = retire(state_, run, {TaskPriority::feed_others});
  ++far_retirements_;
  retirement.finish = [this] { --far_retirements_; };
  state_.ready_queue.add(std::move(retirement));
}

bool Scheduler::can_update(const Tile& tile) const {
  return !tile.busy && tile.retired > 0 && tile.step < tile.id.column && state_.live_rows(tile).count() > 0 &&
         state_.inputs.can_update(tile.id, tile.step);
}

Run Scheduler::best_run() const {
  const std::vector<Tile*>& tiles = state_.active;
  auto best = tiles.end();
  for (auto at = tiles.begin(); at != tiles.end(); ++at) {
    const bool better = best == tiles.end() || update_rank(**at) < update_rank(**best);
    if (better && can_update(**at)) best = at;
  }
  if (best == tiles.end()) return {};

  Run run{*best};
  if (update_rank(**best).tier != TaskPriority::trailing) return run;
  while (++best != tiles.end() && std::ssize(run) * state_.layout.panel_width() < kWidestRun) {
    const Tile &last = *run.back(), &next = **best;
    if (next.id.group != last.id.group) break;
    // Tiles that came in a later epoch lie elsewhere in memory, and form runs of their own.
    if (next.elements.data() != last.elements.data() + last.elements.size()) continue;
    if (next.step != last.step || next.retired != last.retired || !can_update(next)) break;
    run.push_back(*best);
  }
  return run;
}

}  // namespace farsolve::lu
