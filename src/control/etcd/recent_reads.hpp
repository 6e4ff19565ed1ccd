#pragma once

#include <map>

#include "control/etcd/key_value.hpp"
#include "core/runtime/runtime.hpp"

namespace farsolve::control {

// Answers recall() from what the voters have told this worker within the last second. All of that was true
// once, so it is as good a hint as a peek, and spares its round between the sites.
class RecentReads final : public ForwardingKeyValue {
 public:
  using ForwardingKeyValue::ForwardingKeyValue;

  Result<Outcome> commit(const Transaction& transaction) override {
    return noted(transaction.reads, etcd_.commit(transaction));
  }
  Result<Outcome> peek(const std::vector<Read>& reads) override { return noted(reads, etcd_.peek(reads)); }
  Result<Outcome> recall(const std::vector<Read>& reads) override;

 private:
  struct Reading {
    std::vector<Entry> entries;
    Revision revision = 0;
    Instant at;
  };

  Result<Outcome> noted(const std::vector<Read>& reads, Result<Outcome> outcome);

  std::map<std::pair<std::string, std::string>, Reading> readings_;  // by range
  Instant tidied_at_;
};

}  // namespace farsolve::control
