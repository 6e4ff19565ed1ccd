#pragma once

#include "store/remote/block_writer.hpp"
#include "store/remote/fetch.hpp"
#include "store/remote/inventory.hpp"
#include "store/repair/maintenance_throttle.hpp"

namespace farsolve::store {

// Gives blocks their redundancy back. Each is mended by a worker that holds it, so that the work
// spreads over the cluster and the block itself need not travel first.
class Mender {
 public:
  // At full speed somebody waits for the promise, as for a put. Throttled, it is repair.
  enum class Pace { full_speed, throttled };

  Mender(Rpc& rpc, Peers& peers, Fetcher& fetcher, Spreader& spreader, const UpkeepPace& upkeep);

  // Tries all of `blocks`, which are in `survey`, and adds what that sent between sites. Returns the last
  // failure.
  Status mend_all(const std::vector<BlockId>& blocks, const Survey& survey, Pace pace, Redundancy redundancy,
                  Bytes& wan_bytes);

 private:
  Result<pb::StoreSent> order(const BlockId& id, const Survey& survey, Pace pace, Redundancy redundancy);
  pb::StoreSent mend(const pb::StoreMend& request);
  Placement find_pieces(const pb::StoreMend& request);

  Peers& peers_;
  Fetcher& fetcher_;
  Spreader& spreader_;
  const UpkeepPace& upkeep_;
  Semaphore throttled_turns_{1};
  Semaphore turns_{3};
  Rpc::Registration service_;
};

}  // namespace farsolve::store
