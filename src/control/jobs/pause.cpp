#include "control/jobs/pause.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "control/jobs/provisional.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// Coordinators lost in a row, with no new checkpoint between them. A job tends to kill them at one place,
// and chance at any.
constexpr Index kLostInOnePhase = 4;
constexpr Index kLostInAnyPhase = 7;
constexpr Index kLostWithOutages = 10;
constexpr Index kMostRemembered = 32;
constexpr Seconds kFirstBackoff{60};
constexpr Seconds kLongestBackoff{3600};
// Jobs share their coordinator. Retried together, the harmless ones would share the blame again.
constexpr double kJitter = 0.5;

Seconds least_backoff(Index retries) {
  return std::min(kLongestBackoff, kFirstBackoff * std::exp2(double(retries)));
}

Seconds backoff(Index retries) {
  return least_backoff(retries) * (1 + kJitter * this_runtime().random_fraction());
}

void note_loss_of_coordinator(pb::Job& job, const pb::Incarnation& successor) {
  if (job.recent_coordinators().empty()) return;
  pb::Incarnation& last = *job.mutable_recent_coordinators()->rbegin();
  const double last_saved_s = job.timing().started_at_s() + job.timing().solve_s();
  // As in a power cut, or when the only worker that is left keeps restarting. That says less about the job.
  const bool both_went_down = successor.started_at_s() > std::max(last.took_job_at_s(), last_saved_s);
  if (last.worker() != job.coordinator() || both_went_down) return;
  // Until a coordinator has saved the record, the phase in it is its predecessor's.
  last.set_lost_in_phase(last_saved_s > last.took_job_at_s() ? job.progress().phase() : "taking over");
}

// Whoever appoints a delegate knows the worker, and not which of its processes will get the job.
bool is_same_process(const pb::Incarnation& listed, const pb::Incarnation& own) {
  if (listed.number() != 0) return listed.number() == own.number();
  return listed.worker() == own.worker() && own.started_at_s() <= listed.took_job_at_s();
}

Index saved_rhs_count(const pb::Job& job) {
  Index count = 0;
  for (const pb::SavedBatch& batch : job.progress().saved_batches()) count += batch.count();
  return count;
}

}  // namespace

void pause(pb::Job& job, pb::Pause::Cause cause, const std::string& reason) {
  job.set_state(pb::QUEUED);
  job.set_reason(reason);
  job.clear_coordinator();
  job.mutable_progress()->clear_phase();
  job.mutable_progress()->set_step(job.progress().checkpoint_step());
  job.mutable_pause()->set_cause(cause);
  if (cause == pb::Pause::MISSING_INPUT) return request_parts(job);
  if (cause == pb::Pause::PARITY_FIRST) return;
  job.mutable_pause()->set_retry_at_s(this_runtime().cluster_time_s() + backoff(job.retries()).count());
  job.set_retries(job.retries() + 1);
}

// A wait that is longer than any backoff means that the clock has been set back since.
bool retry_is_due(const pb::Job& job) {
  const Seconds left(job.pause().retry_at_s() - this_runtime().cluster_time_s());
  return left <= Seconds(0) || left > 2 * least_backoff(job.retries() - 1);
}

void resume(pb::Job& job) {
  job.clear_pause();
  job.clear_reason();
  stop_taking_parts(job);
}

// Where nothing restarts the workers, a deadly job would take all of them in the end. But they may have died
// by chance, and then the job must end while they are a minority. If all have come back, so will the next.
bool may_risk_another_coordinator(const pb::Job& job, const std::vector<Member>& workers) {
  const auto& recent = job.recent_coordinators();
  const auto may_be_its_victim = [&](const Member& worker) {
    const auto is_it = [&](const pb::Incarnation& lost) {
      return lost.worker() == worker.name && !lost.came_back();
    };
    return !worker.live && (recent.size() >= kMostRemembered || std::ranges::any_of(recent, is_it));
  };
  const Index victims = std::ranges::count_if(workers, may_be_its_victim);
  const Index down = std::ranges::count(workers, false, &Member::live);
  return recent.size() < kLostInOnePhase || victims == 0 || 2 * (down + 1) <= std::ssize(workers);
}

// A harmless job and a deadly one can have the same record. The promise comes first: no covered fault holds a
// job up.
bool may_retry(const pb::Job& job, const std::vector<Member>& workers) {
  if (!retry_is_due(job)) return false;
  if (may_risk_another_coordinator(job, workers)) return true;
  std::set<std::string> sites;
  for (const Member& worker : workers) {
    if (!worker.live) sites.insert(worker.site);
  }
  return 2 * std::ranges::count(workers, false, &Member::live) < std::ssize(workers) || sites.size() == 1;
}

bool has_outlived_too_many(const pb::Job& job) {
  std::map<std::string, Index> losses;
  for (const pb::Incarnation& lost : job.recent_coordinators()) {
    if (lost.has_lost_in_phase() && ++losses[lost.lost_in_phase()] == kLostInOnePhase) return true;
  }
  const auto& recent = job.recent_coordinators();
  return std::ranges::count_if(recent, &pb::Incarnation::has_lost_in_phase) >= kLostInAnyPhase ||
         recent.size() >= kLostWithOutages;
}

void hand_to(pb::Job& job, const pb::Incarnation& coordinator) {
  const auto& recent = job.recent_coordinators();
  const auto is_it = [&](const pb::Incarnation& listed) { return is_same_process(listed, coordinator); };
  if (std::ranges::any_of(recent, is_it)) return;
  if (job.state() == pb::RUNNING) note_loss_of_coordinator(job, coordinator);
  if (job.state() != pb::RUNNING || !has_outlived_too_many(job)) {
    *job.add_recent_coordinators() = coordinator;
    if (recent.size() > kMostRemembered) job.mutable_recent_coordinators()->DeleteSubrange(0, 1);
    return;
  }
  pause(job, pb::Pause::LOST_COORDINATORS,
        fmt::format(
            "It was set aside, because it may be what stopped its last {} coordinators ({}). Its "
            "input is kept. It is tried again, after a longer wait each time. If half of the workers are "
            "down, at several sites, it waits for them: then start one, remove one "
            "that is gone for good, or cancel the job.",
            recent.size(), fmt::join(recent | std::views::transform(&pb::Incarnation::worker), ", ")));
}

void hand_to_delegate(pb::Job& job, const std::string& worker) {
  if (job.recent_coordinators_size() == kMostRemembered)
    job.mutable_recent_coordinators()->DeleteSubrange(0, 1);
  pb::Incarnation& delegate = *job.add_recent_coordinators();
  delegate.set_worker(worker);
  delegate.set_took_job_at_s(this_runtime().cluster_time_s());
}

void note_survival(pb::Job& job, const pb::Incarnation& coordinator) {
  auto& recent = *job.mutable_recent_coordinators();
  const auto entry = std::ranges::find_if(
      recent, [&](const pb::Incarnation& listed) { return is_same_process(listed, coordinator); });
  if (entry != recent.end()) recent.erase(entry);
}

void note_progress(const pb::Job& before, pb::Job& after) {
  if (after.attempts_size() <= before.attempts_size() &&
      after.progress().checkpoint_step() <= before.progress().checkpoint_step() &&
      saved_rhs_count(after) <= saved_rhs_count(before))
    return;
  auto& recent = *after.mutable_recent_coordinators();
  if (recent.size() > 1) recent.DeleteSubrange(0, recent.size() - 1);
  after.clear_retries();
}

}  // namespace farsolve::control
