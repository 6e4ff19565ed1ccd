#pragma once

#include <functional>
#include <mutex>

#include "core/units.hpp"

namespace farsolve::client {

// Whether one worker is alive. Many requests may wait at it, and one check now and then does for them all.
class Liveness {
 public:
  explicit Liveness(Seconds good_for) : good_for_(good_for) {}

  // `answers` checks with that timeout. A failed check does not speak for a caller who has more.
  bool is_alive(Seconds timeout, const std::function<bool()>& answers) {
    const std::lock_guard lock(mutex_);
    if (std::chrono::steady_clock::now() >= stale_at_ || (!alive_ && timeout > timeout_)) {
      alive_ = answers();
      timeout_ = timeout;
      stale_at_ = std::chrono::steady_clock::now() + good_for_;
    }
    return alive_;
  }

 private:
  const Seconds good_for_;
  std::mutex mutex_;
  // Of the latest check.
  bool alive_ = true;
  Seconds timeout_{};
  Instant stale_at_;
};

}  // namespace farsolve::client
