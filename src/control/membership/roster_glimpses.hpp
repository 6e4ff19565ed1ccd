#pragma once

#include "control/etcd/key_value.hpp"
#include "control/membership/membership.hpp"

namespace farsolve::control {

// Has every write of a job, and every confirmed read of one, show whether the workers have changed, which
// spares the store a commit of its own for that. Once there is a job, no newcomer counts before it has been
// joining for many seconds.
class RosterGlimpses final : public ForwardingKeyValue {
 public:
  explicit RosterGlimpses(Membership& members)
      : ForwardingKeyValue(members.history().believed()), members_(members) {}

  Result<Outcome> commit(const Transaction& transaction) override;
  Result<Outcome> peek(const std::vector<Read>& reads) override { return etcd_.peek(reads); }

 private:
  Membership& members_;
};

}  // namespace farsolve::control
