#include "tests/world/simulated_runtime.hpp"

#include <utility>

namespace farsolve::world {

double SimulatedRuntime::unix_time_s() const {
  constexpr double kStartOfWorld = 1.8e9;
  return kStartOfWorld + (now().time_since_epoch() + wall_offset_).count();
}

void SimulatedRuntime::post(Callback callback) {
  timeline_.after(Seconds(0),
                  [this, callback = std::move(callback)]() mutable { run_when_awake(std::move(callback)); });
}

Runtime::Timer SimulatedRuntime::after(Seconds delay, Callback callback) {
  const Timer timer = next_timer_++;
  Callback ring = [this, timer, callback = std::move(callback)] {
    if (timers_.erase(timer) > 0) callback();
  };
  timers_[timer] = timeline_.after(
      delay / clock_rate_, [this, ring = std::move(ring)]() mutable { run_when_awake(std::move(ring)); });
  return timer;
}

void SimulatedRuntime::cancel(Timer timer) {
  if (const auto found = timers_.extract(timer)) timeline_.cancel(found.mapped());
}

void SimulatedRuntime::offload(Lane, Callback work, Callback done) {
  const Seconds delay = conditions_.work_time * slowdown_ * (0.05 + 0.95 * timeline_.fraction());
  after(delay, [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

void SimulatedRuntime::run_when_awake(Callback callback) {
  if (!paused_ && held_.empty()) return callback();
  held_.push_back(std::move(callback));
}

void SimulatedRuntime::resume() {
  paused_ = false;
  timeline_.after(Seconds(0), [this] {
    for (Callback& callback : std::exchange(held_, {})) run_when_awake(std::move(callback));
  });
}

void SimulatedRuntime::skew_clock(Seconds wall_offset, double rate) {
  own_origin_ = now();
  true_origin_ = timeline_.now();
  wall_offset_ = wall_offset;
  clock_rate_ = rate;
}

}  // namespace farsolve::world
