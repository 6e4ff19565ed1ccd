#pragma once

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

// An id with records that cannot all be true, as after faults beyond the promises. The first prevails.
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
  Records(Runtime& runtime, control::KeyValue& etcd, control::Membership& members,
          control::Accounts& accounts, control::JobTable& table, store::Store& store,
          UnfinishedJobs& unfinished);

  // Returns once a client may see `job`.
  Status secure(const pb::Job& job);
  // Tells the workers of a job that needs no record yet.
  void announce(const pb::Job& job) { unfinished_.announce(job); }
  // Secures the jobs that no client has asked about.
  Status secure_all();

  // Enters every record into the job table, declares it whole again, and returns the ids. Fails with
  // unavailable until every worker has been heard: any one may have the last copy of a record.
  Result<std::vector<std::string>> recover(const Waiver& waiver = {},
                                           std::vector<Conflict>* conflicts = nullptr);

 private:
  std::vector<std::string> summon_witnesses(const Waiver& waiver);
  Result<std::vector<Conflict>> all_records(const std::vector<std::string>& witnesses);
  std::vector<pb::Job> records_in(const std::string& bucket, const std::vector<std::string>& witnesses);

  control::JobTable doubted_table_;  // whether or not its history is believed
  control::Membership& members_;
  control::Accounts& accounts_;
  control::JobTable& table_;
  store::Store& store_;
  UnfinishedJobs& unfinished_;
  Scope scope_;
};

}  // namespace farsolve::node
