#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/accounts/accounts.hpp"
#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "core/runtime/fiber.hpp"
#include "node/jobs/unfinished.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// What the operator lets a recovery do without, at the risk of missing a job.
struct Waiver {
  std::set<std::string> workers;  // that are gone for good
  bool other_sites = false;       // no worker is still to come that the registry does not list
};

// An id with records that cannot all be true, as after faults beyond the promises.
struct Conflict {
  pb::Job kept;
  std::vector<pb::Job> overruled;
};

// The bucket and index of the latest record that the job table knows to be in the store.
std::optional<store::BlockId> record_on_file(const pb::Job& job);

// Copies of the jobs in the store, from which the job table can be rebuilt when the voters are lost.
//
// No client is told of an acknowledgement, an ending or a deletion before it is on record. A record is
// written only after the job table has decided, so the loser of a race for an id never leaves one. Nor does
// a provisional job before it ends, since its id may yet be bound to other data.
class Records {
 public:
  Records(Runtime& runtime, Rpc& rpc, control::KeyValue& etcd, control::Membership& members,
          control::Accounts& accounts, control::JobTable& table, store::Store& store,
          UnfinishedJobs& unfinished);

  // Returns once a client may see `job`.
  Status secure(const pb::Job& job);
  // The same, but gives false in place of an error if it is room on the disks that is lacking.
  Result<bool> secure_if_room(const pb::Job& job);
  // For a mark that has come since the job was put on record, and that must outlive the voters too.
  Status secure_again(pb::Job job);
  // As secure(), for what every worker may be asked at once. A record takes a call to every worker and voter,
  // so a few write it for all.
  Status have_secured(const pb::Job& job);
  // Tells the workers of a job that needs no record yet.
  void announce(const pb::Job& job) { unfinished_.announce(job); }
  // Secures the jobs that no client has asked about.
  Status secure_all();

  // Enters every record into the job table, declares it whole again, and returns the ids. Fails with
  // unavailable until every worker has been heard: any one may have the last copy of a record.
  Result<std::vector<std::string>> recover(const Waiver& waiver = {},
                                           std::vector<Conflict>* conflicts = nullptr);

 private:
  struct Writing {
    std::optional<Status> outcome;
    bool lacked_room = false;
    Signal ended;
  };

  // What earlier recoveries have put on record.
  struct Eras {
    Index latest = 0;
    std::map<std::uint64_t, Index> of_jobs;  // the latest that has kept each id and input
  };

  // Joins the one that is under way, or has just succeeded.
  std::shared_ptr<Writing> begin_writing(const pb::Job& job);
  Status write(const pb::Job& job);
  // Nothing if that worker does not answer.
  std::optional<Status> ask_to_secure(const Member& worker, const pb::Job& job);
  std::vector<std::string> summon_witnesses(const Waiver& waiver);
  Result<std::vector<Conflict>> all_records(const std::vector<std::string>& witnesses, const Eras& eras);
  Result<Eras> eras_of_recoveries(const std::vector<std::string>& witnesses);
  void put_recovery_on_record(const std::vector<Conflict>& verdicts);
  std::vector<pb::Job> records_in(const std::vector<store::Holding>& holdings);

  Rpc& rpc_;
  control::JobTable doubted_table_;  // whether or not its history is believed
  control::Membership& members_;
  control::Accounts& accounts_;
  control::JobTable& table_;
  store::Store& store_;
  UnfinishedJobs& unfinished_;
  std::map<Digest, std::shared_ptr<Writing>> writings_;  // by record
  Scope scope_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
