#include "tests/world/timeline.hpp"

#include <algorithm>

namespace farsolve::world {

std::uint64_t Timeline::after(Seconds delay, std::function<void()> event) {
  constexpr Seconds kNever{1e9};
  const std::uint64_t key = next_key_++;
  if (delay >= kNever) return key;
  // The extra tick makes sure that a wait until a deadline ends after it, however the doubles round.
  const Ticks due = delay > Seconds(0) ? now_ + std::chrono::ceil<Ticks>(delay) + Ticks(1) : now_;
  due_.emplace_hint(due_.end(), key, due);
  events_.emplace(std::pair(due, key), std::move(event));
  return key;
}

void Timeline::cancel(std::uint64_t key) {
  if (const auto due = due_.extract(key)) {
    const auto removed = events_.extract({due.mapped(), key});
  }
}

void Timeline::clear() {
  while (!due_.empty()) cancel(due_.begin()->first);
}

bool Timeline::step() {
  if (events_.empty()) return false;
  const auto event = events_.extract(events_.begin());
  const auto [due, key] = event.key();
  due_.erase(key);
  events_this_instant_ = due == now_ ? events_this_instant_ + 1 : 0;
  now_ = due;
  event.mapped()();
  return true;
}

}  // namespace farsolve::world
