#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <random>

#include "core/units.hpp"

namespace farsolve::world {

// Virtual time and seeded chance: the only two things that decide the order of a simulation.
class Timeline {
 public:
  explicit Timeline(std::uint64_t seed) : chance_(seed) {}

  Instant now() const { return Instant(now_); }
  // Events due at the same time run in the order of their scheduling. Returns a key for cancel().
  std::uint64_t after(Seconds delay, std::function<void()> event);
  void cancel(std::uint64_t key);
  // Runs the next event. False if there is none.
  bool step();
  void clear();
  // How many events have run since the time last moved.
  Index events_this_instant() const { return events_this_instant_; }

  std::uint64_t random() { return chance_(); }
  Index below(Index bound) { return Index(random() % std::uint64_t(bound)); }
  double fraction() { return double(random() >> 11) * 0x1p-53; }
  bool happens(double probability) { return fraction() < probability; }

 private:
  using Ticks = std::chrono::nanoseconds;

  std::mt19937_64 chance_;
  Ticks now_{0};
  Index events_this_instant_ = 0;
  std::uint64_t next_key_ = 1;
  std::map<std::uint64_t, Ticks> due_;
  std::map<std::pair<Ticks, std::uint64_t>, std::function<void()>> events_;
};

}  // namespace farsolve::world
