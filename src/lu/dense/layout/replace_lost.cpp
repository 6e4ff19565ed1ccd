// The part of placement.hpp that finds new holders for lost tiles.
#include <algorithm>
#include <cmath>
#include <set>

#include "core/error.hpp"
#include "lu/dense/layout/placement.hpp"

namespace farsolve::lu {
namespace {

// The work that a recovery has given one worker, in flops.
struct Burden {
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

class Spreader {
 public:
  Spreader(const Layout& layout, const std::vector<Seat>& seats, Index logged_steps)
      : layout_(layout), seats_(seats), logged_steps_(logged_steps), burdens_(seats.size()) {
    double future = 0, speed = 0;
    for (Index number = 0; number < layout.tiles(); ++number) future += future_of(layout.tile(number));
    for (const Seat& seat : seats) speed += seat.speed();
    require(speed > 0, "some worker takes tiles");
    even_time_ = future / speed;
  }

  void assign(TileId tile, WorkerId worker, double replay = 0) {
    Burden& burden = burdens_[worker];
    burden.replay += replay;
    burden.future += future_of(tile);
    burden.groups.insert(tile.group);
    burden.columns.insert(tile.column);
  }

  // To whoever would then finish first. The tile starts again from `step`.
  WorkerId assign_lost(TileId tile, Index step) {
    const Cost cost = cost_of(tile, step);
    WorkerId best = 0;
    for (WorkerId worker = 1; worker < std::ssize(seats_); ++worker) {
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
    const Burden& burden = burdens_[worker];
    const double elements = (burden.groups.contains(tile.group) ? 0 : cost.multipliers) +
                            (burden.columns.contains(tile.column) ? 0 : cost.pivot_rows);
    return cost.replay + seats_[worker].flops_per_element * elements;
  }

  // Nothing moves on until the replay is over, so its time adds to that of the busiest worker after it.
  double time_with(TileId tile, const Cost& cost, WorkerId worker) const {
    const Burden& burden = burdens_[worker];
    const double speed = seats_[worker].speed();
    if (speed == 0) return HUGE_VAL;
    return (burden.replay + added_flops(tile, cost, worker)) / speed +
           std::max((burden.future + future_of(tile)) / speed, even_time_);
  }

  const Layout& layout_;
  const std::vector<Seat>& seats_;
  const Index logged_steps_;
  std::vector<Burden> burdens_;
  double even_time_;
};

}  // namespace

Placement replace_lost(const Layout& layout, std::vector<Seat> seats, std::span<const Remnant> remnants,
                       Index logged_steps) {
  Placement placement{std::move(seats)};
  Spreader spreader(layout, placement.seats, logged_steps);
  std::vector<TileId> lost;
  for (Index number = 0; number < layout.tiles(); ++number) {
    const auto& [holder, step] = remnants[number];
    placement.holders.push_back(holder.value_or(0));
    placement.first_steps.push_back(step);
    holder ? spreader.assign(layout.tile(number), *holder) : lost.push_back(layout.tile(number));
  }
  std::ranges::stable_sort(lost, std::greater{}, &TileId::column);  // the dearest first
  for (const TileId tile : lost) {
    const Index number = layout.number(tile);
    placement.holders[number] = spreader.assign_lost(tile, remnants[number].step);
  }
  return placement;
}

}  // namespace farsolve::lu
