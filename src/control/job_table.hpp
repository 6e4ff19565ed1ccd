#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::control {

class KeyValue;

// The jobs, in etcd. Every change is one compare-and-write. Calls wait in a fiber, and fail with
// unavailable without a quorum, in which case a change may or may not have been made.
class JobTable {
 public:
  // May run more than once. An Error, or a thrown Failure, leaves the job as it was.
  using Change = std::function<Status(pb::Job&)>;

  explicit JobTable(KeyValue& etcd);

  // Returns the job that holds the id: this one, or an earlier one.
  Result<pb::Job> create(const pb::Job& job);
  // Never stale, and not_found is confirmed by a write.
  Result<pb::Job> get(const std::string& id);
  Result<std::vector<pb::Job>> list();
  // A job that has ended can only be deleted: that is promise 3. Ending it drops its log.
  Result<pb::Job> update(const std::string& id, const Change& change);

  // Marks a queued or running job as running under `coordinator`, in an epoch higher than any that any
  // job has had. Fails with fenced if it has ended, or if `coordinator` no longer holds that role.
  Result<pb::Job> begin_epoch(const std::string& id, const std::string& coordinator);

  // The rest fail with fenced unless the job is running in `epoch`.
  Result<pb::Job> update_in_epoch(const std::string& id, Epoch epoch, const Change& change);
  // Makes `entry` number `sequence` of the job's log and drops all later ones, together with `change`.
  Result<pb::Job> write_log(const std::string& id, Epoch epoch, Index sequence, const std::string& entry,
                            const Change& change);
  Result<std::vector<std::string>> read_log(const std::string& id, Epoch epoch);
};

}  // namespace farsolve::control
