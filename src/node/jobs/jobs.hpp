#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"
#include "control/membership/membership.hpp"
#include "node/jobs/records.hpp"
#include "scheduler/cluster_profiler.hpp"
#include "scheduler/schedule.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// A job as a client may see it.
struct JobView {
  bool is_paused() const { return paused || (control::is_paused(job) && !control::waits_for_parity(job)); }
  // Without a quorum it was not put on record to be shown.
  bool is_acknowledged() const {
    return control::is_acknowledged(job) && (!paused || job.recorded_state() != pb::UPLOADING);
  }

  pb::Job job;
  bool paused = false;  // there is no quorum, and `job` is the last that is known of it
  std::optional<Seconds> estimated_start = {};  // from now, if it is queued
  std::optional<Seconds> estimated_finish = {};
  std::optional<control::Tenure> matrix = {};  // if its record was read
};

struct JobPage {
  std::vector<JobView> views;
  std::string next;  // the id after which there may be more, or empty
  // The ids of those whose record finds no room. Their state could still be undone, and yet a client may have
  // seen it, so neither it nor an earlier one can be shown.
  std::vector<std::string> withheld;
};

// What keeps a request that comes late from undoing what its client has done since.
struct Intent {
  // Throws Failure. It is called between each read of the job and the write.
  std::function<void()> check_client_waits = [] {};
  std::optional<double> created_at_s = {};           // of the only job that is meant
  std::vector<control::Transaction::Put> also = {};  // to be written with a change of the shares
};

JobView paused(pb::Job job, const Error& outage);
// Gives a queued or running job the reason and the times of its forecast.
void explain(JobView& view, const scheduler::JobForecast& job_forecast);

// What clients do with jobs that exist. Calls wait in a fiber, and are safe to repeat at any worker.
class Jobs {
 public:
  static constexpr Bytes kResultPieceSize = 4 * store::kBlobBlockSize;

  Jobs(control::JobTable& table, control::Membership& members, store::Store& store, Records& records,
       UnfinishedJobs& unfinished, scheduler::ClusterProfiler& cluster_profiler, const Settings& settings);

  // Answers after `wait`, or as soon as the job has ended, is no longer provisional, or needs its sender.
  Result<JobView> status(const std::string& id, Seconds wait = {});
  // With what is known of its matrix.
  JobView view(pb::Job job);
  // Fails with not_found unless new jobs can use the job's matrix.
  Status check_matrix_is_stored(const pb::Job& job, const control::Matrix& matrix) const;
  Result<control::SeenMatrix> confirmed_matrix(const std::string& id);
  // For the many senders who ask again and again. It is a hint, unless it says that the job is acknowledged
  // or has ended.
  Result<pb::Job> glance(const std::string& id);
  // Returns whether the job was announced within `wait`. By then a glance is likely to show the news.
  bool await_news(const std::string& id, Seconds wait);
  // Those of the first `limit` ids after `after`, oldest first. Without a quorum there is one page, of all
  // the unfinished jobs, and `wanted` is shown them as shared with nobody. Unless it `may_withhold`, it
  // fails where it would.
  Result<JobPage> list(const std::function<bool(const pb::Job&)>& wanted, const std::string& after,
                       Index limit, bool may_withhold = false);
  // A job that has ended stays as it is.
  Result<pb::Job> cancel(const std::string& id, const Intent& intent = {});
  Status erase(const std::string& id, const Intent& intent = {});
  Result<pb::Job> share(const std::string& id, const std::string& reader, bool shared,
                        const Intent& intent = {});
  // As a quorum has it. A client may not see it yet, since it may not be on record.
  Result<pb::Job> confirmed(const std::string& id);

  // Fails with unavailable if the job has not ended, and with failed if it has no result.
  // A small x is read meanwhile, into `small_x`. That stays empty if it was not.
  Result<pb::Job> solved_job(const std::string& id, Buffer* small_x = nullptr);
  // One piece of x, checked against the digests in the job. All but the last have kResultPieceSize.
  Result<Buffer> result(const pb::Job& solved, Index piece = 0);

 private:
  struct BusyModel {
    control::Matrix matrix;
    Instant recent_until;
  };

  Result<pb::Job> with_quorum(const std::function<Result<pb::Job>()>& ask);
  Result<pb::Job> await_ending(pb::Job job, Seconds wait);
  pb::Job shown(pb::Job job);
  control::Tenure tenure(const pb::Job& job, const control::Matrix& matrix) const;
  control::Tenure tenure_of_busy_model(const pb::Job& job);
  Semaphore::Permit check_room_for_tombstone(const std::string& id, pb::JobState next);
  void explain_waits(std::span<JobView> views);

  control::JobTable& table_;
  control::Membership& members_;
  store::Store& store_;
  Records& records_;
  UnfinishedJobs& unfinished_;
  scheduler::ClusterProfiler& cluster_profiler_;
  const Settings& settings_;
  std::map<std::string, BusyModel> busy_models_;  // by id
  Semaphore deleting_on_full_disks_{1};
};

}  // namespace farsolve::node
