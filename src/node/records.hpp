#pragma once

#include <string>
#include <vector>

#include "control/job_table.hpp"
#include "core/fiber.hpp"
#include "node/unfinished.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// Copies of the jobs in the store, from which the job table can be rebuilt when the voters are lost.
//
// No client is told of an acknowledgement, an ending or a deletion before it is on record. A record is
// written only after the job table has decided, so the loser of a race for an id never leaves one.
class Records {
 public:
  Records(Runtime& runtime, const Directory& directory, control::JobTable& table, store::Store& store,
          UnfinishedJobs& unfinished);

  // Returns once a client may see `job`.
  Status secure(const pb::Job& job);
  // Secures the jobs that no client has asked about.
  Status secure_all();

  // Whose workers must be there.
  enum class Witnesses { most_sites, any };
  // Enters every record into the job table, declares it whole again, and returns the ids.
  Result<std::vector<std::string>> recover(Witnesses witnesses = Witnesses::most_sites);

 private:
  Result<pb::Job> latest_record(const std::string& bucket);

  const Directory& directory_;
  control::JobTable& table_;
  store::Store& store_;
  UnfinishedJobs& unfinished_;
  Scope scope_;
};

}  // namespace farsolve::node
