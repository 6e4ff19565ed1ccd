#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/jobs.hpp"

namespace farsolve::node {

// The jobs as they were a moment ago: hints, good for showing and for nothing else.
struct BoardOfJobs {
  // Running and queued in the queue's order, then uploading, then the latest to end.
  std::vector<JobView> jobs;
  Instant read_at;
  double read_at_s = 0;     // by the cluster's clock
  Seconds longest_stall{};  // for which a running job has been seen to stand still
};

// Follows the job table through one voter, reading only the records that changed.
class JobBoard {
 public:
  static constexpr Index kEndedKept = 300;

  JobBoard(control::JobTable& table, const control::Membership& members, solve::Gauge& gauge,
           const Settings& settings);

  // Waits in a fiber, one call at a time. Throws Failure.
  std::shared_ptr<const BoardOfJobs> read();

 private:
  struct Advance {
    std::string mark;
    Instant at;
  };

  void read_changes();
  void note(pb::Job job);
  std::vector<JobView> in_queue(const std::vector<control::QueuePlace>& queue);
  std::vector<JobView> outside_queue();
  Seconds longest_stall(const std::vector<control::QueuePlace>& queue);

  control::JobTable& table_;
  const control::Membership& members_;
  solve::Gauge& gauge_;
  const Settings& settings_;
  std::string lineage_;
  std::map<std::string, pb::Job> jobs_;
  control::Revision complete_to_ = 0;
  Index table_size_ = 0;
  Instant changes_due_;
  std::vector<std::pair<std::string, bool>> last_queue_;  // and whether each ran
  std::map<std::string, Advance> advances_;
};

}  // namespace farsolve::node
