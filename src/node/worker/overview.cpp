#include "node/worker/overview.hpp"

#include <algorithm>

namespace farsolve::node {
namespace {

constexpr Seconds kPatience{1};
// Longer than between two scrapes, since a slow answer serves only the next one.
constexpr Seconds kRecent{40};

}  // namespace

std::string_view WorkerView::state() const {
  if (!member.live) return "down";
  if (member.draining) return "draining";
  if (!effort) return "idle";
  const bool slow = effort->pace() > 0 && effort->pace() < kStragglerPace;
  return slow || effort->paused_s() > 0 ? "straggling" : "busy";
}

Overview::Overview(Runtime& runtime, Rpc& rpc, control::Membership& members, RequiredData& required_data,
                   UnfinishedJobs& unfinished, JobBoard board)
    : rpc_(rpc),
      members_(members),
      required_data_(required_data),
      unfinished_(unfinished),
      board_(std::move(board)),
      protection_source_{[this] {
        members_.quorum().check().value();
        const store::Protection protection = required_data_.protection(RequiredData::Reading::recent);
        protection_ = {now(), protection};
      }},
      scope_(runtime) {}

void Overview::freshen(std::initializer_list<Source*> sources) {
  for (Source* source : sources) {
    if (source->reading || (source->began && now() - *source->began < kInterval)) continue;
    source->began = now(), source->reading = true;
    scope_.spawn([this, source] {
      std::ignore = capture(source->read);  // the age of what is shown tells of it
      source->reading = false;
      read_.notify();
    });
  }
  for (const Source* source : sources) {
    const Seconds left = *source->began + kPatience - now();
    if (left > Seconds(0)) read_.wait_for(left, [&] { return !source->reading; });
  }
}

void Overview::read_efforts() {
  const std::vector<Member> workers = members_.workers();
  // Running jobs come first, and the oldest may be a deputy's.
  const bool one_runs = jobs_ && !jobs_->jobs.empty() && jobs_->jobs.front()->job.state() == pb::RUNNING &&
                        now() - jobs_->read_at < kRecent;
  const std::string name = one_runs ? jobs_->jobs.front()->job.coordinator() : members_.quorum().coordinator;
  const auto coordinator = std::ranges::find(workers, name, &Member::name);
  if (coordinator == workers.end()) return efforts_.reset();
  auto efforts = job::EffortMeter::ask(rpc_, coordinator->address);
  if (!efforts) return efforts_.reset();
  efforts_ = {now(), std::move(efforts).value()};
}

ClusterView Overview::cluster() {
  freshen({&protection_source_, &efforts_source_});
  std::map<std::string_view, const pb::Effort*> efforts;
  if (efforts_ && now() - efforts_->first < kRecent) {
    for (const pb::Effort& effort : efforts_->second.workers()) efforts[effort.worker()] = &effort;
  }
  ClusterView view{members_.self().name, members_.quorum(), members_.sites(), {}, {}};
  for (Member& member : members_.workers()) {
    const auto effort = member.live ? efforts.find(member.name) : efforts.end();
    view.workers.push_back(
        {std::move(member), effort == efforts.end() ? std::nullopt : std::optional(*effort->second)});
  }
  if (protection_ && now() - protection_->first < kRecent) view.protection = protection_->second;
  return view;
}

Result<std::shared_ptr<const BoardOfJobs>> Overview::jobs() {
  freshen({&jobs_source_});
  if (const Status quorum = members_.quorum().check(); !quorum) return paused_jobs(quorum.error());
  if (!jobs_ || now() - jobs_->read_at > kRecent)
    return error(Code::unavailable, "The voters have not answered yet.");
  return jobs_;
}

Result<std::shared_ptr<const BoardOfJobs>> Overview::paused_jobs(const Error& outage) const {
  // An empty list would say that there are no jobs.
  if (!jobs_ && unfinished_.all().empty()) return outage;
  BoardOfJobs board{.jobs = {}, .read_at = now(), .read_at_s = this_runtime().cluster_time_s()};
  for (const auto& [id, job] : unfinished_.all())
    board.jobs.push_back(std::make_shared<JobView>(paused(job, outage)));
  if (jobs_) {
    for (JobView view : jobs_->views()) {
      if (!control::has_ended(view.job.state()) || unfinished_.all().contains(view.job.id())) continue;
      view.job.clear_shared_with();  // it may have been unshared since
      board.jobs.push_back(std::make_shared<JobView>(std::move(view)));
    }
  }
  return std::make_shared<const BoardOfJobs>(std::move(board));
}

}  // namespace farsolve::node
