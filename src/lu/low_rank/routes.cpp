#include "lu/low_rank/routes.hpp"

#include <algorithm>

namespace farsolve::lu::low_rank {
namespace {

// A worker's predecessors that it asks. More than two in a row are seldom paused.
constexpr Index kPredecessors = 3;

void add(std::vector<Source>& sources, WorkerId worker, double hedge_delay, WorkerId self) {
  if (worker != kNobody && worker != self && std::ranges::count(sources, worker, &Source::worker) == 0)
    sources.push_back({worker, sources.empty() ? 0 : hedge_delay});
}

}  // namespace

std::vector<Source> sources_of_multipliers(const Team& team, Index step, WorkerId self) {
  // Its next column, and its place there. Each source has a column before that one, so waits form no cycle.
  Index column = std::max(step + 1, team.finished);
  while (std::ranges::count(team.holders.at(column), self) == 0) ++column;
  const Index replicas = std::ssize(team.holders[column]);
  const Index own = std::ranges::find(team.holders[column], self) - team.holders[column].begin();

  std::vector<Source> sources;
  const Index first = std::max(step, team.finished);
  for (Index back = 1; back <= std::min(kPredecessors, column - first); ++back) {
    add(sources, team.holders[column - back][own], double(back - 1), self);
    if (back == 1) add(sources, team.holders[column - 1][(own + 1) % replicas], 1, self);
  }
  // Those that have the whole panel keep it, so they serve a worker however late it is.
  auto hedge_delay = double(column - first);
  for (const WorkerId holder : team.holders[step]) add(sources, holder, hedge_delay++, self);
  if (step >= team.finished) return sources;
  for (const WorkerId holder : team.slab_of(step).holders) add(sources, holder, hedge_delay++, self);
  return sources;
}

std::vector<Source> sources_of_panel(const Team& team, std::span<const WorkerSlot> worker_slots, Index step,
                                     WorkerId self) {
  std::vector<WorkerId> holders = team.holders[step];
  std::erase(holders, kNobody);
  std::ranges::stable_partition(
      holders, [&](WorkerId holder) { return worker_slots[holder].site == worker_slots[self].site; });
  std::vector<Source> sources;
  for (const WorkerId holder : holders) add(sources, holder, 2 * double(sources.size()), self);
  return sources;
}

}  // namespace farsolve::lu::low_rank
