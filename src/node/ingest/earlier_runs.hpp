#pragma once

#include <map>

#include "control/jobs/job_table.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// A run that finds no room waits for the flushed rows of its job's other runs. That keeps the job from
// expiring, so each of those runs expires by itself. Calls wait in a fiber, and throw Failure.
class EarlierRuns {
 public:
  EarlierRuns(control::JobTable& table, store::Store& store, const Settings& settings)
      : table_(table), store_(store), settings_(settings) {}

  // Keeps the run from expiring. `job` may be a hint, here and below.
  void note_use(const pb::Job& job, const std::string& run);
  // `run` has met this shortage. Ends the others that have expired, and adds how the owner can end the rest.
  Error wait(const pb::Job& job, const std::string& run, Error shortage);
  // Drops the run's rows. Does nothing if it has none, and fails with conflict once the job is committed.
  void end(const std::string& id, const std::string& run);

 private:
  // On this worker's own clock. Nobody can use a run during an outage, so a long gap starts it afresh.
  struct Idleness {
    double used_at_s = 0;
    Instant since, seen_at;
  };

  bool has_expired(const pb::Upload& upload);
  void end_if(const std::string& id, const std::function<bool(const pb::Upload&)>& goes);

  control::JobTable& table_;
  store::Store& store_;
  const Settings& settings_;
  std::map<std::pair<std::string, std::uint64_t>, Idleness> idleness_;  // by run and upload
};

}  // namespace farsolve::node
