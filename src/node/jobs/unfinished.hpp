#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::node {

// One worker's memory of the queued and running jobs, so that it can show them as paused without a quorum.
class UnfinishedJobs {
 public:
  UnfinishedJobs(Runtime& runtime, Rpc& rpc, const Directory& directory, control::JobTable& table);

  void note(const pb::Job& job);
  // Has every worker note it at once: the quorum may go before they next look for themselves.
  void announce(const pb::Job& job);
  // Without a quorum, a job is shown as acknowledged only by a worker that knows this.
  void announce_on_record(const pb::Job& job);
  // Returns early once the job is announced, and at once for a moment after that. Says whether it was.
  bool wait_for_news(const std::string& id, Seconds timeout);

  // Returns early, and true, once the job is no longer among these.
  bool wait_for_ending(const std::string& id, Seconds timeout);
  // Whether this unfinished job has been announced as on record.
  bool is_on_record(const pb::Job& job) const;

  // Also asks any voter that is left, for up to a second.
  std::optional<pb::Job> last_known(const std::string& id);
  const std::map<std::string, pb::Job>& all() const { return jobs_; }

 private:
  void note_on_record(const std::string& id, const std::string& input_digest);
  void refresh();

  Rpc& rpc_;
  const Directory& directory_;
  control::JobTable& table_;
  std::map<std::string, pb::Job> jobs_;
  std::map<std::string, Instant> announced_at_;  // lately
  Signal announced_;
  Rpc::Registration announcements_, records_;
  Scope scope_;
};

}  // namespace farsolve::node
