#include "lu/placement.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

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

// The work that a recovery has given one worker, in flops.
struct Burden {
  double replay = 0;
  double future = 0;
  std::set<Index> groups;
  std::set<Index> columns;
};

}  // namespace

Grid::Grid(std::vector<Seat> seats, Index groups) : seats_(std::move(seats)) {
  std::map<SiteId, std::vector<WorkerId>> sites;
  Index working = 0;
  for (WorkerId worker = 0; worker < std::ssize(seats_); ++worker) {
    if (seats_[worker].threads == 0) continue;
    sites[seats_[worker].site].push_back(worker);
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
      team.speed += seats_[workers[i]].speed();
    }
  }
}

Layout Grid::deal(Index n, Index panel_width, Index rows_per_part,
                  std::span<const std::vector<SiteId>> copies) {
  std::vector<double> weights;
  for (const Team& team : teams_) weights.push_back(team.speed);
  Turns turns(weights);

  // Groups are numbered as they first get a part, so that none is empty.
  std::map<Index, Index> group_of_team;
  std::vector<Team> used;
  std::vector<Index> group_of_part;
  for (const auto& sites : copies) {
    std::optional<Index> nearby;
    for (const SiteId site : sites) {
      if (!nearby) nearby = turns.most_owed([&](Index t) { return teams_[t].site == site; }, kDealingSlack);
    }
    const Index team = turns.take(nearby);
    const auto [entry, fresh] = group_of_team.try_emplace(team, std::ssize(used));
    if (fresh) used.push_back(teams_[team]);
    group_of_part.push_back(entry->second);
  }
  teams_ = std::move(used);
  return {n, panel_width, rows_per_part, std::move(group_of_part)};
}

Placement Grid::place(const Layout& layout) const {
  Placement placement{.seats = seats_};
  for (const Team& team : teams_) {
    std::vector<double> weights;
    for (const WorkerId worker : team.workers) weights.push_back(seats_[worker].speed());
    Turns turns(weights);
    const Index together = blocks_together(layout, std::ssize(team.workers));
    for (Index column = 0; column < layout.steps(); ++column) {
      placement.holders.push_back(column % together == 0 ? team.workers[turns.take()]
                                                         : placement.holders.back());
    }
  }
  return placement;
}

Placement replace_lost(const Layout& layout, std::vector<Seat> seats, std::span<const Remnant> remnants,
                       Index logged_steps) {
  Placement placement{std::move(seats), std::vector<WorkerId>(layout.tiles())};
  const auto future_of = [&](TileId tile) { return layout.flops(tile) - layout.flops(tile, logged_steps); };

  std::vector<Burden> burdens(placement.seats.size());
  const auto assign = [&](TileId tile, WorkerId worker, double replay) {
    placement.holders[layout.number(tile)] = worker;
    Burden& burden = burdens[worker];
    burden.replay += replay;
    burden.future += future_of(tile);
    burden.groups.insert(tile.group);
    burden.columns.insert(tile.column);
  };

  std::vector<TileId> lost;
  double future = 0;
  for (Index number = 0; number < layout.tiles(); ++number) {
    const TileId tile = layout.tile(number);
    future += future_of(tile);
    placement.first_steps.push_back(remnants[number].step);
    remnants[number].holder ? assign(tile, *remnants[number].holder, 0) : lost.push_back(tile);
  }
  double speed = 0;
  for (const Seat& seat : placement.seats) speed += seat.speed();
  require(speed > 0, "some worker takes tiles");

  // Nothing moves on until the replay is over, so its time adds to that of the busiest worker after it.
  std::ranges::stable_sort(lost, std::greater{}, &TileId::column);
  for (const TileId tile : lost) {
    const Index step = remnants[layout.number(tile)].step;
    const double replay = layout.flops(tile, logged_steps) - layout.flops(tile, step);
    const double multipliers =
        (layout.flops(tile) - layout.flops(tile, step)) / (2 * layout.width(tile.column));
    const double pivot_rows =
        double(layout.first_col(tile.column) - layout.first_col(step)) * layout.width(tile.column);
    const auto added = [&](WorkerId worker) {
      const Burden& burden = burdens[worker];
      return replay + placement.seats[worker].flops_per_element *
                          ((burden.groups.contains(tile.group) ? 0 : multipliers) +
                           (burden.columns.contains(tile.column) ? 0 : pivot_rows));
    };
    const auto finish = [&](WorkerId worker) {
      const Burden& burden = burdens[worker];
      const double own = placement.seats[worker].speed();
      if (own == 0) return HUGE_VAL;
      return (burden.replay + added(worker)) / own +
             std::max((burden.future + future_of(tile)) / own, future / speed);
    };
    WorkerId best = 0;
    for (WorkerId worker = 1; worker < std::ssize(burdens); ++worker) {
      if (finish(worker) < finish(best)) best = worker;
    }
    assign(tile, best, added(best));
  }
  return placement;
}

}  // namespace farsolve::lu
