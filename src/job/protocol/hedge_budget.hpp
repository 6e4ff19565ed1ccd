#pragma once

#include <algorithm>
#include <utility>

#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// How many calls may be repeated elsewhere only because they are late. Beyond a `reserve`, that is one in
// three, which lets a whole slow site be passed by. Time brings a little more, so no call waits for ever.
class HedgeBudget {
 public:
  explicit HedgeBudget(Index reserve) : reserve_(double(reserve)), left_(reserve_) {}

  void note_call() { add(kPerCall); }
  bool take() {
    add(kPerSecond * Seconds(now() - std::exchange(counted_, now())).count());
    return left_ >= 1 && (--left_, true);
  }

 private:
  static constexpr double kPerCall = 1.0 / 3, kPerSecond = 1;

  void add(double hedges) { left_ = std::min(reserve_, left_ + hedges); }

  double reserve_, left_;
  Instant counted_{};
};

}  // namespace farsolve::job
