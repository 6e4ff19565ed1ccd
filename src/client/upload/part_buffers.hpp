#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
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
  // For a request that is under way. Whoever holds the others may be waiting for its end, so there is a
  // spare.
  Buffer borrow_out_of_turn();

 private:
  using Loan = std::shared_ptr<std::optional<Buffer>>;

  Loan new_loan(bool is_out_of_turn);
  Buffer buffer_of(const Loan& loan) const;
  void give_back(Buffer buffer, bool was_out_of_turn);
  bool has_room_for(Index count) const;
  Index allowed() const;

  const Bytes size_;
  const Index least_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Buffer> free_;        // empty ones have yet to be allocated
  std::vector<Instant> came_back_;  // a ring of the latest times, one for each but the spare
  Index returns_ = 0, asked_ = 0, served_ = 0, out_of_turn_ = 0;
};

}  // namespace farsolve::client
