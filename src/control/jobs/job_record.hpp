#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "farsolve/job.pb.h"

// The one way in which a job is written to etcd.
namespace farsolve::control {

struct Draft {
  std::optional<pb::Job> job;   // as it is; the edit makes it what it should be
  std::vector<Entry> guards;    // as they are
  bool overrules = false;       // the job as it is, which belongs to a history that recovery has given up
  bool has_seen_matrix = true;  // otherwise not even a new job says anything of its matrix's parts
  Transaction also;             // writes that go with it
};

// The entry at kEpochKey. Throws Failure.
Epoch epoch_in(const Entry& counter);

// Of an empty key for each input that an earlier release let the id lose. Its digest follows, in hex.
std::string former_inputs_prefix(const std::string& id);

Error no_such_job(const std::string& id);
// Throws Failure if there is none.
pb::Job& existing(Draft& draft, const std::string& id);

// Reads the job and the `guard_keys`, runs `edit`, and writes the outcome if none of them has changed
// meanwhile; otherwise starts again. So the edit takes effect at most once, however often it runs. It
// leaves a job in the draft or throws Failure. Keeps the queue, the uploads, the charges, the matrices and
// the log in step, and refuses any change that would break promise 3.
Result<pb::Job> rewrite_job(KeyValue& etcd, const std::string& id, const std::vector<std::string>& guard_keys,
                            const std::function<void(Draft&)>& edit);

struct JobEdit {
  std::string id;
  std::function<void(Draft&)> edit;
};

inline constexpr Index kMostJobsInAWrite = 16;

// The same for several jobs, in one transaction. Each edit finds the values of the guards as those before it
// have left them. One that refuses does not stop the others.
std::vector<Result<pb::Job>> rewrite_jobs(KeyValue& etcd, const std::vector<std::string>& guard_keys,
                                          const std::vector<JobEdit>& edits);

// As few transactions as enter these ended jobs, in their order. Each has a condition for each of its jobs:
// that the table lacks it.
std::vector<Transaction> transactions_to_enter(std::vector<pb::Job> jobs);

}  // namespace farsolve::control
