#include "job/coordinator/record/part_request.hpp"

#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/node.pb.h"
#include "job/coordinator/record/missing_input.hpp"

namespace farsolve::job {

void PartRequest::update(const std::function<void(pb::Job&)>& edit) {
  const auto change = [&](pb::Job& stored) { return edit(stored), Status(); };
  stored_ =
      services_.jobs.update_in_epoch(job_.id(), job_.epoch(), control::if_same_input(job_, change)).value();
}

// A sender's commit ends the request, even if it has taken some parts on trust.
void PartRequest::ask_for(const std::set<Index>& parts) {
  if (std::ranges::includes(asked_for_, parts)) {
    const auto hint = services_.jobs.peek(job_.id());
    if (!hint || hint->takes_parts_again() || hint->parts_requested_at_s() < stored_.parts_requested_at_s())
      return;
  }
  if (std::exchange(asked_for_, parts).empty()) {
    probe("solve.waited_for_senders");
    JobLog{job_.id(), job_.epoch()}.warn("Waiting for {} parts of A to be sent again", parts.size());
  }
  update([this](pb::Job& stored) {
    control::request_parts(stored, {asked_for_.begin(), asked_for_.end()});
    stored.set_reason(kWaitingForParts);
  });
  pb::JobNews news;  // for the workers at which its senders wait
  *news.mutable_job() = stored_;
  for (const Member& worker : worker_group_.members())
    services_.rpc.tell(worker.address, news, {}, Priority::urgent);
}

void PartRequest::withdraw() {
  if (!asked_for_.empty()) update([](pb::Job& stored) { control::stop_taking_parts(stored); });
  asked_for_.clear();
}

pb::Job PartRequest::give_up(const std::set<Index>& parts) {
  const std::string reason =
      reason_for({.matrix_parts = {parts.begin(), parts.end()}}, job_, services_.directory);
  update([&](pb::Job& stored) { control::pause(stored, pb::Pause::MISSING_INPUT, reason); });
  probe("solve.paused_for_input");
  JobLog{job_.id(), job_.epoch()}.warn("Paused. {}", reason);
  return stored_;
}

}  // namespace farsolve::job
