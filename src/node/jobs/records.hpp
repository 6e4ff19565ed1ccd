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
#include "node/jobs/restoration.hpp"
#include "node/jobs/unfinished.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// The same bytes whoever writes it, and whenever.
pb::Job record_of(pb::Job job);
// The bucket and index of the latest record that the job table knows to be in the store.
std::optional<store::BlockId> record_on_file(const pb::Job& job);

// Copies of the jobs in the store, from which each generation's job table is restored.
//
// No client is told of an acknowledgement, an ending or a deletion before it is on record. A record is
// written only after the job table has decided, so the loser of a race for an id never leaves one. Nor does
// a provisional job before it ends, since its id may yet be bound to other data. One that is acknowledged
// only after its end has two records of that ending.
class Records {
 public:
  Records(Runtime& runtime, Rpc& rpc, control::Membership& members, control::Accounts& accounts,
          control::JobTable& table, store::Store& store, UnfinishedJobs& unfinished);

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
  // The same without reading every job, once that has succeeded in this generation.
  Status secure_listed();

  // Returns once the shares of a job that passes the test outlive the voters. If the disks are too full for
  // that, it fails, but notes the end of `former_reader`'s share in the workers' standings while they have
  // room.
  Status secure_shares(const std::string& id, const std::function<bool(const pb::Job&)>& is_decided,
                       const std::string& former_reader = {});

  // Founds a generation whenever the voters need one and it is this worker's turn. The store must be open.
  [[noreturn]] void keep_founding();
  // For an operator. Returns the ids that are on record, once a generation is founded under these orders.
  Result<std::vector<std::string>> recover(const control::Orders& orders = {},
                                           std::vector<Conflict>* conflicts = nullptr);

 private:
  struct Writing {
    std::optional<Status> outcome;
    bool lacked_room = false;
    Signal ended;
  };

  // Joins the one that is under way, or has just succeeded.
  std::shared_ptr<Writing> begin_writing(const pb::Job& job);
  Status write(const pb::Job& job);
  // Nothing if that worker does not answer.
  std::optional<Status> ask_to_secure(const Member& worker, const pb::Job& job);
  void remember_as_written(const pb::Job& job);
  control::Founder::Restore restorer(std::vector<Conflict>* conflicts);
  void secure_shares_later(const std::string& id);
  void erase_shares_of_expired(const std::string& id);
  // Only once a later record is stored, or the upload has expired.
  void erase_shares_before(const std::string& bucket, control::Revision revision, bool has_expired = false);

  Rpc& rpc_;
  control::Membership& members_;
  control::Accounts& accounts_;
  control::JobTable& table_;
  store::Store& store_;
  UnfinishedJobs& unfinished_;
  std::map<Digest, std::shared_ptr<Writing>> writings_;  // by record
  std::set<std::string> unrecorded_shares_;              // by id
  Scope scope_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
