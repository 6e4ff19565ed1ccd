#include "lu/dense/layout/rebalance.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

namespace farsolve::lu {
namespace {

// Closer to even than this is not worth a tile's bytes.
constexpr double kTolerance = 1.03;
// A worker that joins another group receives its multipliers too, which pays only if that group would
// otherwise take this many times the even time.
constexpr double kSlowGroup = 1.5;
// Of an even share of the elements, so that a fast worker's memory stays bounded.
constexpr double kLargestShare = 1.25;
// The first columns have too little work left to pay for their move.
constexpr double kColumnsLeftAlone = 0.1;
// The part of a slow worker's arithmetic that work stealing cannot take from it.
constexpr double kNeverStolen = 0.4;

// Loads are in flops per eliminated column.
struct Holder {
  double speed = 0;
  double flops_per_element = 0;
  double load = 0;
  double room = 0;                               // in elements
  std::map<Index, std::vector<TileId>> movable;  // by group; has every group that it receives multipliers of
  std::map<Index, std::vector<WorkerId>> gifts;  // by group

  double time(double more = 0) const { return speed > 0 ? (load + more) / speed : 0; }
};

class Balancer {
 public:
  Balancer(const Layout& layout, const Placement& placement, Index step)
      : layout_(layout), holders_(placement.worker_slots.size()) {
    for (WorkerId worker = 0; worker < std::ssize(holders_); ++worker)
      holders_[worker].flops_per_element = placement.worker_slots[worker].flops_per_element;
    const Index first_movable = step + std::llround(kColumnsLeftAlone * (layout.steps() - step)) + 1;
    for (Index number = 0; number < layout.tiles(); ++number) {
      const TileId tile = layout.tile(number);
      Holder& holder = holders_[placement.holders[number]];
      holder.room -= layout.elements(tile);
      if (tile.column < first_movable) continue;
      holder.load += 2.0 * layout.elements(tile) + cost_of_joining(holder, tile.group);
      holder.movable[tile.group].push_back(tile);
    }
    double load = 0, speed = 0, threads = 0;
    for (const WorkerSlot& worker_slot : placement.worker_slots)
      speed += worker_slot.speed(), threads += worker_slot.threads;
    for (WorkerId worker = 0; worker < std::ssize(holders_); ++worker) {
      const WorkerSlot& worker_slot = placement.worker_slots[worker];
      holders_[worker].speed = worker_slot.speed();
      holders_[worker].room += kLargestShare * layout.n() * layout.n() * worker_slot.threads / threads;
      load += holders_[worker].load;
    }
    even_time_ = load / speed;
  }

  // Gives one tile of the slowest worker to whichever would then finish first.
  bool relieve_slowest(bool across_groups) {
    Holder& slowest =
        *std::ranges::max_element(holders_, {}, [](const Holder& holder) { return holder.time(); });
    if (slowest.time() < kTolerance * even_time_) return false;
    std::tuple<double, Index, WorkerId> best{slowest.time(), -1, -1};
    for (const auto& [group, tiles] : slowest.movable) {
      if (slowest.gifts[group].size() + 1 >= tiles.size()) continue;
      for (WorkerId worker = 0; worker < std::ssize(holders_); ++worker) {
        const Holder& taker = holders_[worker];
        if (taker.speed == 0 || taker.room < elements(group)) continue;
        if (!across_groups && !taker.movable.contains(group)) continue;
        best =
            std::min(best, {taker.time(2 * elements(group) + cost_of_joining(taker, group)), group, worker});
      }
    }
    const auto [time, group, worker] = best;
    if (worker < 0) return false;
    Holder& taker = holders_[worker];
    taker.load += 2 * elements(group) + cost_of_joining(taker, group);
    taker.room -= elements(group);
    taker.movable.try_emplace(group);
    slowest.load -= 2 * elements(group);
    slowest.gifts[group].push_back(worker);
    return true;
  }

  bool has_slow_group() const {
    std::vector<Holder> teams(layout_.groups());
    for (const Holder& holder : holders_) {
      for (const auto& [group, tiles] : holder.movable)
        teams[group].load += holder.load, teams[group].speed += holder.speed;
    }
    return std::ranges::any_of(teams,
                               [this](const Holder& team) { return team.time() > kSlowGroup * even_time_; });
  }

  void apply(Placement& placement) {
    double phase = 0;  // differs between givers, so that they do not all give the same columns
    for (Holder& holder : holders_) {
      for (const auto& [group, takers] : holder.gifts) {
        const auto& tiles = holder.movable[group];
        phase = std::fmod(phase + std::numbers::phi, 1);
        for (Index i = 0; i < std::ssize(takers); ++i) {
          placement.holders[layout_.number(tiles[Index((i + phase) * tiles.size() / takers.size())])] =
              takers[i];
        }
      }
    }
  }

 private:
  double elements(Index group) const { return layout_.elements({group, 0}); }
  double cost_of_joining(const Holder& holder, Index group) const {
    return holder.movable.contains(group) ? 0 : holder.flops_per_element * layout_.height(group);
  }

  const Layout& layout_;
  std::vector<Holder> holders_;
  double even_time_;
};

double time_with_steals(const std::vector<WorkerSlot>& worker_slots, const std::vector<double>& flops) {
  std::map<SiteId, Holder> sites;
  double slowest = 0;
  for (WorkerId worker = 0; worker < std::ssize(worker_slots); ++worker) {
    if (worker_slots[worker].speed() == 0) continue;
    slowest = std::max(slowest, kNeverStolen * flops[worker] / worker_slots[worker].speed());
    sites[worker_slots[worker].site].load += flops[worker];
    sites[worker_slots[worker].site].speed += worker_slots[worker].speed();
  }
  for (const auto& [id, site] : sites) slowest = std::max(slowest, site.time());
  return slowest;
}

}  // namespace

Placement rebalance(const Layout& layout, Placement placement, Index step) {
  Balancer balancer(layout, placement, step);
  const bool across_groups = balancer.has_slow_group();
  while (balancer.relieve_slowest(across_groups)) continue;
  balancer.apply(placement);
  return placement;
}

double time_to_finish(const Layout& layout, const Placement& placement, Index step) {
  constexpr Index kStretches = 8;
  double total = 0;
  for (Index stretch = 0; stretch < kStretches; ++stretch) {
    const Index first = step + (layout.steps() - step) * stretch / kStretches;
    const Index end = step + (layout.steps() - step) * (stretch + 1) / kStretches;
    std::vector<double> flops(placement.worker_slots.size());
    std::map<std::pair<WorkerId, Index>, double> multipliers;
    for (Index number = 0; number < layout.tiles(); ++number) {
      const TileId tile = layout.tile(number);
      const double work = layout.flops(tile, end) - layout.flops(tile, first);
      flops[placement.holders[number]] += work;
      double& elements = multipliers[{placement.holders[number], tile.group}];
      elements = std::max(elements, work / (2 * layout.width(tile.column)));
    }
    for (const auto& [key, elements] : multipliers)
      flops[key.first] += placement.worker_slots[key.first].flops_per_element * elements;
    total += time_with_steals(placement.worker_slots, flops);
  }
  return total;
}

}  // namespace farsolve::lu
