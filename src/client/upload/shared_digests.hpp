#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "core/buffer.hpp"
#include "core/digest_lanes.hpp"

namespace farsolve::client {

// Digests of buffers that wait to be sent. Whoever needs one also takes those of others that wait, since
// side by side they cost a third (journal/1200). Nobody waits for more to come.
class SharedDigests {
 public:
  struct Entry {
    Buffer bytes;
    bool is_taken = false;
    std::optional<DigestAndWaypoints> hashed = {};
  };
  using Ticket = std::shared_ptr<Entry>;

  // Any threads may call these at once. Only the ticket holds the bytes.
  Ticket add(Buffer bytes);
  DigestAndWaypoints digest_of(const Ticket& ticket);

 private:
  std::vector<Ticket> take_with(const Ticket& own);

  std::mutex mutex_;
  std::condition_variable ended_;
  std::deque<std::weak_ptr<Entry>> waiting_;
};

}  // namespace farsolve::client
