#pragma once

#include <algorithm>
#include <utility>

#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// How fast a pass goes through its parts. The longest gap between two is left out, since it may be a pause.
class ReadingPace {
 public:
  void note(Bytes size) {
    longest_gap_ = std::max<Seconds>(longest_gap_, now() - std::exchange(last_, now()));
    read_ += size;
  }
  // Zero until it has read enough to tell.
  double bytes_per_s() const {
    const Seconds spent = last_ - began_ - longest_gap_;
    return read_ < kLeastRead || spent <= Seconds(0) ? 0 : double(read_) / spent.count();
  }

 private:
  static constexpr Bytes kLeastRead = 192 * kMiB;

  const Instant began_ = now();
  Instant last_ = began_;
  Seconds longest_gap_{};
  Bytes read_ = 0;
};

}  // namespace farsolve::job
