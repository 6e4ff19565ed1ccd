#include "control/jobs/awaiting_owner.hpp"

namespace farsolve::control {

void await_owner(pb::Job& job) {
  require(job.state() == pb::QUEUED, "only a queued job can wait for its owner");
  job.set_awaits_owner(true);
  job.mutable_pause()->set_cause(pb::Pause::RESTORED);
  job.set_reason(
      "It was restored from a backup in which it had not ended, so it may have been solved since. If you "
      "have its x, cancel it. Otherwise repeat the command that submitted it, and it runs.");
}

Status stop_awaiting_owner(pb::Job& job) {
  if (!job.awaits_owner() || has_ended(job.state())) return {};
  job.clear_awaits_owner();
  resume(job);
  return {};
}

}  // namespace farsolve::control
