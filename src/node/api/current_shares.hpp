#pragma once

#include <map>

#include "control/jobs/readers.hpp"
#include "node/api/documents/access.hpp"
#include "node/worker/worker.hpp"

namespace farsolve::node {

// A listing is a few seconds old, and `unshare` holds at once. So the shares in it count only once the voters
// have confirmed them. That takes one read for each listing, and one for each job after any share has ended.
class CurrentShares {
 public:
  // To be part of every write that ends a share.
  static control::Transaction::Put mark_of_ending();

  explicit CurrentShares(Worker& worker) : worker_(worker) {}

  // Without the caller's shares that have ended, or cannot be confirmed. Waits in a fiber.
  JobListing confirm(JobListing listing, const Caller& caller);

 private:
  using ReadersOfJobs = std::map<std::string, control::Users>;  // by id and subject

  Worker& worker_;
  std::string mark_;
  std::shared_ptr<ReadersOfJobs> readers_;  // that were read after that mark
};

}  // namespace farsolve::node
