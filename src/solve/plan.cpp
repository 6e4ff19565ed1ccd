#include "solve/plan.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "core/outside.hpp"
#include "core/probe.hpp"
#include "lu/rebalance.hpp"
#include "solve/checks.hpp"
#include "solve/snapshots.hpp"

namespace farsolve::solve {
namespace {

constexpr Bytes kDigestBytes = 32;
// Every pass over the input waits for the busiest reader. Past this much of a share, the other copy is read.
constexpr double kReadingSlack = 1.1;

// For each row group, the site with most of its tiles.
std::vector<lu::SiteId> sites_of_groups(const lu::Layout& layout, const lu::Placement& placement) {
  std::vector<lu::SiteId> sites;
  for (Index group = 0; group < layout.groups(); ++group) {
    std::map<lu::SiteId, Index> tiles;
    for (Index column = 0; column < layout.steps(); ++column)
      ++tiles[placement.seats[placement.holders[layout.number({group, column})]].site];
    sites.push_back(
        std::ranges::max_element(tiles, {}, [](const auto& entry) { return entry.second; })->first);
  }
  return sites;
}

wire::StoredBlock describe(const store::Holding& holding) {
  wire::StoredBlock block;
  block.set_index(holding.id.index);
  block.set_digest(holding.id.digest);
  for (const std::string& holder : holding.holders) block.add_holders(holder);
  return block;
}

lu::PanelLog longest_history(const Crew& crew, const lu::Layout& layout, lu::PanelLog log) {
  const auto longest = std::ranges::max_element(
      crew.remains(), {}, [](const wire::Remains& remains) { return remains.later().rows_size(); });
  if (!longest->later().rows().empty()) probe("solve.adopted_steps_past_checkpoint");
  extend(log, longest->later(), layout);
  return log;
}

// By tile number.
std::map<Index, wire::StoredBlock> newest_snapshots(const Services& services, const pb::Job& job,
                                                    const Crew& crew, const lu::Layout& layout) {
  std::map<Index, wire::StoredBlock> newest;
  const auto holdings = services.store.inventory(snapshot_bucket(job.id()), crew.mustered());
  if (!holdings) return newest;
  // They are sorted by index, and so by step.
  for (const store::Holding& holding : holdings.value()) {
    const auto name = SnapshotName::of(holding.id.index, layout);
    if (name.attempt == job.attempts_size()) newest[name.tile] = describe(holding);
  }
  return newest;
}

void move_tiles(Plan& plan, const Crew& crew, const lu::Layout& layout) {
  const lu::Placement before =
      std::exchange(plan.placement, lu::rebalance(layout, plan.placement, plan.log.steps()));
  plan.handovers.resize(crew.size());
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    for (const wire::TileState& tile : crew.remains()[worker].tiles()) {
      const WorkerId taker = plan.placement.holders[tile.number()];
      if (before.holders[tile.number()] != worker || taker == worker) continue;
      wire::Handover& handover = plan.handovers[taker].emplace_back();
      *handover.mutable_tile() = tile;
      handover.set_from(worker);
    }
  }
}

}  // namespace

Input::Input(const Services& services, const pb::Job& job, const Crew& crew) : crew_(crew) {
  Buffer manifest;
  std::vector<store::Holding> holdings;
  side_by_side([&] { manifest = services.store.get_blob(job.matrix().manifest()).value(); },
               [&] { holdings = services.store.inventory(job.matrix().bucket(), crew.mustered()).value(); });
  for (Index part = 0; part < manifest.size() / kDigestBytes; ++part) {
    parts_.push_back(
        describe({.id = {.index = part,
                         .digest = Digest(manifest.view().substr(part * kDigestBytes, kDigestBytes))}}));
  }
  const Index rows_per_part = job.matrix().rows_per_part();
  demand(rows_per_part > 0 && std::ssize(parts_) == ceil_div(job.n(), rows_per_part),
         "the manifest lists the matrix's parts");
  for (const store::Holding& holding : holdings) {
    const Index part = holding.id.index;
    if (is_below(part, std::ssize(parts_)) && parts_[part].digest() == holding.id.digest)
      parts_[part] = describe(holding);
  }
}

std::vector<WorkerId> Input::holders_of(const wire::StoredBlock& part) const {
  std::vector<WorkerId> holders;
  for (const std::string& holder : part.holders()) {
    if (const auto worker = crew_.find(holder)) holders.push_back(*worker);
  }
  return holders;
}

std::set<WorkerId> Input::keepers() const {
  const auto seats = crew_.seats();
  std::set<lu::SiteId> working_sites;
  for (const lu::Seat& seat : seats) {
    if (seat.threads > 0) working_sites.insert(seat.site);
  }
  std::set<WorkerId> keepers;
  for (const wire::StoredBlock& part : parts_) {
    const std::vector<WorkerId> holders = holders_of(part);
    if (holders.empty()) continue;
    keepers.insert(std::ranges::max(holders, {}, [&](WorkerId worker) {
      return std::pair(seats[worker].threads > 0, working_sites.contains(seats[worker].site));
    }));
  }
  return keepers;
}

std::vector<std::vector<lu::SiteId>> Input::sites() const {
  const auto seats = crew_.seats();
  std::vector<std::vector<lu::SiteId>> sites;
  for (const wire::StoredBlock& part : parts_) {
    auto& of_part = sites.emplace_back();
    for (const WorkerId worker : holders_of(part)) of_part.push_back(seats[worker].site);
  }
  return sites;
}

std::vector<std::vector<wire::StoredBlock>> Input::readers(const lu::Layout& layout,
                                                           const lu::Placement& placement) const {
  const std::set<WorkerId> holders(placement.holders.begin(), placement.holders.end());
  const std::vector<lu::SiteId> sites = sites_of_groups(layout, placement);
  std::vector<std::vector<wire::StoredBlock>> readers(crew_.size());
  for (const wire::StoredBlock& part : parts_) {
    std::vector<WorkerId> candidates = holders_of(part);
    const bool only_parity = candidates.empty();
    for (WorkerId worker = 0; only_parity && worker < crew_.size(); ++worker) candidates.push_back(worker);

    const lu::SiteId site = sites[layout.group_of_part()[part.index()]];
    const double due = 1 + kReadingSlack * (part.index() + 1) / std::ssize(holders);
    const WorkerId reader = std::ranges::min(candidates, {}, [&](WorkerId worker) {
      const Index load = std::ssize(readers[worker]);
      return std::pair(load > due || placement.seats[worker].site != site, load);
    });
    readers[reader].push_back(part);
  }
  return readers;
}

Plan plan_recovery(const Services& services, const pb::Job& job, const Crew& crew, const lu::Layout& layout,
                   const lu::PanelLog& checkpoint, const Paces& paces) {
  Plan plan{longest_history(crew, layout, checkpoint)};
  const auto snapshots = newest_snapshots(services, job, crew, layout);

  std::vector<lu::Remnant> remnants(layout.tiles());
  for (const auto& [tile, block] : snapshots)
    remnants[tile].step = SnapshotName::of(block.index(), layout).step;
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    for (const wire::TileState& tile : crew.remains()[worker].tiles()) {
      check(tile, layout);
      if (!plan.log.starts_with(history_of(tile), tile.fingerprint())) continue;
      // A worker that was once given up may be back with an older copy.
      lu::Remnant& best = remnants[tile.number()];
      if (best.holder ? tile.step() > best.step : tile.step() >= best.step) best = {worker, tile.step()};
    }
  }
  plan.placement = lu::replace_lost(layout, paced_seats(job, crew, paces), remnants, plan.log.steps());
  if (!paces.empty()) move_tiles(plan, crew, layout);
  plan.snapshots.resize(crew.size());
  for (const auto& [tile, block] : snapshots) plan.snapshots[plan.placement.holders[tile]].push_back(block);
  return plan;
}

}  // namespace farsolve::solve
