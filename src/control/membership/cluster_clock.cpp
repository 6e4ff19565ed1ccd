#include "control/membership/cluster_clock.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// For the time that a heartbeat takes to be written, or a reading to arrive.
constexpr double kToleranceS = 2;
// Longer than from one keep_steady() to the next. A jump in between can end nothing sooner than by this.
constexpr double kVouchedAheadS = 5;
constexpr double kOldestBeatS = 10;  // of a coordinator that lives
constexpr Index kAskedAtOnce = 256;

double last_confirmed_in(const Entry& entry) {
  const auto beat = decode<pb::Heartbeat>(entry);
  return beat.is_unconfirmed() ? beat.last_confirmed_s() : beat.cluster_time_s();
}

}  // namespace

ClusterClock::ClusterClock(Runtime& runtime, Rpc& rpc)
    : runtime_(runtime), rpc_(rpc), lead_s_(lead_of(runtime.unix_time_s())) {
  runtime_.correct_clock({});
  runtime_.vouch_for_time(0);
  service_ = rpc.serve<pb::ReadClock, pb::ClockReading>([this](const pb::ReadClock&, Buffer) {
    With<pb::ClockReading> reply;
    reply.message.set_unix_time_s(runtime_.unix_time_s());
    return reply;
  });
}

void ClusterClock::keep_steady() {
  const double latest_s = lead_of(runtime_.unix_time_s());
  if (const double jump_s = latest_s - std::exchange(lead_s_, latest_s); std::abs(jump_s) > kToleranceS) {
    probe("control.clock_jumped");
    spdlog::warn("This machine's clock has jumped by {:+.0f} s", jump_s);
    set_time(runtime_.cluster_time_s() - jump_s);
    in_doubt_ = true;
  }
  runtime_.vouch_for_time(is_confirmed_ ? runtime_.cluster_time_s() + kVouchedAheadS : last_confirmed_s_);
}

// A clock that shows about that time is left alone.
void ClusterClock::set_time(double time_s) {
  const double own_s = runtime_.unix_time_s();
  runtime_.correct_clock(Seconds(std::abs(time_s - own_s) <= kToleranceS ? 0 : time_s - own_s));
  lead_s_ = lead_of(own_s);
}

void ClusterClock::adopt(double time_s) {
  set_time(time_s);
  if (runtime_.clock_correction() == Seconds(0)) return;
  probe("control.clock_corrected");
  spdlog::warn("This machine's clock is {:+.0f} s off the cluster's time",
               -runtime_.clock_correction().count());
}

void ClusterClock::confirm() {
  is_confirmed_ = true;
  keep_steady();
}

bool ClusterClock::is_settled() const { return is_confirmed_ && runtime_.clock_correction() == Seconds(0); }

bool ClusterClock::in_doubt() const {
  return in_doubt_ || (is_confirmed_ &&
                       std::abs(runtime_.clock_correction().count() - stamped_correction_s_) > kToleranceS);
}

void ClusterClock::consult(const std::vector<Member>& workers, bool is_coordinator) {
  const Index all = std::ssize(workers);
  std::vector<Address> live;
  for (const Member& worker : workers) {
    if (worker.live) live.push_back(worker.address);
  }
  std::vector<double> leads_s;
  const auto read = [&](Index i) {
    const Instant asked_at = now();
    const auto reply = rpc_.call<pb::ClockReading>(live[i], pb::ReadClock(), Seconds(kToleranceS));
    if (reply && now() - asked_at < Seconds(kToleranceS))
      leads_s.push_back(lead_of(reply->message.unix_time_s()));
  };
  if (2 * std::ssize(live) < all || !for_each_index(std::ssize(live), kAskedAtOnce, read)) return;
  if (leads_s.empty()) return;

  std::ranges::sort(leads_s);
  if (2 * std::ssize(leads_s) == all) guess_by(leads_s);  // half of the workers may serve
  if (2 * std::ssize(leads_s) <= all) return;
  const Index half = ceil_div(all, Index(2));
  const double least_s = leads_s[half - 1], most_s = leads_s.end()[-half];
  if (least_s > most_s + kToleranceS) return guess_by(leads_s);  // the absent workers decide
  // Any time in between would do, so only one process may choose.
  if (!is_coordinator && most_s > least_s + kToleranceS) return guess_by(leads_s);
  keep_steady();
  const double time_s = runtime_.cluster_time_s(), lead_s = lead_of(time_s);
  const double step_s = std::min(std::max(lead_s, least_s), most_s) - lead_s;
  const auto is_at_target = [&](double each_s) { return std::abs(each_s - lead_s - step_s) <= kToleranceS; };
  const auto is_that_way = [&](double each_s) {
    return std::copysign(1., step_s) * (each_s - lead_s) > kToleranceS;
  };
  // Among clocks that all differ, the middle one changes with each worker that goes.
  const bool is_outvoted = std::ranges::count_if(leads_s, is_at_target) >= half ||
                           2 * std::ranges::count_if(leads_s, is_that_way) > all;
  if (std::abs(step_s) > kToleranceS && is_outvoted) {
    spdlog::warn("The cluster's time steps by {:+.0f} s, to that of most workers' clocks", step_s);
    adopt(time_s + step_s);
  }
  confirm();
}

// The cluster serves meanwhile, and begins pins. Of two middle clocks, the later cannot shorten one.
void ClusterClock::guess_by(const std::vector<double>& sorted_leads_s) {
  const double middle_s = sorted_leads_s[sorted_leads_s.size() / 2];
  const Index alike = std::ranges::count_if(
      sorted_leads_s, [&](double each_s) { return std::abs(each_s - middle_s) <= kToleranceS; });
  // Clocks that all differ say less than the time that was inherited.
  if (is_confirmed_ || (last_confirmed_s_ > 0 && 2 * alike < std::ssize(sorted_leads_s))) return;
  has_guessed_by_others_ = true;
  keep_steady();
  const double time_s = runtime_.cluster_time_s();
  const double step_s = middle_s - lead_of(time_s);
  if (std::abs(step_s) > kToleranceS) set_time(std::max(time_s + step_s, last_confirmed_s_));
}

std::string ClusterClock::stamp() {
  keep_steady();
  pb::Heartbeat beat;
  beat.set_cluster_time_s(runtime_.cluster_time_s());
  beat.set_clock_correction_s(stamped_correction_s_ = runtime_.clock_correction().count());
  if (!is_confirmed_) beat.set_is_unconfirmed(true), beat.set_last_confirmed_s(last_confirmed_s_);
  return beat.SerializeAsString();
}

void ClusterClock::inherit(const Entry& own_beat) {
  inherited_s_ = decode<pb::Heartbeat>(own_beat).clock_correction_s();
  guess_after(own_beat);
}

// The machine's clock may have been mended since, or have gone wrong. So the earliest possible time is taken.
void ClusterClock::guess_after(const Entry& beat) {
  if (is_confirmed_ || last_confirmed_in(beat) == 0) return;
  last_confirmed_s_ = last_confirmed_in(beat);
  if (has_guessed_by_others_) return;
  const double own_s = runtime_.unix_time_s(), corrected_s = own_s + inherited_s_;
  const auto is_possible = [&](double time_s) { return time_s >= last_confirmed_s_ - 2 * kToleranceS; };
  const auto [early_s, late_s] = std::minmax(own_s, corrected_s);
  set_time(is_possible(early_s) ? early_s : is_possible(late_s) ? late_s : last_confirmed_s_);
  keep_steady();
}

void ClusterClock::follow(const Entry& coordinators_beat, Instant asked_at, bool hint) {
  const auto before =
      std::exchange(last_look_, Look{coordinators_beat.key, coordinators_beat.modified, asked_at, hint});
  const auto beat = decode<pb::Heartbeat>(coordinators_beat);
  if (!hint) guess_after(coordinators_beat);
  is_disputed_ =
      beat.is_unconfirmed() && std::abs(beat.cluster_time_s() - runtime_.cluster_time_s()) > kOldestBeatS;
  if (beat.is_unconfirmed()) return void(in_doubt_ = false);
  const double stamped_s = beat.cluster_time_s();
  keep_steady();
  // Only a beat that was written between two looks has a known age.
  if (!before || before->key != coordinators_beat.key || before->modified >= coordinators_beat.modified)
    return;
  const double oldest_s = (runtime_.now() - before->asked_at).count();
  const auto agrees = [&](double time_s) {
    return time_s >= stamped_s - kToleranceS && time_s <= stamped_s + oldest_s + kToleranceS;
  };
  // One beat may have been held up by an election.
  const bool doubted_before = std::exchange(in_doubt_, !agrees(runtime_.cluster_time_s()));
  if (!in_doubt_) {
    if (!is_confirmed_) {  // the guess was right
      adopt(runtime_.cluster_time_s());
      in_doubt_ = runtime_.clock_correction() != Seconds(0);  // a heartbeat saves it for the next process
    }
    return confirm();
  }
  if (!doubted_before || before->hint) return;
  adopt(agrees(runtime_.unix_time_s()) ? runtime_.unix_time_s() : stamped_s);
  confirm();
}

}  // namespace farsolve::control
