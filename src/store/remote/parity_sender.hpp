#pragma once

#include "store/coding/plan.hpp"
#include "store/remote/inventory.hpp"

namespace farsolve::store {

// Gives parity to blocks that have only their whole copies. The holder of a few blocks sends each peer its
// fragments of all of them in one message, and goes on to the next blocks while a slow peer still owes its
// reply. The twin of a holder that is late helps it. Whoever asks looks at the outcome, and repairs what is
// left.
class ParitySender {
 public:
  // It calls `send_copies` before each order, so that no parity passes a block that has one copy.
  ParitySender(Rpc& rpc, Peers& peers, LocalStore& local_store, std::function<void()> send_copies);

  // Has the holders of `blocks`, which are in `inventory`, do that. Adds what they sent between sites.
  void order(const std::vector<BlockId>& blocks, const Inventory& inventory, Bytes& wan_bytes);
  // Does it here, with no inventory: each second copy is taken to be where a put would send it.
  void send_own(const std::vector<BlockId>& blocks);

 private:
  struct Block {
    BlockId id;
    Buffer bytes;
    std::map<const Member*, Shape> fragments;
  };
  struct FragmentBatch {
    pb::StoreWriteFragments request;
    Buffer bytes;
  };

  pb::StoreSent send(const pb::StoreSendParity& order);
  pb::StoreSent send_together(const pb::StoreSendParity& order);
  std::vector<Block> read_and_plan(const pb::StoreSendParity& order, const ClusterMap& cluster_map);
  static std::vector<FragmentBatch> encode_for(std::span<const Member* const> workers,
                                               const std::vector<Block>& blocks);
  void deliver(const Member& worker, const FragmentBatch& fragment_batch);

  Peers& peers_;
  LocalStore& local_store_;
  Semaphore encoding_[2] = {Semaphore(1), Semaphore(1)};  // of a solve, and of the classes that yield to it
  Semaphore sending_if_short_{1};
  Semaphore in_flight_;
  Rpc::Registration service_;
};

}  // namespace farsolve::store
