#include "control/membership/cluster_clock.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// For the time that a heartbeat takes to be written.
constexpr double kToleranceS = 2;

}  // namespace

void ClusterClock::keep_steady() {
  const double latest_s = lead_s(), jump_s = latest_s - std::exchange(lead_s_, latest_s);
  if (std::abs(jump_s) <= kToleranceS) return;
  probe("control.clock_jumped");
  spdlog::warn("This machine's clock has jumped by {:+.0f} s", jump_s);
  runtime_.correct_clock(runtime_.clock_correction() - Seconds(jump_s));
  has_jumped_ = in_doubt_ = true;
  if (std::abs(runtime_.clock_correction().count()) <= kToleranceS) trust_machine();
}

void ClusterClock::trust_machine() {
  runtime_.correct_clock({});
  lead_s_ = lead_s();
  has_jumped_ = false;
}

void ClusterClock::consult(const std::vector<Entry>& beats, const std::vector<Member>& workers) {
  const auto agrees = [&](const Entry& beat) {
    const double correction_s = decode<pb::Heartbeat>(beat).clock_correction_s();
    return std::ranges::binary_search(workers, kBeats.name(beat), {}, &Member::name) &&
           std::abs(correction_s - runtime_.clock_correction().count()) <= kToleranceS;
  };
  if (2 * std::ranges::count_if(beats, agrees) > std::ssize(workers)) trust_machine();
}

std::string ClusterClock::stamp() {
  keep_steady();
  pb::Heartbeat beat;
  beat.set_cluster_time_s(runtime_.cluster_time_s());
  beat.set_clock_correction_s(runtime_.clock_correction().count());
  return beat.SerializeAsString();
}

void ClusterClock::inherit(const Entry& own_beat) {
  runtime_.correct_clock(Seconds(decode<pb::Heartbeat>(own_beat).clock_correction_s()));
}

void ClusterClock::follow(const Entry& coordinators_beat, Instant asked_at, bool hint) {
  const auto before =
      std::exchange(last_look_, Look{coordinators_beat.key, coordinators_beat.modified, asked_at, hint});
  // Only a beat that was written between two looks has a known age.
  if (!before || before->key != coordinators_beat.key || before->modified >= coordinators_beat.modified)
    return;
  const double stamped_s = decode<pb::Heartbeat>(coordinators_beat).cluster_time_s();
  const double oldest_s = (runtime_.now() - before->asked_at).count();
  const auto agrees = [&](double time_s) {
    return time_s >= stamped_s - kToleranceS && time_s <= stamped_s + oldest_s + kToleranceS;
  };
  // One beat may have been held up by an election.
  const bool doubted_before = std::exchange(in_doubt_, !agrees(runtime_.cluster_time_s()));
  if (!in_doubt_ || !doubted_before || before->hint) return;
  if (agrees(runtime_.unix_time_s())) return trust_machine();

  const Seconds correction(stamped_s - runtime_.unix_time_s());
  lead_s_ = lead_s();  // a jump during this look is made up for now
  probe("control.clock_corrected");
  spdlog::warn("This machine's clock is {:+.0f} s off the cluster's time", -correction.count());
  runtime_.correct_clock(correction);
}

}  // namespace farsolve::control
