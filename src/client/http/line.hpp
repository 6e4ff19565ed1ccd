#pragma once

#include <cmath>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>

#include "core/units.hpp"

namespace farsolve::client {

// The way from this client to the cluster, as all its connections measure it. It says how much longer than
// usual to wait, and how many large bodies may travel at once. Any number of threads may use it.
class Line {
 public:
  // Something has come from a worker's host, on a connection with this round trip.
  void note_heard(Instant at, Seconds round_trip = {});
  // A try has met silence, or found no route.
  void note_unanswered(Instant at);
  // Whether it has only met that since then.
  bool is_silent_since(Instant moment) const;
  bool has_worked() const;
  // To be added to every timeout. It is zero within a continent, unless a queue has formed.
  Seconds allowance() const;

  // A body has moved so far between these times.
  void note_carried(Bytes bytes, Instant since, Instant until);
  bool is_measured() const;
  // While it was in use of late.
  double bytes_per_s() const;
  // So few that each goes much faster than a worker demands, and that all are through in seconds.
  Index most_bodies() const;
  // The request that `began` first is served first. Null if it is stopped, or if the second would have to
  // wait.
  [[nodiscard]] std::shared_ptr<void> await_turn(Instant began, std::stop_token stop, Bytes size = 0);
  [[nodiscard]] std::shared_ptr<void> try_turn(Instant began, Bytes size = 0);
  // Turns are given no faster. A body that has one still goes at full speed, since it takes a worker's
  // memory.
  void limit_to(double bytes_per_s);

  struct Totals {
    Bytes carried = 0;
    Seconds busy{};  // while some body had a turn, or waited for one
    Bytes usual_body = 0;
  };
  Totals totals(Instant now);

 private:
  double rate() const;
  Bytes usual_body() const { return sizes_ / std::max<Index>(bodies_, 1); }
  Index room() const;
  Seconds time_to_next_turn() const;
  void advance(Instant now);
  void call_next();

  mutable std::mutex mutex_;
  Instant heard_at_ = Instant::min(), unanswered_at_ = Instant::min();
  Seconds round_trip_{};  // the longest of late
  Instant round_trip_at_;
  // Both fade as the second grows.
  double carried_ = 0;
  Seconds busy_{};
  Instant busy_until_;
  Index turns_ = 0;
  Index bodies_ = 0;  // that have had a turn
  Bytes sizes_ = 0;   // of those
  Totals totals_;
  double limit_ = HUGE_VAL, debt_ = 0;  // bytes that have been let through beyond it
  Instant advanced_at_, last_turn_at_;
  std::multimap<Instant, std::condition_variable_any*> waiting_;
};

}  // namespace farsolve::client
