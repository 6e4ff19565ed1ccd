#include "node/job_board.hpp"

#include <algorithm>

namespace farsolve::node {
namespace {

using control::has_ended;
using control::QueuePlace;

// A voter looks at every record to find those that changed, so a large table is asked less often. The queue
// shows meanwhile how the running jobs get on, and when one comes or goes.
constexpr double kRecordsScannedPerS = 500;

}  // namespace

JobBoard::JobBoard(control::JobTable& table, const control::Membership& members, solve::Gauge& gauge,
                   const Settings& settings)
    : table_(table), members_(members), gauge_(gauge), settings_(settings) {}

std::shared_ptr<const BoardOfJobs> JobBoard::read() {
  members_.quorum().check().value();
  // A rebuilt etcd counts its revisions afresh.
  if (std::exchange(lineage_, members_.lineage()) != members_.lineage())
    jobs_.clear(), complete_to_ = table_size_ = 0, changes_due_ = now();

  BoardOfJobs board{.jobs = {}, .read_at = now(), .read_at_s = this_runtime().cluster_time_s()};
  const std::vector<QueuePlace> queue = table_.queue().value();
  std::vector<std::pair<std::string, bool>> outline;
  for (const QueuePlace& place : queue) outline.emplace_back(place.id, place.running);
  if (outline != last_queue_ || now() >= changes_due_) read_changes();
  last_queue_ = std::move(outline);

  board.jobs = in_queue(queue);
  std::ranges::move(outside_queue(), std::back_inserter(board.jobs));
  board.longest_stall = longest_stall(queue);
  return std::make_shared<BoardOfJobs>(std::move(board));
}

void JobBoard::read_changes() {
  control::JobChanges changes = table_.peek_changes(complete_to_).value();
  for (pb::Job& job : changes.jobs) note(std::move(job));
  complete_to_ = std::max(complete_to_, changes.revision);
  table_size_ += changes.created;
  changes_due_ = now() + Seconds(table_size_ / kRecordsScannedPerS);

  // An upload that expires leaves no record.
  const auto is_upload = [](const auto& entry) { return entry.second.state() == pb::UPLOADING; };
  if (std::ranges::none_of(jobs_, is_upload)) return;
  const std::vector<control::Upload> uploads = table_.uploads().value();
  std::erase_if(jobs_, [&](const auto& entry) {
    return is_upload(entry) && std::ranges::count(uploads, entry.first, &control::Upload::id) == 0;
  });
}

// Promise 3: nobody is shown an ending that the loss of the voters could undo. Its record changes once more
// when the store has it.
void JobBoard::note(pb::Job job) {
  const std::string id = job.id();
  if (job.state() == pb::DELETED) {
    jobs_.erase(id);
  } else if (!has_ended(job.state()) || job.recorded_state() == job.state()) {
    jobs_[id] = std::move(job);
  }
}

std::vector<JobView> JobBoard::in_queue(const std::vector<QueuePlace>& queue) {
  if (queue.empty()) return {};
  std::map<std::string, solve::Outlook> outlooks;
  offload(Lane::io, [&, workers = members_.workers(), hardware = gauge_.hardware()] {
    outlooks = solve::forecast(queue, workers, settings_, hardware);
  });
  std::vector<JobView> views;
  for (const QueuePlace& place : queue) {
    const auto known = jobs_.find(place.id);
    if (known == jobs_.end() || has_ended(known->second.state())) continue;
    if (place.running) *known->second.mutable_progress() = place.outline.progress();
    explain(views.emplace_back(known->second), outlooks[place.id]);
  }
  return views;
}

// Also forgets the jobs that ended longest ago.
std::vector<JobView> JobBoard::outside_queue() {
  std::vector<const pb::Job*> others;
  for (const auto& [id, job] : jobs_) {
    if (has_ended(job.state()) ||
        std::ranges::count(last_queue_, id, [](auto& one) { return one.first; }) == 0)
      others.push_back(&job);
  }
  std::ranges::stable_sort(others, {}, [](const pb::Job* job) {
    return std::pair(has_ended(job->state()), -job->timing().ended_at_s());
  });
  std::vector<JobView> views;
  for (Index ended = 0; const pb::Job* job : others) {
    if (has_ended(job->state()) && ++ended > kEndedKept) {
      jobs_.erase(std::string(job->id()));
    } else {
      views.push_back({*job});
    }
  }
  return views;
}

Seconds JobBoard::longest_stall(const std::vector<QueuePlace>& queue) {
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
