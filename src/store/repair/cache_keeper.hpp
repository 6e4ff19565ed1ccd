#pragma once

#include "store/remote/inventory.hpp"
#include "store/repair/garbage_collector.hpp"

namespace farsolve::store {

// For an operator, such as "the matrix of job dam".
std::string describe_bucket(const std::string& bucket);

// Says which blocks of a cache repair is to give their copies and parity: only those that the collectors
// would then leave alone, or the two would undo each other's work for ever.
class CacheKeeper {
 public:
  CacheKeeper(Peers& peers, const GarbageCollector& collector) : peers_(peers), collector_(collector) {}

  // Those without a home copy on a worker that stays and, while second copies are not evicted, those that one
  // more loss of a worker or a site would take. If there are any, it asks the workers for their room.
  std::vector<BlockId> blocks_to_copy(const Inventory& found) const;
  // Of a matrix or a patch, those that a minority would take, of which the absent workers are a part. None
  // unless there is room.
  std::vector<BlockId> blocks_for_parity(const std::string& bucket, const Inventory& found) const;
  // Whether a new cache of this size, which has its copies, would keep its parity. Some of that may be in
  // `bucket` already. It asks the workers.
  bool has_room_for_parity(Bytes size, const std::string& bucket) const;
  // What every disk must have to spare for repair to give this cache its parity.
  static Bytes room_to_repair(const Inventory& found);
  // The least that a disk can take before it evicts spares, however few workers are live. It asks them.
  Bytes room_to_spare(const std::string& without_parity_of = {}) const;

  // The blocks of `bucket` that would be lost with the disks of `leaving` and of the draining workers.
  std::vector<Holding> held_only_by(const std::vector<Member>& leaving, const std::string& bucket,
                                    const Inventory& found) const;
  // Succeeds only once other workers keep a copy of each, but for factors that no disk has room for: those
  // can be computed again. It gives up after a few seconds, and says what is left and why.
  Status copy_away(const std::vector<Member>& leaving, const std::vector<Holding>& blocks) const;

 private:
  Peers& peers_;
  const GarbageCollector& collector_;
};

}  // namespace farsolve::store
