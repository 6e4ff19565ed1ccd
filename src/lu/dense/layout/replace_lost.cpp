// The part of placement.hpp that finds new holders for lost tiles.
#include <algorithm>
#include <cmath>
#include <set>

#include "core/error.hpp"
#include "lu/dense/layout/placement.hpp"

namespace farsolve::lu {
namespace {

// The work that a recovery has given one worker, in flops.
struct Workload {
  double replay = 0;
  double future = 0;
  std::set<Index> groups;
  std::set<Index> columns;
};

// What a lost tile costs whoever takes it.
struct Cost {
  double replay;       // in flops
  double multipliers;  // elements to receive, unless it has a tile of the row group
  double pivot_rows;   // likewise, of the column block
};

class TileAssigner {
 public:
  TileAssigner(const Layout& layout, const std::vector<WorkerSlot>& worker_slots, Index logged_steps)
      : layout_(layout),
        worker_slots_(worker_slots),
        logged_steps_(logged_steps),
        workloads_(worker_slots.size()) {
    double future = 0, speed = 0;
    for (Index number = 0; number < layout.tiles(); ++number) future += future_of(layout.tile(number));
    for (const WorkerSlot& worker_slot : worker_slots) speed += worker_slot.speed();
    require(speed > 0, "some worker takes tiles");
    even_time_ = future / speed;
  }

  void assign(TileId tile, WorkerId worker, double replay = 0) {
    Workload& workload = workloads_[worker];
    workload.replay += replay;
    workload.future += future_of(tile);
    workload.groups.insert(tile.group);
    workload.columns.insert(tile.column);
  }

  // To whoever would then finish first. The tile starts again from `step`.
  WorkerId assign_lost(TileId tile, Index step) {
    const Cost cost = cost_of(tile, step);
    WorkerId best = 0;
    for (WorkerId worker = 1; worker < std::ssize(worker_slots_); ++worker) {
      if (time_with(tile, cost, worker) < time_with(tile, cost, best)) best = worker;
    }
    assign(tile, best, added_flops(tile, cost, best));
    return best;
  }

 private:
  double future_of(TileId tile) const { return layout_.flops(tile) - layout_.flops(tile, logged_steps_); }

  Cost cost_of(TileId tile, Index step) const {
    const double done = layout_.flops(tile, step);
    const Index width = layout_.width(tile.column);
    return {.replay = layout_.flops(tile, logged_steps_) - done,
            .multipliers = (layout_.flops(tile) - done) / (2 * width),
            .pivot_rows = double(layout_.first_col(tile.column) - layout_.first_col(step)) * width};
  }

  double added_flops(TileId tile, const Cost& cost, WorkerId worker) const {
    const Workload& workload = workloads_[worker];
    const double elements = (workload.groups.contains(tile.group) ? 0 : cost.multipliers) +
                            (workload.columns.contains(tile.column) ? 0 : cost.pivot_rows);
    return cost.replay + worker_slots_[worker].flops_per_element * elements;
  }

  // Nothing moves on until the replay is over, so its time adds to that of the busiest worker after it.
  double time_with(TileId tile, const Cost& cost, WorkerId worker) const {
    const Workload& workload = workloads_[worker];
    const double speed = worker_slots_[worker].speed();
    if (speed == 0) return HUGE_VAL;
    return (workload.replay + added_flops(tile, cost, worker)) / speed +
           std::max((workload.future + future_of(tile)) / speed, even_time_);
  }

  const Layout& layout_;
  const std::vector<WorkerSlot>& worker_slots_;
  const Index logged_steps_;
  std::vector<Workload> workloads_;
  double even_time_;
};

}  // namespace

Placement replace_lost(const Layout& layout, std::vector<WorkerSlot> worker_slots,
                       std::span<const TileCopy> tile_copies, Index logged_steps) {
  Placement placement{std::move(worker_slots)};
  TileAssigner assigner(layout, placement.worker_slots, logged_steps);
  std::vector<TileId> lost;
  for (Index number = 0; number < layout.tiles(); ++number) {
    const auto& [holder, step] = tile_copies[number];
    placement.holders.push_back(holder.value_or(0));
    placement.first_steps.push_back(step);
    holder ? assigner.assign(layout.tile(number), *holder) : lost.push_back(layout.tile(number));
  }
  std::ranges::stable_sort(lost, std::greater{}, &TileId::column);  // the dearest first
  for (const TileId tile : lost) {
    const Index number = layout.number(tile);
    placement.holders[number] = assigner.assign_lost(tile, tile_copies[number].step);
  }
  return placement;
}

}  // namespace farsolve::lu
