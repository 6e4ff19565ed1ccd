#include "job/coordinator/record/stall_detector.hpp"

#include <cmath>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/record/missing_input.hpp"

namespace farsolve::job {
namespace {

// Time is counted in ticks, so that a pause of the coordinator itself is no stall.
constexpr Seconds kTick{0.5};
constexpr Index kStallsThatPause = 3;
// Looking for the input asks every worker, which the recovery from an ordinary fault should not wait for.
constexpr Index kFailuresThatRaiseDoubt = 3;
// A pause for input drops the job's tiles, so workers that are only restarting get this long.
constexpr Seconds kTimeoutForInput{10};
constexpr Seconds kTimeoutForRefusals{60};

// Nodes and links come back, and so does the quorum. A full disk or a broken record stays as it is.
bool may_pass(const Error& failure) {
  return failure.code == Code::unavailable || failure.code == Code::fenced;
}

// For how long it has held at every call.
Seconds time_since(std::optional<Instant>& since, bool holds) {
  since = holds ? std::optional(since.value_or(now())) : std::nullopt;
  return now() - since.value_or(now());
}

}  // namespace

StallDetector::Mark StallDetector::mark_of(const pb::Job& job) {
  const pb::Progress& progress = job.progress();
  return {job.attempts_size(),
          progress.step(),
          progress.flops(),
          progress.solved_rhs_count(),
          progress.result_waits(),
          progress.triangular_solves(),
          job.attempts().empty() ? 0 : job.attempts().rbegin()->skeleton_rounds(),
          progress.early().strips(),
          progress.early().tasks(),
          progress.saved_replies_size()};
}

// It doubles, so that a phase that is only slow gets to its end.
Seconds StallDetector::timeout() const {
  return Seconds(services_.settings.stall_timeout_s * std::exp2(double(standstill_.stalls)));
}

// Replaying lost tiles gets no further than before, and yet is no stall: any change counts here.
void StallDetector::watch(const pb::Job& job) {
  Mark latest = mark_of(job);
  Seconds still{};
  while (still < timeout()) {
    sleep_for(kTick);
    still = std::exchange(latest, mark_of(job)) == mark_of(job) ? still + kTick : Seconds(0);
    if (latest > furthest_) furthest_ = latest, standstill_ = {};
  }
  throw Failure(error(Code::unavailable, "the job made no progress for {:.0f} s", still.count()));
}

bool StallDetector::pause_if_hopeless(const pb::Job& job, const Error& failure, bool isolated) {
  if (mark_of(job) > furthest_) furthest_ = mark_of(job), standstill_ = {};
  if (now() - standstill_.since >= timeout()) count_stall(job);
  if (isolated) return false;
  if (++standstill_.failures >= kFailuresThatRaiseDoubt) {
    if (const auto lack = lasting_lack_of_input(job)) return pause(job, pb::Pause::MISSING_INPUT, *lack);
    if (standstill_.input_missing_since) return false;
  }
  const Seconds refused = time_since(standstill_.refused_since, !may_pass(failure));
  if (refused < kTimeoutForRefusals && standstill_.stalls < kStallsThatPause) return false;
  return pause(job, pb::Pause::REPEATED_FAILURE,
               fmt::format("It was set aside, because it keeps failing: {}. Its input is kept. It is tried "
                           "again, after a longer wait each time.",
                           failure.message));
}

void StallDetector::count_stall(const pb::Job& job) {
  probe("solve.job_stalled");
  standstill_.since = now();
  ++standstill_.stalls;
  const auto count = [](pb::Job& stored) -> Status {
    stored.set_stalls(stored.stalls() + 1);
    return {};
  };
  services_.jobs.update_in_epoch(job.id(), job.epoch(), control::if_same_input(job, count)).value();
}

std::optional<std::string> StallDetector::lasting_lack_of_input(const pb::Job& job) {
  const MissingInput missing = find_missing_input(services_.store, job);
  if (time_since(standstill_.input_missing_since, missing.any()) < kTimeoutForInput) return std::nullopt;
  return reason_for(missing, job, services_.directory);
}

bool StallDetector::pause(const pb::Job& job, pb::Pause::Cause cause, const std::string& reason) {
  const auto change = [&](pb::Job& stored) -> Status {
    control::pause(stored, cause, reason);
    return {};
  };
  services_.jobs.update_in_epoch(job.id(), job.epoch(), control::if_same_input(job, change)).value();
  probe(cause == pb::Pause::MISSING_INPUT ? "solve.paused_for_input" : "solve.paused_for_failures");
  JobLog{job.id(), job.epoch()}.warn("Paused. {}", reason);
  return true;
}

}  // namespace farsolve::job
