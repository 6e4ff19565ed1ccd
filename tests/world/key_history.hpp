#pragma once

#include <deque>
#include <functional>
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
  // Refuses to read at a revision that was yet to come at that moment, or that has been forgotten.
  Status check_revisions(const pb::etcd::Txn& transaction, Instant as_of) const;
  // Forgets what was written within that time, under kMemory, of the latest write.
  void lose_tail(Seconds length);
  // Changes what is stored for a key, in all its versions. The key itself may change.
  void damage(const std::string& key, const std::function<void(pb::etcd::Entry&)>& change);

 private:
  struct Version {
    Instant at;
    std::int64_t revision;
    std::optional<pb::etcd::Entry> entry;  // none once erased
  };

  const pb::etcd::Entry* find(const std::string& key) const;
  void write(const std::string& key, Version version);
  pb::etcd::RangeReply range(const pb::etcd::Range& range, Instant as_of) const;
  std::int64_t revision_at(Instant moment) const;
  std::int64_t revision() const { return revisions_.back().second; }

  std::map<std::string, std::deque<Version>> keys_;
  std::deque<std::pair<Instant, std::int64_t>> revisions_{{Instant::min(), 1}};
};

}  // namespace farsolve::world
