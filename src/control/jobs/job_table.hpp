#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "control/jobs/group_commit.hpp"
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/pause.hpp"
#include "core/api/claim.hpp"
#include "core/error.hpp"
#include "core/units.hpp"
#include "farsolve/job.pb.h"
#include "farsolve/users.pb.h"

namespace farsolve::control {

// Among other users, so many of one user's jobs run or hold a place in the queue.
inline constexpr Index kPlacesPerUser = 2;

// A queued or running job.
struct QueuePlace {
  static constexpr Revision kNotYet = std::numeric_limits<Revision>::max();

  bool finds_factors() const { return follows || outline.affinity().has_factored_by(); }
  bool has_turn() const { return free_since != kNotYet; }
  Revision turn() const { return follows ? free_since : std::max(queued, free_since); }

  std::string id;
  std::string user;
  bool running = false;
  Index position = 0;  // how many jobs are ahead of it
  std::string reason;  // why it waits; empty if it runs
  Revision queued = 0;
  // Since then, it and at most one other job of its user have run or stood first in line.
  Revision free_since = 0;
  bool lone = false;     // its user has had no other job since it was queued
  bool follows = false;  // a job on its matrix was solved while it waited, on the outline's allocation
  pb::Job outline = {};  // see JobSummary
};

// Where and how a job is meant to run.
struct Allocation {
  std::vector<std::string> workers = {};  // that hold its tiles; none stands for all
  Index row_groups = 0;
  Index panel_width = 0;
  double flops_per_element = 0;           // received
  std::optional<pb::Method> method = {};  // none if it has room for either
  pb::LowRankAllocation low_rank = {};
  Seconds dense_time{};  // expected
};

using Upload = OpenClaim;
using farsolve::holds_room;

// What the unfinished jobs ask of the disks.
struct DiskDemand {
  std::vector<Upload> uploads;  // in the order of their turns for disk space
  std::vector<pb::Claim> acknowledged;
  std::vector<Bytes> matrix_sizes;  // of those, also where the matrix is another job's
  std::map<std::string, Bytes>
      owed_parity;  // by bucket, the sizes of ended jobs' matrices that are getting it
};

// One worker solves such a matrix sooner than several could agree on it. `job` may be an outline.
bool is_small(const pb::Job& job);
// A load case that can run in one batch with others on its matrix. Likewise.
bool may_share_passes(const pb::Job& job);

struct JobChanges {
  std::vector<pb::Job> jobs;
  Index created = 0;  // of those
};

// It has gone back into the queue, for the dense method or for more memory.
inline bool waits_for_allocation(const pb::Job& job) {
  return job.state() == pb::QUEUED && job.has_reserved_for() &&
         (job.reserved_for() == pb::DENSE || job.crowded_out() > 0);
}

// A larger shape sends an upload back into the line, where it usually gets its room at once, so it keeps what
// it has stored. A refusal leaves a reason. If its sender has died there is no answer, and this ends in time.
bool awaits_more_room(const pb::Job& job);

enum class Freshness {
  confirmed,  // through the voters' log
  hint,       // from one nearby voter
  recalled,   // a hint that may be a second older, and then costs nothing
};

constexpr bool has_ended(pb::JobState state) {
  return state != pb::UPLOADING && state != pb::QUEUED && state != pb::RUNNING;
}

// Whether a job can have come from `earlier` to `later`: with one input, and at most one ending.
bool continues(const pb::Job& later, const pb::Job& earlier);

// The jobs, in etcd. Every change is one compare-and-write. Calls wait in a fiber, and fail with
// unavailable without a quorum, in which case a change may or may not have been made.
class JobTable {
 public:
  // May run more than once. An Error, or a thrown Failure, leaves the job as it was.
  using Change = std::function<Status(pb::Job&)>;

  // Gives a user's quota.
  using Users = std::function<pb::User(const std::string& name)>;

  // With `users`, create() and update() fail with over_quota rather than take a job's owner past the quota.
  explicit JobTable(KeyValue& etcd, Users users = {}, Instant process_start = {});

  KeyValue& etcd() { return etcd_; }
  // Those that the jobs refer to.
  MatrixTable& matrices() { return matrices_; }
  bool make_matrices_agree() { return control::make_matrices_agree(etcd_); }

  // Returns the job that holds the id: this one, or an earlier one.
  Result<pb::Job> create(const pb::Job& job);
  // Never stale, and not_found is confirmed by a write.
  Result<pb::Job> get(const std::string& id);
  // Only hints: see Freshness. The last may be very old.
  Result<pb::Job> peek(const std::string& id);
  Result<pb::Job> recall(const std::string& id);
  Result<pb::Job> peek_without_quorum(const std::string& id);
  // Gives `take` the jobs written since `after`, a page at a time. Returns the revision up to which none is
  // missing.
  Result<Revision> read_changes(Revision after, const std::function<void(JobChanges)>& take,
                                Freshness freshness = Freshness::hint);
  Result<std::vector<pb::Job>> list();
  // Up to `limit` of the `wanted` jobs whose ids come after `after`, by id.
  Result<std::vector<pb::Job>> list_after(const std::string& after, Index limit,
                                          const std::function<bool(const pb::Job&)>& wanted);
  // A job that has ended can only be deleted: that is promise 3. Ending it drops its log. Fails with
  // conflict for any other change to it, or to an acknowledged job's input. Only an epoch can solve a job.
  Result<pb::Job> update(const std::string& id, const Change& change);
  // For a change that a user can repeat at will, and that leaves the job's state and charge. A queued job
  // takes it only after a moment without any, since the whole queue waits while the write that starts one has
  // to be retried. `also` is written with a job that is not deleted, even if `change` leaves it as it is.
  Result<pb::Job> update_after_a_lull(const std::string& id, const Change& change,
                                      const std::vector<Transaction::Put>& also = {});

  // Marks a queued or running job as running under `coordinator`, in an epoch higher than any that any
  // job has had. Fails with fenced if it has ended or is paused, or if `coordinator` no longer holds that
  // role. Only a queued job takes on `allocation`, and one that waits for a dense allocation takes no other.
  // A job that has outlived too many coordinators is paused instead.
  Result<pb::Job> begin_epoch(const std::string& id, const std::string& coordinator,
                              const Allocation& allocation = {});
  // Starts a queued job likewise, but under `delegate`, who may run this epoch once, and begin others until a
  // holder of the role does. Fails with fenced if the job is not queued.
  Result<pb::Job> appoint(const std::string& id, const std::string& role_holder, const std::string& delegate,
                          const Allocation& allocation);
  // This process no longer coordinates the job, and is not among those that it has outlived.
  Status report_survival(const std::string& id, const std::string& worker);

  // These three fail with fenced unless the job is running in `epoch`.
  Result<pb::Job> update_in_epoch(const std::string& id, Epoch epoch, const Change& change);
  // Makes `entry` number `sequence` of the job's log and drops all later ones, together with `change`.
  Result<pb::Job> write_log(const std::string& id, Epoch epoch, Index sequence, const std::string& entry,
                            const Change& change);
  Result<std::vector<std::string>> read_log(const std::string& id, Epoch epoch);

  // The running jobs, then the queued ones in the order of their turns. Its cost does not grow with the
  // finished jobs. With it come the records of those `about_to_start`, so that their next writes need no
  // read.
  Result<std::vector<QueuePlace>> queue(Freshness freshness = Freshness::hint,
                                        const std::set<std::string>& about_to_start = {});
  // Those that the queue leaves out. Only a hint.
  Result<std::vector<pb::Job>> paused();

  // The ids of those that await their acknowledgement, ended or not. Only a hint.
  Result<std::vector<std::string>> provisional();
  // Likewise of those that needs_record(), unless an earlier release has last written them.
  Result<std::vector<std::string>> unrecorded();

  // Puts off an upload's expiry by upload_expiry_s. Does nothing to a job past uploading, or to one that
  // others are known to have touched within `leeway`: hundreds of workers may be taking its parts.
  Status touch(const std::string& id, Seconds leeway = {});
  Result<std::vector<Upload>> uploads(Freshness freshness = Freshness::hint);
  Result<DiskDemand> disk_demand(Freshness freshness = Freshness::confirmed);
  Result<pb::Charge> usage(const std::string& user);
  // Of a job, with the quota. Never waits.
  pb::User owner(const std::string& id) const;
  // Frees the id, unless the upload has been touched or acknowledged since it was listed.
  Status expire(const Upload& upload);

  // The table may have gone back in time, so this skips the epochs that may have been used since.
  Status begin_generation(Index number);
  // Enters a record from the store, unless the table's job continues it. Unfinished jobs queue again, in the
  // order of these calls.
  Result<pb::Job> restore(const pb::Job& job);
  // The same for records with different ids, with many ended jobs in each write.
  Status restore_all(std::vector<pb::Job> jobs);

 private:
  struct Touch {
    Revision revision = 0;
    Instant seen_at;
  };

  Outcome read(const std::vector<Read>& reads, Freshness freshness);
  pb::Incarnation incarnation_of(const std::string& worker);

  KeyValue& etcd_;
  MatrixTable matrices_{etcd_};
  const Users users_;
  const Instant process_start_;
  GroupCommit new_epochs_;
  std::optional<pb::Incarnation> incarnation_;  // from the first epoch that this process begins
  std::map<std::string, Touch> touches_;        // the latest that this worker knows of, by upload
};

// For a write in an epoch: fails with fenced unless the stored job has the input of `job`. Voters that were
// rebuilt may have given its id to another system.
JobTable::Change if_same_input(const pb::Job& job, JobTable::Change change);

}  // namespace farsolve::control
