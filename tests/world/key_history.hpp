#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "core/error.hpp"
#include "core/units.hpp"
#include "farsolve/etcd.pb.h"

namespace farsolve::world {

// etcd's state machine: keys with revisions, and enough of their past to answer as a lagging voter would.
class KeyHistory {
 public:
  static constexpr Seconds kMemory{10};

  // Refuses what etcd refuses.
  static Status check(const pb::etcd::Txn& transaction);
  pb::etcd::TxnReply apply(const pb::etcd::Txn& transaction, Instant now);
  // Runs a transaction of reads as of a moment within kMemory.
  pb::etcd::TxnReply read(const pb::etcd::Txn& transaction, Instant as_of) const;

 private:
  struct Version {
    Instant at;
    std::optional<pb::etcd::Entry> entry;  // none once erased
  };

  const pb::etcd::Entry* find(const std::string& key) const;
  void write(const std::string& key, Version version);
  pb::etcd::RangeReply range(const pb::etcd::Range& range, Instant as_of) const;
  std::int64_t revision() const { return revisions_.back().second; }

  std::map<std::string, std::deque<Version>> keys_;
  std::deque<std::pair<Instant, std::int64_t>> revisions_{{Instant::min(), 1}};
};

}  // namespace farsolve::world
