#include "node/jobs/job_cache.hpp"

#include <algorithm>

#include "control/jobs/provisional.hpp"

namespace farsolve::node {
namespace {

using control::has_ended;
using control::QueuePlace;

}  // namespace

JobCache::JobCache(control::JobTable& table, const control::Membership& members,
                   scheduler::ClusterProfiler& cluster_profiler, const Settings& settings)
    : table_(table), members_(members), cluster_profiler_(cluster_profiler), settings_(settings) {}

std::shared_ptr<const JobListing> JobCache::read() {
  members_.quorum().check().value();
  // A new generation may lack jobs that were not on record.
  if (std::exchange(generation_, members_.generation()) != members_.generation())
    jobs_.clear(), complete_to_ = table_size_ = 0, changes_due_ = now();

  JobListing listing{.jobs = {}, .read_at = now(), .read_at_s = this_runtime().cluster_time_s()};
  const std::vector<QueuePlace> queue = table_.queue().value();
  std::map<std::string, bool> outline;
  for (const QueuePlace& place : queue) outline[place.id] = place.running;
  if (outline != last_queue_ || now() >= changes_due_) read_changes();
  last_queue_ = std::move(outline);

  listing.jobs = in_queue(queue);
  std::ranges::move(outside_queue(), std::back_inserter(listing.jobs));
  listing.longest_stall = longest_stall(queue);
  return std::make_shared<JobListing>(std::move(listing));
}

void JobCache::read_changes() {
  Index created = 0;
  const auto take = [&](control::JobChanges page) {
    for (pb::Job& job : page.jobs) note(std::move(job));
    created += page.created;
    forget_the_oldest();
  };
  complete_to_ = std::max(complete_to_, table_.read_changes(complete_to_, take).value());
  table_size_ += created;
  changes_due_ = now() + Seconds(table_size_ / kRecordsScannedPerS);

  // An upload that expires leaves no record.
  const auto is_upload = [](const auto& entry) { return entry.second->job.state() == pb::UPLOADING; };
  if (std::ranges::none_of(jobs_, is_upload)) return;
  const std::vector<control::Upload> uploads = table_.uploads().value();
  std::erase_if(jobs_, [&](const auto& entry) {
    return is_upload(entry) && std::ranges::count(uploads, entry.first, &control::Upload::id) == 0;
  });
}

// Promise 3: nobody is shown an ending that the loss of the voters could undo. Its record changes once more
// when the store has it.
void JobCache::note(pb::Job job) {
  const std::string id = job.id();
  if (job.state() == pb::DELETED) {
    jobs_.erase(id);
  } else if (!has_ended(job.state()) || control::is_on_record(job)) {
    // Nor an acknowledgement.
    if (control::needs_record(job))
      job.mutable_provisional(), job.mutable_timing()->clear_acknowledged_at_s();
    jobs_[id] = std::make_shared<JobView>(JobView{std::move(job)});
  } else if (jobs_.contains(id) && !job.attempts().empty() &&
             jobs_.at(id)->job.attempts_size() == job.attempts_size()) {
    // The plot tells of no ending, and would otherwise be two readings old.
    JobView view = *jobs_.at(id);
    *view.job.mutable_attempts()->rbegin()->mutable_growth_curve() = job.attempts().rbegin()->growth_curve();
    jobs_[id] = std::make_shared<JobView>(std::move(view));
  }
}

std::vector<SharedView> JobCache::in_queue(const std::vector<QueuePlace>& queue) {
  if (queue.empty()) return {};
  std::map<std::string, scheduler::JobForecast> job_forecasts;
  const scheduler::Hardware hardware = cluster_profiler_.informed_hardware();
  const scheduler::Background background = cluster_profiler_.background(table_);
  offload(Lane::io, [&, workers = members_.workers()] {
    job_forecasts = scheduler::forecast(queue, workers, settings_, hardware, background);
  });
  std::vector<SharedView> views;
  for (const QueuePlace& place : queue) {
    const auto known = jobs_.find(place.id);
    if (known == jobs_.end() || has_ended(known->second->job.state())) continue;
    JobView view{known->second->job};
    if (place.running) *view.job.mutable_progress() = place.outline.progress();
    explain(view, job_forecasts[place.id]);
    views.push_back(known->second = std::make_shared<JobView>(std::move(view)));
  }
  return views;
}

std::vector<SharedView> JobCache::outside_queue() const {
  std::vector<SharedView> views;
  for (const auto& [id, view] : jobs_) {
    if (has_ended(view->job.state()) || !last_queue_.contains(id)) views.push_back(view);
  }
  std::ranges::stable_sort(views, {}, [](const SharedView& view) {
    return std::pair(has_ended(view->job.state()), -view->job.timing().ended_at_s());
  });
  return views;
}

void JobCache::forget_the_oldest() {
  for (Index ended = 0; const SharedView& view : outside_queue()) {
    if (has_ended(view->job.state()) && ++ended > kEndedKept) jobs_.erase(view->job.id());
  }
}

Seconds JobCache::longest_stall(const std::vector<QueuePlace>& queue) {
  std::map<std::string, Advance> earlier = std::exchange(advances_, {});
  Seconds longest{};
  for (const QueuePlace& place : queue) {
    if (!place.running) continue;
    // Not the phase, which a job that keeps recovering keeps changing.
    const pb::Progress& progress = place.outline.progress();
    const Advance latest{fmt::format("{}/{}", progress.step(), progress.steps()), now()};
    const Advance& advance = advances_[place.id] =
        earlier[place.id].mark == latest.mark ? earlier[place.id] : latest;
    longest = std::max<Seconds>(longest, now() - advance.at);
  }
  return longest;
}

}  // namespace farsolve::node
