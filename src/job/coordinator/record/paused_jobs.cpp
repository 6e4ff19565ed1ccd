#include "job/coordinator/record/paused_jobs.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/record/missing_input.hpp"

namespace farsolve::job {
namespace {

// Whatever stops them later is not the job's doing.
void note_who_came_back(pb::Job& job, const Directory& directory) {
  for (const Member& worker : directory.workers()) {
    for (pb::Incarnation& lost : *job.mutable_recent_coordinators()) {
      if (worker.live && lost.worker() == worker.name) lost.set_came_back(true);
    }
  }
}

// Nothing if the job may run again.
std::optional<std::string> reason_to_stay_paused(const Services& services, const pb::Job& job) {
  if (job.pause().cause() == pb::Pause::PARITY_FIRST) return job.reason();
  if (job.pause().cause() == pb::Pause::MISSING_INPUT) {
    const MissingInput missing = find_missing_input(services.store, job);
    return missing.any() ? std::optional(reason_for(missing, job, services.directory)) : std::nullopt;
  }
  // Some of its coordinators were only out of reach.
  if (job.pause().cause() == pb::Pause::LOST_COORDINATORS && !control::has_outlived_too_many(job))
    return std::nullopt;
  if (control::retry_is_due(job) && control::may_risk_another_coordinator(job, services.directory.workers()))
    return std::nullopt;
  return job.reason();
}

}  // namespace

void review_paused_jobs(const Services& services) {
  for (const pb::Job& seen : services.jobs.paused().value()) {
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
