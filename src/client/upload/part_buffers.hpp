#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

#include "core/buffer.hpp"

namespace farsolve::client {

// Buffers of one size, which threads borrow in the order in which they ask. Beyond `least`, only as many are
// out as have come back in the last two seconds: on a slow link, more would only make each request slower.
class PartBuffers {
 public:
  PartBuffers(Bytes size, Index least, Index most);

  // Waits for up to `least`. Each comes back when its last copy is gone, which this must outlive.
  std::vector<Buffer> borrow(Index count);

 private:
  void give_back(Buffer buffer);
  Index allowed() const;

  const Bytes size_;
  const Index least_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Buffer> free_;        // empty ones have yet to be allocated
  std::vector<Instant> came_back_;  // a ring of the latest times, one for each buffer
  Index returns_ = 0, asked_ = 0, served_ = 0;
};

}  // namespace farsolve::client
