#pragma once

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
  // So few that each goes much faster than a worker demands, and as many as a fast line can be given.
  Index most_bodies() const;
  // The request that `began` first is served first. Null if it is stopped, or if the second would have to
  // wait.
  [[nodiscard]] std::shared_ptr<void> await_turn(Instant began, std::stop_token stop);
  [[nodiscard]] std::shared_ptr<void> try_turn(Instant began);

 private:
  Index room() const;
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
  std::multimap<Instant, std::condition_variable_any*> waiting_;
};

}  // namespace farsolve::client
