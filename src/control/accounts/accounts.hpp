#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/membership/membership.hpp"
#include "farsolve/users.pb.h"

namespace farsolve::control {

// Whom a token stands for.
struct Caller {
  std::string name;  // empty for a stranger
  bool admin = false;
};

// One worker's copy of the users and their tokens' digests. etcd orders the changes, and the workers' looks
// at it tell them of one, so a request costs etcd nothing. The copy is on disk too: it answers without a
// quorum, and outlives the voters. Make it in a fiber.
class Accounts {
 public:
  Accounts(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, Membership& members,
           const NodeConfig& config);

  // These never wait, and may be out of date.
  std::optional<Caller> recognise(std::string_view token) const;
  const pb::Accounts& all() const { return accounts_; }
  // One without a name if there is none.
  const pb::User& user(const std::string& name) const;

  // The rest wait in a fiber.

  // Fails with unauthenticated only if a quorum confirms that the token is unknown. Goes by the copy alone
  // only if this worker is out of touch with the voters, or was in touch within a few seconds.
  // Rebuilt voters may have been given an old copy. Until most workers have shown theirs, a token then serves
  // only for recovery, which an admin must be able to force without them.
  enum class Purpose { any, recovery };
  Result<Caller> authenticate(std::string_view token, Purpose purpose = Purpose::any);
  // Makes the copy hold every change made before the call.
  Status catch_up();
  // `edit` may run more than once, and may throw Failure. Returns once every worker that answers goes by the
  // outcome, and more than any minority of all have it on disk. `also` is written with the accounts, even if
  // `edit` leaves them as they are.
  Status change(const std::function<void(pb::Accounts&)>& edit,
                const std::vector<Transaction::Put>& also = {});
  // For a repeated change that finds nothing left to do, since its first try may have failed halfway: makes
  // this copy as safe as change() would. Calls on the workers only if that has not been done here before.
  Status secure();
  // After the voters were lost: enters the latest copy among the `witnesses`, all of which must answer.
  // If they `are_all` the workers, it also takes in what an earlier recovery has overlooked.
  Status recover(const std::vector<std::string>& witnesses, bool are_all);

 private:
  void follow();
  Status compare_after_rebuild();
  void adopt(const pb::Accounts& accounts);
  Status save();
  void rewrite(const std::function<void(pb::Accounts&)>& edit, KeyValue& etcd,
               const std::vector<Transaction::Put>& also = {});
  void spread();

  Rpc& rpc_;
  KeyValue& etcd_;
  Disk& disk_;
  Membership& members_;
  const bool required_;
  const Digest founding_token_;
  pb::Accounts accounts_;
  std::map<Digest, Caller> callers_;
  Index spread_version_ = 0;
  Index saved_version_ = 0;
  bool unlisted_revocations_ = false;  // this copy may have some that etcd's of the same version lacks
  Semaphore saving_{1};
  // Readings of etcd, which all who wait for one share.
  Semaphore reading_{1};
  Index readings_begun_ = 0, readings_ended_ = 0;
  Status last_reading_;
  Instant next_reading_;
  // Comparisons with the other workers' copies, likewise.
  Semaphore comparing_{1};
  Index comparisons_begun_ = 0, comparisons_ended_ = 0;
  bool compared_ = false;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::control
