#include "job/coordinator/record/paused_jobs.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/record/missing_input.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kPingTimeout{1};
constexpr Index kPingsAtOnce = 8;
// With no progress between them, and all but the first few in retries of its own, over hours. That is no
// chance.
constexpr Index kDeadlyInOnePhase = 12, kDeadlyInAnyPhase = 24;

bool is_deadly(const pb::Job& job) {
  std::map<std::string, Index> by_phase;
  for (Index all = 0; const pb::Incarnation& lost : job.recent_coordinators()) {
    if (!lost.has_lost_in_phase()) continue;
    if (++by_phase[lost.lost_in_phase()] == kDeadlyInOnePhase || ++all == kDeadlyInAnyPhase) return true;
  }
  return false;
}

void fail_as_deadly(const Services& services, const pb::Job& seen) {
  const auto fail = [&](pb::Job& job) -> Status {
    if (!control::is_paused(job) || job.epoch() != seen.epoch() || !is_deadly(job)) return {};
    control::resume(job);
    job.set_state(pb::FAILED);
    job.set_reason(
        fmt::format("it has stopped {} coordinators in a row, and is not tried again; their logs may say "
                    "why, such as that of {}",
                    job.recent_coordinators_size(), job.recent_coordinators().rbegin()->worker()));
    return {};
  };
  services.jobs.update(seen.id(), fail).value();
}

// Whatever stops them later is not the job's doing.
void note_who_came_back(pb::Job& job, const Directory& directory) {
  for (const Member& worker : directory.workers()) {
    for (pb::Incarnation& lost : *job.mutable_recent_coordinators()) {
      if (worker.live && lost.worker() == worker.name) lost.set_came_back(true);
    }
  }
}

// The same during the pause, since they may crash by chance before it ends. The latest victim can still be
// listed as live, so each is asked.
void look_for_victims_that_are_back(const Services& services, const pb::Job& seen) {
  std::vector<pb::Incarnation> lost;
  std::ranges::remove_copy_if(seen.recent_coordinators(), std::back_inserter(lost),
                              &pb::Incarnation::came_back);
  const std::vector<Member> workers = services.directory.workers();
  std::set<std::uint64_t> back;
  for_each_index(std::ssize(lost), kPingsAtOnce, [&](Index i) {
    const auto worker = std::ranges::find(workers, lost[i].worker(), &Member::name);
    if (worker != workers.end() && worker->live &&
        services.rpc.call<wire::Done>(worker->address, wire::Ping(), kPingTimeout))
      back.insert(lost[i].number());
  }).value();
  if (back.empty()) return;
  const auto note = [&](pb::Job& job) -> Status {
    if (!control::is_paused(job) || job.epoch() != seen.epoch()) return {};
    for (pb::Incarnation& victim : *job.mutable_recent_coordinators()) {
      if (back.contains(victim.number())) victim.set_came_back(true);
    }
    return {};
  };
  services.jobs.update(seen.id(), note).value();
}

// Nothing if the job may run again.
std::optional<std::string> reason_to_stay_paused(const Services& services, const pb::Job& job) {
  if (job.pause().cause() == pb::Pause::PARITY_FIRST || job.awaits_owner()) return job.reason();
  if (job.pause().cause() == pb::Pause::MISSING_INPUT) {
    const MissingInput missing = find_missing_input(services.store, job);
    return missing.any() ? std::optional(reason_for(missing, job, services.directory)) : std::nullopt;
  }
  // Some of its coordinators were only out of reach.
  if (job.pause().cause() == pb::Pause::LOST_COORDINATORS && !control::has_outlived_too_many(job))
    return std::nullopt;
  if (control::may_retry(job, services.directory.workers())) return std::nullopt;
  return job.reason();
}

}  // namespace

void review_paused_jobs(const Services& services) {
  for (const pb::Job& seen : services.jobs.paused().value()) {
    if (seen.pause().cause() == pb::Pause::LOST_COORDINATORS) look_for_victims_that_are_back(services, seen);
    // Those that were only out of reach have had the pause to say so.
    if (seen.pause().cause() == pb::Pause::LOST_COORDINATORS && is_deadly(seen) &&
        control::retry_is_due(seen)) {
      fail_as_deadly(services, seen);
      continue;
    }
    const auto reason = reason_to_stay_paused(services, seen);
    if (reason == seen.reason()) continue;
    const auto change = [&](pb::Job& job) -> Status {
      if (!control::is_paused(job) || job.epoch() != seen.epoch()) return {};
      if (job.pause().cause() != seen.pause().cause()) return {};
      if (!reason) note_who_came_back(job, services.directory);
      reason ? job.set_reason(*reason) : control::resume(job);
      return {};
    };
    services.jobs.update(seen.id(), change).value();
    if (reason) continue;
    probe("solve.resumed_paused_job");
    JobLog{seen.id()}.info("No longer paused");
  }
}

}  // namespace farsolve::job
