#pragma once

#include <algorithm>

#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// Tells what the laps of a loop take a healthy job. That is what a fault can cost it, while a wait for frozen
// workers would not be repeated.
class WorkClock {
 public:
  // The time since the last lap was no work.
  void resume() { counted_until_ = now(), trouble_at_ = Instant::max(); }
  // Nor was so much of it.
  void overlook(Seconds outage) { counted_until_ = std::min<Instant>(now(), counted_until_ + outage); }
  // A worker has been given up, or has come back.
  void note_trouble() { trouble_at_ = std::min(trouble_at_, now()); }

  // One with trouble counts until then, or as the longest healthy one, and up to `undoubted` in any case.
  Seconds end_lap(Seconds undoubted) {
    Seconds work = now() - counted_until_;
    if (trouble_at_ <= now()) {
      work = std::min(work, std::max<Seconds>({trouble_at_ - counted_until_, longest_, undoubted}));
    } else {
      longest_ = std::max(longest_, work);
    }
    return resume(), work;
  }

 private:
  Instant counted_until_{}, trouble_at_ = Instant::max();
  Seconds longest_{};
};

}  // namespace farsolve::job
