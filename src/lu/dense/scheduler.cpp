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
  const Index ahead = bench_.layout.expects_pauses() ? kPanelsAheadOfPauses : kPanelsAhead;
  return tile.id.column - tile.history() < ahead + tile.retired / 2;
}

Rank Scheduler::update_rank(const Tile& tile) const {
  if (near_panel(tile)) return {Rank::next_panels, tile.id.column};
  return {Rank::trailing, tile.step, tile.id.column};
}

void Scheduler::start_short_operations() {
  std::map<std::tuple<bool, Index, Index, Index>, Run> alike;
  for (Tile* each : bench_.active) {
    Tile& tile = *each;
    if (tile.busy) continue;
    while (tile.retired > 0 && bench_.live_rows(tile).count() == 0) bench_.complete_step(tile);
    if (tile.finished()) continue;

    const bool is_panel = tile.step == tile.id.column;
    if (can_retire(tile)) {
      alike[{near_panel(tile), tile.id.group, tile.step, tile.retired}].push_back(&tile);
    } else if (is_panel && tile.step == bench_.shard.log.steps()) {
      if (proposed_.insert(tile.id).second) bench_.agenda.add(propose(bench_, tile));
    } else if (const auto a11 = is_panel ? bench_.inputs.pivot_rows(tile.id, tile.step) : std::nullopt) {
      bench_.agenda.add(divide(bench_, tile, *a11));
    }
  }
  for (const auto& [likeness, run] : alike) start_retirement(run);
  std::erase_if(bench_.active, [](const Tile* tile) { return tile->finished(); });
}

void Scheduler::start_update_if_due() {
  const Run run = best_run();
  if (run.empty()) return;
  const Rank rank = update_rank(*run[0]);
  const std::optional<Rank> started = bench_.agenda.first_rank();
  if (!started || rank < *started) bench_.agenda.add(update(bench_, run, rank));
}

bool Scheduler::can_retire(const Tile& tile) const {
  if (tile.history() == bench_.shard.log.steps() || tile.history() == borrower_.end_step(tile)) return false;
  if (tile.retired == Tile::kMostRetired || (far_retirements_ > 0 && !near_panel(tile))) return false;
  return bench_.inputs.ready_steps(tile) == tile.retired;
}

void Scheduler::start_retirement(const Run& run) {
  if (near_panel(*run[0])) return bench_.agenda.add(retire(bench_, run, {Rank::tournament}));
  Operation retirement = retire(bench_, run, {Rank::feed_others});
  ++far_retirements_;
  retirement.finish = [this] { --far_retirements_; };
  bench_.agenda.add(std::move(retirement));
}

bool Scheduler::can_update(const Tile& tile) const {
  return !tile.busy && tile.retired > 0 && tile.step < tile.id.column && bench_.live_rows(tile).count() > 0 &&
         bench_.inputs.can_update(tile.id, tile.step);
}

Run Scheduler::best_run() const {
  const std::vector<Tile*>& tiles = bench_.active;
  auto best = tiles.end();
  for (auto at = tiles.begin(); at != tiles.end(); ++at) {
    const bool better = best == tiles.end() || update_rank(**at) < update_rank(**best);
    if (better && can_update(**at)) best = at;
  }
  if (best == tiles.end()) return {};

  Run run{*best};
  if (update_rank(**best).tier != Rank::trailing) return run;
  while (++best != tiles.end() && std::ssize(run) * bench_.layout.panel_width() < kWidestRun) {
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
