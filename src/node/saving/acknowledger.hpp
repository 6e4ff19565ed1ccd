#pragma once

#include <set>

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "node/jobs/records.hpp"
#include "node/room/provisional_claims.hpp"

namespace farsolve::node {

// Whether `one` awaits the acknowledgement of the input that was checked for the `other`.
// If it has been without room in between, what was checked may have been evicted.
bool same_binding(const pb::Job& one, const pb::Job& other);

// Acknowledges a provisional job: with parity for its matrix, or, if it has ended and that parity would not
// stay, with its outcome in the store and the matrix at two sites. Returns the job as it then is, which no
// client may see before it is on record. `wan_bytes` counts what this and earlier tries have sent. Throws
// Failure.
pb::Job secure_and_acknowledge(Rpc& rpc, control::JobTable& table, store::Store& store,
                               const Directory& directory, Records& records, const pb::Job& job,
                               Bytes& wan_bytes);

// While its worker is the coordinator: takes every provisional job to its acknowledgement, whether or not its
// client is still there. It asks for parts that are lost, and makes the job an upload again if none come.
class Acknowledger {
 public:
  Acknowledger(Runtime& runtime, Rpc& rpc, control::JobTable& table, control::Membership& members,
               store::Store& store, Records& records, const Settings& settings);

  // A job has been committed, paused or has ended. Without this hint it is noticed a little later.
  void expect_change();

 private:
  enum class Stage { solving, needs_parity, ended, done };
  struct Loss {
    std::string what;
    Instant since;
  };

  void await_change();
  void serve();
  void see_through(const std::string& id);
  Stage stage_of(const pb::Job& job, Instant first_seen) const;
  void try_here(const pb::Job& job, Bytes& wan_bytes);
  void try_elsewhere(const pb::Job& job, Bytes wan_bytes, Index turn);
  bool hears_most_workers(const pb::Job& job);
  void look_for_room(const pb::Job& job, bool met_full_disk, std::optional<Instant>& short_since);
  void look_for_loss(const pb::Job& job, Loss& loss);

  Runtime& runtime_;
  Rpc& rpc_;
  control::JobTable& table_;
  control::Membership& members_;
  store::Store& store_;
  Records& records_;
  const Settings& settings_;
  ProvisionalClaims claims_;
  Instant eager_until_;
  std::optional<Instant> isolated_since_;
  Signal told_;
  Rpc::Registration service_;
  Scope scope_;
};

}  // namespace farsolve::node
