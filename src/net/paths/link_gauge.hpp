#pragma once

#include <deque>
#include <span>

#include "core/runtime/network.hpp"
#include "farsolve/paths.pb.h"

namespace farsolve::net {

// Tells something that fails again and again from something that has failed once.
class FlapDetector {
 public:
  void note(bool is_down, Instant now);
  void assume_flapping(Instant now);
  bool is_flapping(Instant now) const { return now < flapping_until_; }

 private:
  bool is_down_ = false;
  Instant down_at_ = Instant::min();  // last seen
  Instant flapping_until_ = Instant::min();
};

// The state of the way from a lookout's site to another. No I/O.
class LinkGauge {
 public:
  // A link that carries this much is not worth a detour.
  static constexpr double kAmple = 40e6;

  // What all workers of the site send this way at the moment.
  struct Load {
    double bytes_per_s = 0, best_bytes_per_s = 0;
    Bytes in_flight = 0;
  };

  // With what an earlier lookout has found, if anything.
  LinkGauge(const pb::LinkSpeed& known, Instant now);

  // `own` are the lookout's urgent connections to that site.
  void note(const Load& load, std::span<const Carriage> own, Instant now);
  // Never SLOW, which takes a comparison with other links.
  pb::LinkSpeed reading(Instant now) const;
  bool is_dead() const { return is_dead_; }
  // More probes would soon settle it.
  bool is_in_doubt(Instant now) const { return now < std::max(doubt_until_, lossy_until_) && !is_dead_; }
  // Keeps the limit in force, although nothing fills the link any more.
  void uphold_limit(Instant now) { full_at_ = now; }
  void forget_failures() { flaps_ = {}; }

 private:
  void note_silence(const Load& load, std::span<const Carriage> own, Instant now);
  void note_losses(std::span<const Carriage> own, Instant now);
  void note_speed(const Load& load, bool is_full, Instant now);

  double speed_ = 0, mean_rate_ = 0;
  double limit_ = 0;  // the speed at which it was last full, or zero
  std::deque<double> rates_while_full_;
  double segments_ = 0, lost_ = 0;  // decaying sums
  Seconds distance_{}, queue_{};
  bool is_dead_ = false;
  FlapDetector flaps_;
  Instant noted_at_, delivered_at_, full_at_;
  Instant lossy_until_ = Instant::min(), doubt_until_ = Instant::min();
  Index crawling_looks_ = 0;  // in a row
  Instant crawling_until_ = Instant::min();
};

}  // namespace farsolve::net
