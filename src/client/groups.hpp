#pragma once

#include "client/jobs.hpp"

// Many jobs at once. The functions throw Failure.
namespace farsolve::client {

struct JobFilter {
  std::optional<std::string> group = {};  // NAME, or OWNER/NAME
  std::optional<std::string> label = {};  // any part of it
  std::optional<std::string> matrix_of = {};
  std::optional<double> since_s = {}, until_s = {};  // of its creation, in Unix time
};

// As GET /v1/jobs gives them, but with all pages in one, and the oldest job first.
Json list_jobs(Failover& cluster, const JobFilter& filter);

// These fail with not_found if the group has no job.
Json jobs_of_group(Failover& cluster, const std::string& group);
// With cancel or erase. Returns the replies, by id.
Json end_group(Failover& cluster, const std::string& group,
               Result<Json> (*how)(Failover&, const std::string& id));

struct GroupProgress {
  Index all = 0, solved = 0, failed = 0, running = 0;  // a cancelled job counts as failed
  double done = 0;                                     // jobs, with the shares of those that run

  // `job` is null if it has yet to be submitted.
  void count(const Json& job);
  double fraction() const { return done / double(all); }
  std::string text() const;
};
using GroupObserver = std::function<void(const GroupProgress&)>;

// Waits through any outage until all its jobs have ended, and returns them.
Json wait_for_group(Failover& cluster, const std::string& group, const GroupObserver& observe);

}  // namespace farsolve::client
