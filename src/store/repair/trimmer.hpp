#pragma once

#include "store/remote/block_writer.hpp"
#include "store/remote/inventory.hpp"
#include "store/repair/maintenance_throttle.hpp"

namespace farsolve::store {

// Whether the block has more than it needs on these workers: a third copy, a second code, or a far fatter one
// than a put would make now.
bool has_surplus(const BlockHealth& health, const ClusterMap& cluster_map);

// Takes that away. It erases a piece only after two copies at two sites and a leaner code have just been
// read, and protect the block with their slack. A code goes only for a leaner one, so two that trim one block
// at once leave the leanest, whatever each has seen.
class Trimmer {
 public:
  Trimmer(Rpc& rpc, Peers& peers, LocalStore& local_store, Fetcher& fetcher, BlockWriter& block_writer,
          const MaintenanceThrottle& throttle);

 private:
  // These throw Failure.
  void trim(const BlockId& id);
  Placement read_all_pieces(const BlockId& id, const ClusterMap& cluster_map);

  Peers& peers_;
  Fetcher& fetcher_;
  BlockWriter& block_writer_;
  const MaintenanceThrottle& throttle_;
  Semaphore turns_{1};
  std::vector<Rpc::Registration> services_;
};

// Has each of `blocks`, which are in `inventory`, trimmed by a worker that holds it. Returns the last
// failure.
Status trim_all(Peers& peers, const std::vector<BlockId>& blocks, const Inventory& inventory);

}  // namespace farsolve::store
