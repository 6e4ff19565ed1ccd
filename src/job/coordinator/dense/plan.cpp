#include "job/coordinator/dense/plan.hpp"

#include <algorithm>
#include <map>

#include "core/probe.hpp"
#include "job/protocol/checks.hpp"
#include "job/worker/dense/snapshots.hpp"
#include "lu/dense/layout/rebalance.hpp"

namespace farsolve::job {
namespace {

lu::PanelLog longest_history(const WorkerGroup& worker_group, const lu::Layout& layout, lu::PanelLog log) {
  const auto longest = std::ranges::max_element(
      worker_group.surviving(), {},
      [](const wire::SurvivingState& surviving) { return surviving.later().rows_size(); });
  if (!longest->later().rows().empty()) probe("solve.adopted_steps_past_checkpoint");
  extend(log, longest->later(), layout);
  return log;
}

// By tile number.
std::map<Index, wire::StoredBlock> newest_snapshots(const Services& services, const pb::Job& job,
                                                    const WorkerGroup& worker_group, const lu::Layout& layout,
                                                    Index logged_steps) {
  std::map<Index, wire::StoredBlock> newest;
  const auto holdings = services.store.inventory(snapshot_bucket(job.id()), worker_group.responders());
  if (!holdings) return newest;
  // They are sorted by index, and so by step.
  for (const store::Holding& holding : holdings.value()) {
    const auto name = SnapshotName::of(holding.id.index, layout);
    // An evicted tile can be ahead of every log that is left.
    if (name.attempt == attempt_number(job) && name.step + name.retired <= logged_steps)
      newest[name.tile] = encode(holding);
  }
  return newest;
}

void move_tiles(Plan& plan, const WorkerGroup& worker_group, const lu::Layout& layout) {
  const lu::Placement before =
      std::exchange(plan.placement, lu::rebalance(layout, plan.placement, plan.log.steps()));
  plan.migrations.resize(worker_group.size());
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    for (const wire::TileState& tile : worker_group.surviving()[worker].tiles()) {
      const WorkerId taker = plan.placement.holders[tile.number()];
      if (before.holders[tile.number()] != worker || taker == worker) continue;
      wire::Migration& migration = plan.migrations[taker].emplace_back();
      *migration.mutable_tile() = tile;
      migration.set_from(worker);
    }
  }
}

}  // namespace

Plan plan_recovery(const Services& services, const pb::Job& job, const WorkerGroup& worker_group,
                   const lu::Layout& layout, const lu::PanelLog& checkpoint, const Paces& paces) {
  Plan plan{longest_history(worker_group, layout, checkpoint)};
  const auto snapshots = newest_snapshots(services, job, worker_group, layout, plan.log.steps());

  std::vector<lu::TileCopy> tile_copies(layout.tiles());
  for (const auto& [tile, block] : snapshots)
    tile_copies[tile].step = SnapshotName::of(block.index(), layout).step;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    for (const wire::TileState& tile : worker_group.surviving()[worker].tiles()) {
      check(tile, layout);
      if (!plan.log.starts_with(history_of(tile), tile.fingerprint())) continue;
      // A worker that was once given up may be back with an older copy.
      lu::TileCopy& best = tile_copies[tile.number()];
      if (best.holder ? tile.step() > best.step : tile.step() >= best.step) best = {worker, tile.step()};
    }
  }
  plan.placement =
      lu::replace_lost(layout, paced_worker_slots(job, worker_group, paces), tile_copies, plan.log.steps());
  if (!paces.empty()) move_tiles(plan, worker_group, layout);
  plan.snapshots.resize(worker_group.size());
  for (const auto& [tile, block] : snapshots) plan.snapshots[plan.placement.holders[tile]].push_back(block);
  return plan;
}

}  // namespace farsolve::job
