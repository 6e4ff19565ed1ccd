#pragma once

#include "store/remote/inventory.hpp"
#include "store/repair/garbage_collector.hpp"

namespace farsolve::store {

// Says which blocks of a cache repair is to give their two copies back: only those that the collectors would
// then leave alone, or the two would undo each other's work for ever.
class CacheKeeper {
 public:
  CacheKeeper(Peers& peers, const GarbageCollector& collector) : peers_(peers), collector_(collector) {}

  // Those without a home copy on a worker that stays and, while second copies are not evicted, those that one
  // more loss would take. If there are any, it asks the workers for their room.
  std::vector<BlockId> blocks_to_copy(const Inventory& found) const;

 private:
  Peers& peers_;
  const GarbageCollector& collector_;
};

}  // namespace farsolve::store
