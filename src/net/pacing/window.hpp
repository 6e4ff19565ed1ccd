#pragma once

#include <cmath>
#include <optional>

#include "net/pacing/distance.hpp"
#include "net/pacing/loss_ceiling.hpp"

namespace farsolve::net::pacing {

// How many bytes one process may have in flight on one link, over all its connections. With L bytes in
// flight, and an acknowledgement after s seconds, the link carries L/s for us. So
//
//   window = (L/s)·T + α
//
// keeps the round trip, queues included, at the target T. If N such windows share a link that carries C, they
// settle at equal shares of it, and at a round trip of T + N·α/C. This is the rule of FAST TCP, with a fixed
// target in place of the empty link's round trip, which a sender that joins a busy link cannot know.
//
// On a slow link α alone would be seconds, and overflow the queue. So a second rule of that form, with a
// slightly longer T and an α that grows with the speed, bounds the first.
//
// A window that yields aims just above the empty link's round trip. So it adds little to anybody's, and
// shrinks to α while others keep a queue. One that trails does the same with half the α.
//
// A client's window shares, and reaches any distance: with a T below the round trip it would shrink to α.
// An office's router may hold far less than T, so it also has a LossCeiling.
class Window {
 public:
  enum class Manner { shares, yields, trails, reaches };

  static constexpr Bytes kLeast = 256 * kKiB;  // α
  static constexpr Bytes kIdle = 2 * kLeast;   // what a larger one shrinks to while it is not used
  static constexpr Bytes kFirst = 32 * kKiB, kLeastOnSlowLink = 2 * kKiB;

  // Acknowledgements are polled, so s is known only within bounds. The window grows by the later one and
  // shrinks by the earlier, and so a pause of this process does neither.
  struct Sample {
    Bytes in_flight;  // L, once the bytes were sent
    Seconds earliest, latest;
  };

  explicit Window(Manner manner = Manner::shares) : manner_(manner) {}

  Bytes least() const { return std::min(alpha(), Bytes(size_)); }
  Bytes size() const { return Bytes(size_ * in_use_); }
  // While the cores are wanted for other work: enough for 32 α a second, whatever the distance.
  Bytes size_held_back() const;
  Seconds target() const;

  void note_round_trip(Seconds round_trip) { distance_.note_at_most(round_trip); }
  void forget_round_trip() { distance_.forget(); }  // the route may have changed
  void note(const Sample& sample, Instant now);
  // Bytes have arrived long after later ones, and so were probably sent again.
  void note_overtaken(Seconds packet_time, Instant now);
  // TCP has sent so many more bytes, and some of them for a second time.
  void note_sent(Bytes sent, Bytes again) { loss_ceiling_.note_sent(sent, again); }
  // Call it after each poll.
  void advance(Instant now);

 private:
  bool yields() const { return manner_ == Manner::yields || manner_ == Manner::trails; }
  Bytes alpha() const { return manner_ == Manner::trails ? kLeast / 4 : yields() ? kLeast / 2 : kLeast; }
  Bytes alpha_at(Bytes in_flight, Seconds taken) const;
  Seconds shared_target() const;
  bool may_keep_a_queue() const;
  bool may_be_starved() const;
  Seconds round_trip_to_fill(Instant now) const;

  const Manner manner_;
  double size_ = kFirst;
  double in_use_ = 1;  // the part of it, which is less while it holds back
  double best_bytes_per_s_ = 0;
  double ceiling_ = HUGE_VAL;  // since the latest loss
  Instant lost_at_;
  LossCeiling loss_ceiling_;
  Distance distance_;
  Instant emptying_until_;
  // The most that any sample of this round allows. A queue delays all connections, and a slow peer only one.
  std::optional<double> allowed_;
  Instant round_began_;
};

}  // namespace farsolve::net::pacing
