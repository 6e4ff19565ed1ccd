#pragma once

#include <map>
#include <memory>
#include <ranges>
#include <string>
#include <vector>

#include "node/jobs/jobs.hpp"

namespace farsolve::node {

// Listings share the jobs that have not changed between them.
using SharedView = std::shared_ptr<const JobView>;

// The jobs as they were a moment ago: hints, good for showing and for nothing else.
struct JobListing {
  auto views() const {
    return jobs | std::views::transform([](const SharedView& view) -> const JobView& { return *view; });
  }

  // Running and queued in the queue's order, then uploading, then the latest to end.
  std::vector<SharedView> jobs;
  Instant read_at;
  double read_at_s = 0;     // by the cluster's clock
  Seconds longest_stall{};  // for which a running job has been seen to stand still
};

// Follows the job table through one voter, reading only the records that changed.
class JobCache {
 public:
  static constexpr Index kEndedKept = 300;
  // A voter looks at every record to find those that changed, so a large table is asked less often. The queue
  // shows meanwhile how the running jobs get on, and when one comes or goes.
  static constexpr double kRecordsScannedPerS = 500;

  JobCache(control::JobTable& table, const control::Membership& members,
           scheduler::ClusterProfiler& cluster_profiler, const Settings& settings);

  // Waits in a fiber, one call at a time. Throws Failure.
  std::shared_ptr<const JobListing> read();

 private:
  struct Advance {
    std::string mark;
    Instant at;
  };

  void read_changes();
  void note(pb::Job job);
  void forget_the_oldest();
  std::vector<SharedView> in_queue(const std::vector<control::QueuePlace>& queue);
  std::vector<SharedView> outside_queue() const;
  Seconds longest_stall(const std::vector<control::QueuePlace>& queue);

  control::JobTable& table_;
  const control::Membership& members_;
  scheduler::ClusterProfiler& cluster_profiler_;
  const Settings& settings_;
  std::uint64_t generation_ = 0;
  std::map<std::string, SharedView> jobs_;
  control::Revision complete_to_ = 0;
  Index table_size_ = 0;
  Instant changes_due_;
  std::map<std::string, bool> last_queue_;  // whether each job ran
  std::map<std::string, Advance> advances_;
};

}  // namespace farsolve::node
