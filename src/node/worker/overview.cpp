#include "node/worker/overview.hpp"

#include <algorithm>

namespace farsolve::node {
namespace {

constexpr Seconds kTimeout{1};
// Longer than between two scrapes, since a slow answer serves only the next one.
constexpr Seconds kRecent{40};

}  // namespace

std::string_view WorkerView::state() const {
  if (!member.live) return "down";
  if (member.draining) return "draining";
  if (!utilisation) return "idle";
  const bool slow = utilisation->pace() > 0 && utilisation->pace() < kStragglerPace;
  return slow || utilisation->paused_s() > 0 ? "straggling" : "busy";
}

Overview::Overview(Runtime& runtime, Rpc& rpc, control::Membership& members, RequiredData& required_data,
                   UnfinishedJobs& unfinished, JobCache job_cache, std::function<pb::Speeds()> read_speeds)
    : rpc_(rpc),
      members_(members),
      required_data_(required_data),
      unfinished_(unfinished),
      job_cache_(std::move(job_cache)),
      protection_source_{[this] {
        members_.quorum().check().value();
        const store::Protection protection = required_data_.protection(RequiredData::Reading::recent);
        protection_ = {now(), protection};
      }},
      speeds_source_{[this, read_speeds] { speeds_ = read_speeds(); }},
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
    const Seconds left = *source->began + kTimeout - now();
    if (left > Seconds(0)) read_.wait_for(left, [&] { return !source->reading; });
  }
}

void Overview::read_utilisations() {
  const std::vector<Member> workers = members_.workers();
  // Running jobs come first, and the oldest may be a delegate's.
  const bool one_runs = jobs_ && !jobs_->jobs.empty() && jobs_->jobs.front()->job.state() == pb::RUNNING &&
                        now() - jobs_->read_at < kRecent;
  const std::string name = one_runs ? jobs_->jobs.front()->job.coordinator() : members_.quorum().coordinator;
  const auto coordinator = std::ranges::find(workers, name, &Member::name);
  if (coordinator == workers.end()) return utilisations_.reset();
  auto utilisations = job::UtilisationMeter::ask(rpc_, coordinator->address);
  if (!utilisations) return utilisations_.reset();
  utilisations_ = {now(), std::move(utilisations).value()};
}

ClusterView Overview::cluster() {
  freshen({&protection_source_, &utilisations_source_, &speeds_source_});
  std::map<std::string_view, const pb::Utilisation*> utilisations;
  if (utilisations_ && now() - utilisations_->first < kRecent) {
    for (const pb::Utilisation& utilisation : utilisations_->second.workers())
      utilisations[utilisation.worker()] = &utilisation;
  }
  ClusterView view{members_.self().name, members_.quorum(), members_.sites(), {}, {}, speeds_};
  for (Member& member : members_.workers()) {
    const auto utilisation = member.live ? utilisations.find(member.name) : utilisations.end();
    view.workers.push_back({std::move(member), utilisation == utilisations.end()
                                                   ? std::nullopt
                                                   : std::optional(*utilisation->second)});
  }
  if (protection_ && now() - protection_->first < kRecent) view.protection = protection_->second;
  return view;
}

Result<std::shared_ptr<const JobListing>> Overview::jobs() {
  freshen({&jobs_source_});
  if (const Status quorum = members_.quorum().check(); !quorum) return paused_jobs(quorum.error());
  if (!jobs_ || now() - jobs_->read_at > kRecent)
    return error(Code::unavailable, "The voters have not answered yet.");
  return jobs_;
}

Result<std::shared_ptr<const JobListing>> Overview::paused_jobs(const Error& outage) const {
  // An empty list would say that there are no jobs.
  if (!jobs_ && unfinished_.all().empty()) return outage;
  JobListing job_cache{.jobs = {}, .read_at = now(), .read_at_s = this_runtime().cluster_time_s()};
  for (const auto& [id, job] : unfinished_.all())
    job_cache.jobs.push_back(std::make_shared<JobView>(paused(job, outage)));
  if (jobs_) {
    for (JobView view : jobs_->views()) {
      if (!control::has_ended(view.job.state()) || unfinished_.all().contains(view.job.id())) continue;
      view.job.clear_shared_with();  // it may have been unshared since
      job_cache.jobs.push_back(std::make_shared<JobView>(std::move(view)));
    }
  }
  return std::make_shared<const JobListing>(std::move(job_cache));
}

}  // namespace farsolve::node
