#include "node/worker/delegation.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/node.pb.h"
#include "job/coordinator/coordinator.hpp"
#include "matrix/models/models.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kReportInterval{1}, kGlance{0.4};
// Longer than an election. Without the voters it can move no checkpoint on, and another worker may.
constexpr Seconds kLongestWithoutVoters{15};
// A delegate is busy. Taking its job back costs an epoch, as its death would.
constexpr double kTimeoutsOfSilence = 1.5;

}  // namespace

Delegation::Delegation(job::Services services, control::Membership& members)
    : services_(services), members_(members), scope_(services.runtime) {
  service_ =
      services.rpc.serve<pb::Coordinate, pb::Coordinating>([this](const pb::Coordinate& request, Buffer) {
        With<pb::Coordinating> reply;
        reply.message.set_done(report(request.job_id(), request.epoch()));
        return reply;
      });
}

void Delegation::resign() {
  service_.reset();
  scope_.cancel();
  scope_.join();
}

Status Delegation::coordinate(const control::Admission& admission) {
  const auto chosen = capture([&] { return choose(admission); });
  if (!chosen) return chosen.error();
  const std::optional<Member> delegate = chosen.value();
  const std::string name = delegate ? delegate->name : members_.self().name;
  ++jobs_[name];
  const std::shared_ptr<void> uncount(nullptr, [&](void*) {
    if (--jobs_[name] == 0) jobs_.erase(name);
  });
  if (delegate) return capture([&] { see_through(admission, *delegate); });
  supersede(admission.job_id);
  JobLog{admission.job_id}.info("Coordinating it");
  return job::coordinate(services_, admission.job_id, admission.allocation,
                         [this] { members_.stand_aside(); });
}

// Only a job that has yet to begin gets one: so a job that kills its coordinators is counted in one place.
// But a coordinator must be able to run its job's model.
std::optional<Member> Delegation::choose(const control::Admission& admission) const {
  const auto job = services_.jobs.peek(admission.job_id);
  const auto is_able = [&](const Member& worker) {
    return !job || !job->matrix().has_computed() || matrix::may_run(worker, job->matrix().computed());
  };
  std::vector<Member> idle = sparing_voters(members_.workers());
  std::erase_if(idle, [&](const Member& worker) { return !worker.live || !is_able(worker); });
  if (!is_able(members_.self())) {
    if (idle.empty()) throw Failure(error(Code::unavailable, "no worker that can run its model is live"));
    return std::ranges::min(idle, {}, [this](const Member& worker) {
      return jobs_.contains(worker.name) ? jobs_.at(worker.name) : 0;
    });
  }
  if (!jobs_.contains(members_.self().name) || !job || job->state() != pb::QUEUED ||
      !job->attempts().empty() || job->retries() > 0 || job->n() < services_.settings.low_rank_from_n)
    return std::nullopt;
  std::erase_if(idle, [&](const Member& worker) { return worker.draining || jobs_.contains(worker.name); });
  if (idle.empty()) return std::nullopt;
  std::ranges::rotate(idle, idle.begin() + services_.runtime.random() % idle.size());
  return std::ranges::min(idle, {}, [&](const Member& worker) {
    return std::ranges::count(admission.allocation.low_rank.team(), worker.name);
  });
}

void Delegation::see_through(const control::Admission& admission, const Member& delegate) {
  pb::Coordinate request;
  request.set_job_id(admission.job_id);
  request.set_epoch(
      services_.jobs.appoint(admission.job_id, members_.self().name, delegate.name, admission.allocation)
          ->epoch());
  probe("node.delegate_appointed");
  const Seconds timeout =
      kReportInterval + Seconds(kTimeoutsOfSilence * services_.settings.failure_timeout_s);
  for (;;) {
    const auto reply = services_.rpc.call<pb::Coordinating>(delegate.address, request, timeout);
    if (reply && reply->message.done()) return;
    if (reply) continue;
    probe("node.delegate_failed");
    throw Failure(
        error(Code::unavailable, "its delegate {} failed: {}", delegate.name, reply.error().message));
  }
}

// Returns whether it is done. Running a job again, after its outcome was forgotten, is fenced.
bool Delegation::report(const std::string& job_id, Epoch appointment) {
  if (members_.is_coordinator()) throw Failure(error(Code::fenced, "it holds the role itself now"));
  if (!tasks_.contains(job_id) || tasks_.at(job_id)->appointment < appointment) {
    supersede(job_id);
    std::erase_if(tasks_, [](const auto& entry) { return entry.second->outcome.has_value(); });
    const auto task = tasks_[job_id] = std::make_shared<Task>();
    task->appointment = appointment;
    scope_.spawn([this, job_id, task] {
      task->outcome = act_as_delegate(job_id, *task);
      task->changed.notify();
      if (!task->superseded) std::ignore = services_.jobs.report_survival(job_id);
    });
  }
  const auto task = tasks_.at(job_id);
  if (!task->changed.wait_for(kReportInterval, [&] { return task->outcome.has_value(); })) return false;
  task->outcome->value();
  return true;
}

// The job table cannot tell two runs on one worker apart, and they would fence each other for ever.
void Delegation::supersede(const std::string& job_id) {
  const auto entry = tasks_.extract(job_id);
  if (entry.empty()) return;
  entry.mapped()->superseded = true;
  entry.mapped()->changed.notify();
}

Status Delegation::act_as_delegate(const std::string& job_id, Task& task) {
  JobLog{job_id}.info("Coordinating it, as a delegate");
  const auto stand_aside = [] {
    throw Failure(error(Code::unavailable, "most workers are out of its reach"));
  };
  const auto until_it_must_stop = [&] {
    for (Seconds unheard{}; !task.changed.wait_for(kGlance, [&] { return task.superseded; });) {
      const control::Quorum quorum = members_.quorum();
      unheard = quorum.etcd_answers ? Seconds(0) : unheard + kGlance;
      if (quorum.etcd_answers) quorum.check().value();
      if (unheard > kLongestWithoutVoters)
        throw Failure(error(Code::unavailable, "the voters are out of its reach"));
    }
    probe("node.delegate_superseded");
    throw Failure(error(Code::fenced, "job {} has been given to it again", job_id));
  };
  return race({[&] { job::coordinate(services_, job_id, {}, stand_aside).value(); }, until_it_must_stop});
}

}  // namespace farsolve::node
