#pragma once

#include "store/remote/block_writer.hpp"
#include "store/remote/fetch.hpp"
#include "store/remote/inventory.hpp"
#include "store/repair/maintenance_throttle.hpp"

namespace farsolve::store {

// Gives blocks their redundancy back. Each is repaired by a worker that holds it, so that the work
// spreads over the cluster and the block itself need not travel first.
class Repairer {
 public:
  // At full speed somebody waits for the promise, as for a put. Throttled, it is repair.
  enum class Pace { full_speed, throttled };

  Repairer(Rpc& rpc, Peers& peers, LocalStore& local_store, Fetcher& fetcher, BlockWriter& block_writer,
           const MaintenanceThrottle& throttle);

  // Tries all of `blocks`, which are in `inventory`, and adds what that sent between sites. Returns the last
  // failure.
  Status repair_all(const std::vector<BlockId>& blocks, const Inventory& inventory, Pace pace,
                    Redundancy redundancy, Bytes& wan_bytes);

 private:
  Result<pb::StoreSent> order(const BlockId& id, const Inventory& inventory, Pace pace,
                              Redundancy redundancy);
  pb::StoreSent repair(const pb::StoreRepair& request);
  pb::StoreSent keep_copy(const pb::StoreRepair& request);
  Placement find_pieces(const pb::StoreRepair& request);

  Peers& peers_;
  LocalStore& local_store_;
  Fetcher& fetcher_;
  BlockWriter& block_writer_;
  const MaintenanceThrottle& throttle_;
  Semaphore throttled_turns_{1, 1};
  Semaphore turns_{3};
  Rpc::Registration service_;
};

}  // namespace farsolve::store
