#pragma once

#include <cmath>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/units.hpp"

namespace farsolve::client {

// How one upload stands. All counts are from its start.
struct Standing {
  std::string sender;
  Seconds age{};
  Seconds busy{};  // with some body on the line, or waiting for it
  Bytes carried = 0;
  Bytes left = 0;
  double line_speed = 0;  // see GivingWay
  Seconds silent{};       // since it said so
};

// How fast an upload may send, so that those that share a line end one after another. It does no I/O.
//
// An upload is due at its start plus twice the time that its rest needs on the line, and the earliest due is
// ahead. So a small one passes a large one, and whatever comes after that time cannot.
//
// An address does not tell who shares a bottleneck, so an upload finds out by a *trial*. If somebody ahead is
// busy all the time, and the older of the two has slowed down, it holds back for a moment. Those ahead that
// then speed up are its *rivals*. It goes on sending only what they leave of the line, so one that stalls or
// dies holds up nobody. Trials are repeated, less and less often while their verdict stays. See journal/4100.
class GivingWay {
 public:
  static constexpr double kFreely = HUGE_VAL;

  // Returns bytes a second. Call it about twice a second, with the others of this sender's network.
  double limit(const Standing& own, const std::vector<Standing>& others);
  // The most bytes a second that it has carried, alone or with its rivals.
  double line_speed() const { return line_speed_; }
  bool has_rivals() const { return phase_ == Phase::settled && !rivals_.empty(); }

 private:
  // An upload's latest standings. Times are our own upload's age.
  class Track {
   public:
    void note(const Standing& standing, Seconds now);
    // Nothing until its standings since then span `least`.
    std::optional<double> rate_since(Seconds since, Seconds least) const;
    double latest_rate() const;
    bool is_busy() const;
    double left_at(Seconds moment) const;
    bool may_share_with(const Track& other, Seconds now) const;
    bool is_ahead_of(const Track& other, Seconds now) const;

   private:
    std::deque<Standing> standings_;
    Seconds start_ = Seconds::min();
  };
  using Rates = std::map<std::string, double>;
  enum class Phase { watching, holding_back, trying, settled };

  void follow(const Standing& own, const std::vector<Standing>& others);
  void enter(Phase phase) { phase_ = phase, since_ = now_; }
  std::optional<Rates> rates_ahead(Seconds since, Seconds least) const;
  void watch();
  void judge();
  double what_rivals_leave() const;

  Seconds now_{}, since_{};
  Phase phase_ = Phase::watching;
  Track own_;
  std::map<std::string, Track> others_;
  std::vector<std::string> ahead_, rivals_;  // sorted
  Rates before_;                             // the trial
  double own_before_ = 0;
  double capacity_ = 0;  // that it and its rivals have together
  double line_speed_ = 0;
  Seconds settled_for_{};
};

}  // namespace farsolve::client
