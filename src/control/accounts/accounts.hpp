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
  bool sends_models = false;  // even if not an admin
  double expires_at_s = 0;    // as in pb::Token
  bool suspended = false;     // likewise
};

// One worker's copy of the users and their tokens' digests. etcd orders the changes, and the workers' looks
// at it tell them of one, so a request costs etcd nothing. The copy is on disk too: it answers without a
// quorum, and outlives the voters. Make it in a fiber.
class Accounts {
 public:
  Accounts(Runtime& runtime, Rpc& rpc, Disk& disk, Membership& members, const NodeConfig& config);

  // These never wait, and may be out of date. A token that has expired is recognised too.
  std::optional<Caller> recognise(std::string_view token) const;
  const pb::Accounts& all() const { return accounts_; }
  // One without a name if there is none.
  const pb::User& user(const std::string& name) const;

  // The rest wait in a fiber.

  // Fails with unauthenticated only if the token was revoked, or a quorum confirms that it is unknown or has
  // expired. Admits by the copy alone only if this worker is out of touch with the voters, or was in touch
  // within a few seconds.
  // Until a generation is founded, this copy may be old. A token then serves only for recovery, which an
  // admin must be able to force, and goes by the latest copy among the workers that answer.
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
  // Enters the latest copy among the witnesses, under a version that no earlier generation has. Returns the
  // users whom the imported workers know to be removed, and whose names are in use. Throws Failure.
  Names restore(const Inheritance& inheritance);

 private:
  void follow();
  // Of those among them that answer.
  std::map<std::string, pb::Accounts> copies_of(const std::function<bool(const Member&)>& is_asked);
  std::optional<Caller> recognise_without_generation(std::string_view token);
  void hear_of_revocations();
  void adopt(const pb::Accounts& accounts);
  Status save();
  void rewrite(const std::function<void(pb::Accounts&)>& edit,
               const std::vector<Transaction::Put>& also = {});
  void spread(Ballot generation);  // in which this copy was read or written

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
  Ballot read_in_ = 0;  // the generation of the latest that succeeded
  Semaphore comparing_{1};
  pb::Accounts latest_of_all_;
  std::optional<Instant> compared_at_, asked_voters_at_;
  Instant started_at_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::control
