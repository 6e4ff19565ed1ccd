#include "control/membership/cluster_clock.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// For the time that a heartbeat takes to be written.
constexpr double kToleranceS = 2;

}  // namespace

std::string ClusterClock::stamp() const {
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
  if (agrees(runtime_.unix_time_s())) return runtime_.correct_clock({});

  const Seconds correction(stamped_s - runtime_.unix_time_s());
  probe("control.clock_corrected");
  spdlog::warn("This machine's clock is {:+.0f} s off the cluster's time", -correction.count());
  runtime_.correct_clock(correction);
}

}  // namespace farsolve::control
