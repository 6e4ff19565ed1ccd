#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "client/http/failover.hpp"

namespace farsolve::client {

// While it lives, it tells the service how an upload stands, hears of the others from the same network, and
// limits the line as GivingWay says. Without news of them the upload sends freely.
class LineSharer {
 public:
  LineSharer(Failover& cluster, Index bodies_left);
  ~LineSharer();

  // Any thread may call these.
  void note_left(Index bodies) { bodies_left_ = bodies; }
  bool gives_way() const { return gives_way_; }

 private:
  void share(std::stop_token stop);

  Failover& cluster_;
  std::atomic<Index> bodies_left_;
  std::atomic<bool> gives_way_ = false;
  std::vector<std::jthread> thread_;  // none if it could not be started
};

}  // namespace farsolve::client
