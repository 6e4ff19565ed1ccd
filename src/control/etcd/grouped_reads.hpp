#pragma once

#include <memory>

#include "control/etcd/key_value.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

// Reads that are asked for in one turn of the loop go to the voters as one. A group is sent only after its
// last member has joined, so each answer is as fresh as that of a call of its own.
class GroupedReads final : public ForwardingKeyValue {
 public:
  GroupedReads(Runtime& runtime, KeyValue& etcd) : ForwardingKeyValue(etcd), scope_(runtime) {}

  Result<Outcome> commit(const Transaction& transaction) override;
  Result<Outcome> peek(const std::vector<Read>& reads) override { return join(peeks_, reads); }

 private:
  struct Group {
    std::vector<Read> reads;
    std::optional<Result<Outcome>> outcome;
    Signal answered;
  };

  Result<Outcome> join(std::shared_ptr<Group>& open, const std::vector<Read>& reads);

  std::shared_ptr<Group> peeks_, commits_;  // that have not been sent
  Scope scope_;
};

}  // namespace farsolve::control
