#pragma once

#include <string>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "node/jobs/taking_parts.hpp"
#include "node/saving/submission.hpp"
#include "store/store.hpp"

// A committed job whose input is missing takes the same parts again. Calls wait in a fiber, and throw
// Failure.
namespace farsolve::node {

// Returns the job, which takes parts if they are missing, although its coordinator may not know that yet.
// One that is done takes those of its own matrix, while a pin or another job needs them.
pb::Job reopen_if_input_is_missing(control::JobTable& table, store::Store& store, const Directory& directory,
                                   const Settings& settings, const pb::Job& job);

// Remembers the last manifest that it has read, since a running job waits for the parts that are sent again.
class KnownInput {
 public:
  explicit KnownInput(store::Store& store) : store_(store) {}
  // False if the block is known to be none of the job's.
  bool may_have(const pb::Job& job, const store::BlockId& block);

 private:
  store::Store& store_;
  Semaphore reading_{1};
  std::string manifest_;  // its Blob, encoded
  std::vector<Digest> digests_;
};

// For a submission of the job's own data. Protects the input as its commit did, and ends the pause.
pb::Job rescue(control::JobTable& table, store::Store& store, const Directory& directory, const pb::Job& job,
               const Submission& submission);

}  // namespace farsolve::node
