#include "lu/dense/layout/placement.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "core/error.hpp"

namespace farsolve::lu {
namespace {

// A row group may run this many parts ahead of its share before a part is fetched from another site.
constexpr double kDealingSlack = 2;

// A worker with this many column blocks gets them in pairs. Every other panel then follows on the same
// workers, without waiting for multipliers to travel, or for a fresh set of workers to be all awake.
constexpr Index kBlocksForPairs = 7;
// Fours even the work out less well, and pay only if so many hold a panel that one is usually paused.
constexpr Index kGroupsForFours = 12;
// Where workers do pause, each change of the panel's holders costs more than uneven work does (journal/0560).
constexpr double kLongRun = 8;

Index blocks_together(const Layout& layout, Index team_size) {
  const Index each = layout.steps() / team_size;
  if (each >= 2 * kBlocksForPairs && layout.groups() >= kGroupsForFours) return 4;
  return each >= kBlocksForPairs ? 2 : 1;
}

// Hands out turns in proportion to weights, as evenly as possible.
class Turns {
 public:
  explicit Turns(std::vector<double> weights) : shares_(std::move(weights)), owed_(shares_.size()) {
    const double total = std::reduce(shares_.begin(), shares_.end());
    for (double& share : shares_) share /= total;
  }

  // The eligible candidate that is owed most, unless even that one is more than `slack` turns ahead.
  template <class Eligible>
  std::optional<Index> most_owed(Eligible eligible, double slack) const {
    std::optional<Index> best;
    for (Index i = 0; i < std::ssize(owed_); ++i) {
      if (eligible(i) && owed_[i] > -slack && (!best || owed_[i] > owed_[*best] + 1e-9)) best = i;
    }
    return best;
  }

  Index take(std::optional<Index> choice = std::nullopt) {
    for (Index i = 0; i < std::ssize(owed_); ++i) owed_[i] += shares_[i];
    if (!choice) choice = most_owed([](Index) { return true; }, 1);
    owed_[*choice] -= 1;
    return *choice;
  }

 private:
  std::vector<double> shares_;
  std::vector<double> owed_;
};

// Which member of a team holds each column block.
std::vector<Index> short_runs(const Layout& layout, const std::vector<double>& speeds) {
  Turns turns(speeds);
  const Index together = blocks_together(layout, std::ssize(speeds));
  std::vector<Index> members;
  for (Index column = 0; column < layout.steps(); ++column)
    members.push_back(column % together == 0 ? turns.take() : members.back());
  return members;
}

// Too few to even the work out by their number, so each run's length follows its holder's speed.
std::vector<Index> long_runs(const Layout& layout, const std::vector<double>& speeds) {
  const double rounds = std::max(2.0, std::round(layout.steps() / (kLongRun * speeds.size())));
  std::vector<double> ends(speeds.size());
  std::partial_sum(speeds.begin(), speeds.end(), ends.begin());
  std::vector<Index> members;
  for (Index column = 0; column < layout.steps(); ++column) {
    const double into_round = std::fmod((column + 0.5) * rounds / layout.steps(), 1);
    members.push_back(std::upper_bound(ends.begin(), ends.end() - 1, into_round * ends.back()) -
                      ends.begin());
  }
  return members;
}

}  // namespace

Grid::Grid(std::vector<WorkerSlot> worker_slots, Index groups) : worker_slots_(std::move(worker_slots)) {
  std::map<SiteId, std::vector<WorkerId>> sites;
  Index working = 0;
  for (WorkerId worker = 0; worker < std::ssize(worker_slots_); ++worker) {
    if (worker_slots_[worker].threads == 0) continue;
    sites[worker_slots_[worker].site].push_back(worker);
    ++working;
  }
  require(working > 0, "a grid has a worker");
  const double team_size = groups > 0 ? std::max(1.0, double(working) / groups) : std::sqrt(working);
  for (const auto& [site, workers] : sites) {
    const Index teams = std::max<Index>(1, std::llround(workers.size() / team_size));
    const Index first = std::ssize(teams_);
    teams_.resize(first + teams, Team{.site = site});
    for (Index i = 0; i < std::ssize(workers); ++i) {
      Team& team = teams_[first + i % teams];
      team.workers.push_back(workers[i]);
      team.speed += worker_slots_[workers[i]].speed();
    }
  }
}

Layout Grid::deal(Index n, Index panel_width, Index rows_per_part,
                  std::span<const std::vector<SiteId>> copies, bool expects_pauses,
                  std::span<const Index> order) {
  std::vector<double> weights;
  for (const Team& team : teams_) weights.push_back(team.speed);
  Turns turns(weights);

  // Groups are numbered as they first get a part, so that none is empty.
  std::map<Index, Index> group_of_team;
  std::vector<Team> used;
  std::vector<Index> group_of_part(copies.size());
  for (Index turn = 0; turn < std::ssize(copies); ++turn) {
    const Index part = order.empty() ? turn : order[turn];
    std::optional<Index> nearby;
    for (const SiteId site : copies[part]) {
      if (!nearby) nearby = turns.most_owed([&](Index t) { return teams_[t].site == site; }, kDealingSlack);
    }
    const Index team = turns.take(nearby);
    const auto [entry, fresh] = group_of_team.try_emplace(team, std::ssize(used));
    if (fresh) used.push_back(teams_[team]);
    group_of_part[part] = entry->second;
  }
  teams_ = std::move(used);
  return {n, panel_width, rows_per_part, std::move(group_of_part), expects_pauses};
}

Placement Grid::place(const Layout& layout) const {
  Placement placement{.worker_slots = worker_slots_};
  for (const Team& team : teams_) {
    std::vector<double> speeds;
    for (const WorkerId worker : team.workers) speeds.push_back(worker_slots_[worker].speed());
    for (const Index member : (layout.expects_pauses() ? long_runs : short_runs)(layout, speeds))
      placement.holders.push_back(team.workers[member]);
  }
  return placement;
}

}  // namespace farsolve::lu
