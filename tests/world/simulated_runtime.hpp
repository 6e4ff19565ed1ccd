#pragma once

#include <map>
#include <vector>

#include "core/runtime/runtime.hpp"
#include "tests/world/conditions.hpp"
#include "tests/world/timeline.hpp"

namespace farsolve::world {

// One node's loop and clock, on the shared timeline.
class SimulatedRuntime final : public Runtime {
 public:
  SimulatedRuntime(Timeline& timeline, const Conditions& conditions)
      : timeline_(timeline), conditions_(conditions) {}

  Instant now() const override { return own_origin_ + (timeline_.now() - true_origin_) * clock_rate_; }
  double unix_time_s() const override;
  std::uint64_t random() override { return timeline_.random(); }
  void post(Callback callback) override;
  Timer after(Seconds delay, Callback callback) override;
  void cancel(Timer timer) override;
  void offload(Lane lane, Callback work, Callback done) override;

  // Runs `callback` now, or on resuming. Only for the timeline's events.
  void run_when_awake(Callback callback);
  void pause() { paused_ = true; }
  void resume();
  bool paused() const { return paused_; }

  void skew_clock(Seconds wall_offset, double rate);
  void set_slowdown(double factor) { slowdown_ = factor; }

 private:
  Timeline& timeline_;
  const Conditions& conditions_;
  bool paused_ = false;
  std::vector<Callback> held_;
  Timer next_timer_ = 1;
  std::map<Timer, std::uint64_t> timers_;  // to the timeline's keys
  Instant true_origin_;
  Instant own_origin_;
  Seconds wall_offset_{0};
  double clock_rate_ = 1;
  double slowdown_ = 1;
};

}  // namespace farsolve::world
