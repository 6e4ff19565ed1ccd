#include "node/worker/delegation.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/coordinator.hpp"
#include "job/coordinator/remembered_blocks.hpp"
#include "matrix/models/models.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kReportInterval{1}, kGlance{0.4};
// Longer than an election. Without the voters it can move no checkpoint on, and another worker may.
constexpr Seconds kLongestWithoutVoters{15};
// A delegate is busy. Taking its job back costs an epoch, as its death would.
constexpr double kTimeoutsOfSilence = 1.5;
constexpr Seconds kFailureRemembered{60};
constexpr Index kMostSilentDelegates = 5;
constexpr Index kLargeOverLowRank = 8, kWorkersToSpare = 32;

bool is_able(const Member& worker, const pb::Job& job) {
  return !job.matrix().has_computed() || matrix::may_run(worker, job.matrix().computed());
}

// As a rule only a job that has yet to begin gets a delegate: so a job that kills its coordinators is counted
// in one place.
bool has_yet_to_begin(const pb::Job& job) {
  return job.state() == pb::QUEUED && job.attempts().empty() && job.retries() == 0;
}

bool is_large(const pb::Job& job, const std::vector<Member>& workers, const Settings& settings) {
  return job.n() / kLargeOverLowRank >= settings.low_rank_from_n &&
         std::ranges::count(workers, true, &Member::live) >= kWorkersToSpare;
}

// A large job keeps its coordinator so busy that one pause can depose it, and with it all else that it
// coordinates (journal/4322). One that has lost two in a row comes back to the role's holder.
bool would_burden(const pb::Job& job, const std::vector<Member>& workers, const Settings& settings) {
  return is_large(job, workers, settings) && job.matrix_of().empty() && job.retries() == 0 &&
         job.recent_coordinators_size() <= 1 &&
         (job.state() == pb::QUEUED || job.reserved_for() == pb::LOW_RANK);
}

}  // namespace

Delegation::Delegation(job::Services services, control::Membership& members, AfterRun after_run)
    : services_(services), members_(members), after_run_(std::move(after_run)), scope_(services.runtime) {
  service_ =
      services.rpc.serve<pb::Coordinate, pb::Coordinating>([this](const pb::Coordinate& request, Buffer) {
        With<pb::Coordinating> reply;
        reply.message.set_done(report(request));
        return reply;
      });
}

void Delegation::resign() {
  service_.reset();
  scope_.cancel();
  scope_.join();
}

Status Delegation::coordinate(const control::Admission& admission) {
  const std::string& id = admission.job_id;
  auto job = services_.jobs.recall(id);
  if (!job || job->state() == pb::UPLOADING) job = services_.jobs.get(id);
  if (!job) return job.error();

  const std::string predecessor = predecessor_of(job.value());
  const std::optional<Member> earlier = earlier_delegate(job.value());
  const auto chosen =
      capture([&] { return earlier ? *earlier : host_for(job.value(), admission.allocation, predecessor); });
  if (!chosen) return chosen.error();
  const Member& worker = chosen.value();
  const auto host = hosts_.try_emplace(control::name_of_entries(job->matrix()), Host{worker}).first;
  require(host->second.worker.name == worker.name, "the jobs on a matrix have one coordinator");
  ++host->second.jobs, ++jobs_[worker.name];
  const std::shared_ptr<void> uncount(nullptr, [&](void*) {
    if (--jobs_[worker.name] == 0) jobs_.erase(worker.name);
    if (--host->second.jobs == 0) hosts_.erase(host), host_left_.notify();
  });

  if (earlier) {
    probe("node.delegate_kept");
    pb::Coordinate request;
    request.set_job_id(id);
    request.set_epoch(job->first_epoch());
    request.set_only_asks(true);
    return capture([&] { await_ending(request, worker); });
  }
  // A job that this worker cannot take back would never show it that the others are out of its reach.
  if (!is_able(members_.self(), job.value()) && silent_delegates_ >= kMostSilentDelegates) {
    silent_delegates_ = 0;
    members_.stand_aside();
  }
  if (worker.name != members_.self().name) return capture([&] { see_through(admission, worker); });
  supersede(id);
  JobLog{id}.info("Coordinating it");
  const Status outcome =
      job::coordinate(services_, id, admission.allocation, [this] { members_.stand_aside(); });
  after_run_(id);
  prepare_for_load_cases(id);
  return outcome;
}

void Delegation::prepare_for_load_cases(const std::string& job_id) {
  scope_.spawn([this, job_id] {
    std::ignore = capture([&] {
      if (std::ssize(members_.workers()) < kWorkersToSpare) return;
      const pb::Job job = services_.jobs.recall(job_id).value();
      if (job.state() == pb::SOLVED && job.reserved_for() == pb::LOW_RANK && !job.matrix().has_computed() &&
          is_large(job, members_.workers(), services_.settings))
        job::remember_blocks(services_, job);
    });
  });
}

// The death of the role's holder need not disturb a job that it had given to another.
std::optional<Member> Delegation::earlier_delegate(const pb::Job& job) {
  std::erase_if(failed_at_, [](const auto& entry) { return now() - entry.second > kFailureRemembered; });
  if (job.state() != pb::RUNNING || !job.run_by_delegate() || failed_at_.contains(job.id()))
    return std::nullopt;
  const auto host = hosts_.find(control::name_of_entries(job.matrix()));
  if (host != hosts_.end() && host->second.worker.name != job.coordinator()) return std::nullopt;
  for (const Member& worker : members_.workers()) {
    if (worker.live && worker.name == job.coordinator()) return worker;
  }
  return std::nullopt;
}

// Whoever coordinated the low-rank solve of a large load case's matrix. Only its site has the factors ready
// for triangular solves, and another would take longer to fetch them than all the solves take.
std::string Delegation::predecessor_of(const pb::Job& job) const {
  if (job.affinity().factored_by() != pb::LOW_RANK || !is_large(job, members_.workers(), services_.settings))
    return {};
  const auto lender = services_.jobs.recall(job.matrix_of());
  return lender ? lender->coordinator() : "";
}

Member Delegation::host_for(const pb::Job& job, const control::Allocation& allocation,
                            const std::string& predecessor) {
  const Member& self = members_.self();
  for (const std::string matrix = control::name_of_entries(job.matrix()); hosts_.contains(matrix);) {
    Host& host = hosts_.at(matrix);
    if (host.worker.name == self.name || (has_yet_to_begin(job) && !host.is_closing)) return host.worker;
    host.is_closing = true;
    host_left_.wait([&] { return !hosts_.contains(matrix) || !hosts_.at(matrix).is_closing; });
    if (!hosts_.contains(matrix) && is_able(self, job)) return self;
  }
  const bool may_delegate = has_yet_to_begin(job) || !is_able(self, job) ||
                            would_burden(job, members_.workers(), services_.settings);
  return may_delegate ? choose(job, allocation, predecessor) : self;
}

Member Delegation::choose(const pb::Job& job, const control::Allocation& allocation,
                          const std::string& predecessor) const {
  const bool must_delegate = !is_able(members_.self(), job);
  std::vector<Member> able = sparing_voters(members_.workers());
  const auto known = std::ranges::find(able, predecessor, &Member::name);
  const std::string site = known != able.end() ? known->site : job.matrix().kept_at_site();
  std::erase_if(able, [&](const Member& worker) {
    return !worker.live || (worker.draining && !must_delegate) || !is_able(worker, job);
  });
  if (able.empty() && must_delegate)
    throw Failure(error(Code::unavailable, "no worker that can run its model is live"));
  if (control::is_small(job) && allocation.workers.size() == 1 && allocation.method == pb::DENSE) {
    const auto solver = std::ranges::find(able, allocation.workers.front(), &Member::name);
    if (solver != able.end()) return *solver;
  }
  // The links to the other sites are slow, and the factors gather near their coordinator.
  const bool has_site = std::ranges::count(able, site, &Member::site) > 0;
  if (has_site) std::erase_if(able, [&](const Member& worker) { return worker.site != site; });
  const bool is_burden = would_burden(job, members_.workers(), services_.settings);
  if (is_burden)
    std::erase_if(able, [&](const Member& worker) {
      return worker.name == members_.self().name || worker.name == job.coordinator();
    });
  const bool pays = is_burden || (has_site && site != members_.self().site) ||
                    (jobs_.contains(members_.self().name) && job.n() >= services_.settings.low_rank_from_n);
  if (able.empty() || !(pays || must_delegate)) return members_.self();
  std::ranges::rotate(able, able.begin() + services_.runtime.random() % able.size());
  return std::ranges::min(able, {}, [&](const Member& worker) {
    return std::tuple(jobs_.contains(worker.name) ? jobs_.at(worker.name) : 0, worker.name != predecessor,
                      std::ranges::count(allocation.low_rank.team(), worker.name));
  });
}

void Delegation::see_through(const control::Admission& admission, const Member& delegate) {
  pb::Coordinate request;
  request.set_job_id(admission.job_id);
  *request.mutable_job() =
      services_.jobs.appoint(admission.job_id, members_.self().name, delegate.name, admission.allocation)
          .value();
  request.set_epoch(request.job().epoch());
  request.set_disk_mark(delegate.disk_mark);
  if (request.job().first_epoch() != request.epoch())
    request.clear_job();  // a take-over is counted by an epoch
  probe("node.delegate_appointed");
  await_ending(std::move(request), delegate);
}

void Delegation::await_ending(pb::Coordinate request, const Member& delegate) {
  const Seconds timeout =
      kReportInterval + Seconds(kTimeoutsOfSilence * services_.settings.failure_timeout_s);
  for (;; request.clear_job()) {
    const auto reply = services_.rpc.call<pb::Coordinating>(delegate.address, request, timeout);
    silent_delegates_ = reply ? 0 : silent_delegates_ + 1;
    if (reply && reply->message.done()) return;
    if (reply) continue;
    probe("node.delegate_failed");
    failed_at_[request.job_id()] = now();
    throw Failure(
        error(Code::unavailable, "its delegate {} failed: {}", delegate.name, reply.error().message));
  }
}

// Returns whether it is done. Running a job again, after its outcome was forgotten, is fenced.
bool Delegation::report(const pb::Coordinate& request) {
  const std::string& job_id = request.job_id();
  const Epoch appointment = request.epoch();
  if (!tasks_.contains(job_id) || tasks_.at(job_id)->appointment < appointment) {
    if (request.only_asks()) throw Failure(error(Code::unavailable, "it no longer has the job"));
    if (members_.is_coordinator()) throw Failure(error(Code::fenced, "it holds the role itself now"));
    supersede(job_id);
    std::erase_if(tasks_, [](const auto& entry) { return entry.second->outcome.has_value(); });
    const auto task = tasks_[job_id] = std::make_shared<Task>();
    task->appointment = appointment;
    scope_.spawn([this, request, task] {
      const std::string& id = request.job_id();
      task->outcome = act_as_delegate(request, *task);
      task->changed.notify();
      if (task->superseded) return;
      after_run_(id);
      prepare_for_load_cases(id);
      if (const auto job = services_.jobs.recall(id); !job || !control::has_ended(job->state()))
        std::ignore = services_.jobs.report_survival(id, members_.self().name);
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

Status Delegation::act_as_delegate(const pb::Coordinate& request, Task& task) {
  const std::string& job_id = request.job_id();
  const bool is_for_this_process = request.has_job() && request.disk_mark() == members_.self().disk_mark;
  const auto appointed = is_for_this_process ? std::optional(request.job()) : std::nullopt;
  JobLog{job_id}.info("Coordinating it, as a delegate");
  Scope look_ahead;  // the roll call will recall the queue, once the factors are found
  if (!request.job().matrix_of().empty())
    look_ahead.spawn([&] { std::ignore = services_.jobs.queue(control::Freshness::hint, {job_id}); });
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
  return race(
      {[&] { job::coordinate(services_, job_id, {}, stand_aside, appointed).value(); }, until_it_must_stop});
}

}  // namespace farsolve::node
