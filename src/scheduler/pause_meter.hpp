#pragma once

#include <deque>

#include "core/config.hpp"
#include "core/runtime/fiber.hpp"
#include "scheduler/cost_model.hpp"

namespace farsolve::scheduler {

struct Pauses {
  // Of a job that takes `healthy` without them, as a factor.
  double slowdown(pb::Method method, Index n, Index workers, Seconds healthy) const;

  Seconds length{};
  double share = 0;  // of each worker's time
};

// Notices that this process has stood still, by how late a timer fires.
class PauseMeter {
 public:
  PauseMeter(Runtime& runtime, const Settings& settings);

  // Of about the last minute and a half.
  Pauses pauses() const;

 private:
  void watch();

  const Settings& settings_;
  const Instant began_;
  std::deque<std::pair<Instant, Seconds>> pauses_;  // the recent ones, by their ends
  Scope scope_;
};

}  // namespace farsolve::scheduler
