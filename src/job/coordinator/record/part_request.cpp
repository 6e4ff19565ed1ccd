#include "job/coordinator/record/part_request.hpp"

#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/node.pb.h"
#include "farsolve/senders.pb.h"
#include "job/coordinator/record/missing_input.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kTimeToTell{3};  // longer than a pause

}  // namespace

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

bool PartRequest::have_senders_stopped(Instant& heard_at) const {
  const Instant asked_at = now();
  if (asked_at - heard_at <= kPatienceWithSenders) return false;
  std::vector<Member> workers = services_.directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  pb::AskHeardOfSenders question;
  question.set_job_id(job_.id());
  for_each_index(std::ssize(workers), std::max<Index>(1, std::ssize(workers)), [&](Index i) {
    const auto reply = services_.rpc.call<pb::HeardOfSenders>(workers[i].address, question, kTimeToTell);
    const bool has_heard =
        reply && reply->message.has_parts_silent_s() && reply->message.parts_silent_s() >= 0;
    if (has_heard && Seconds(reply->message.parts_silent_s()) < asked_at - heard_at)
      heard_at = asked_at - Seconds(reply->message.parts_silent_s());
  }).value();
  if (asked_at - heard_at > kPatienceWithSenders) return true;
  JobLog{job_.id(), job_.epoch()}.info("The lost parts are still arriving");
  return false;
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
