#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/buffer.hpp"
#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {

// Hashes large buffers on so many threads. Those that find all threads busy are hashed side by side, which
// costs less for each. So a worker saves time just when it is short of it, and nobody waits for company.
class DigestQueue {
 public:
  explicit DigestQueue(Index threads) : idle_threads_(threads) {}

  // Waits in a fiber.
  Digest digest_of(const Buffer& bytes);

 private:
  struct Request {
    Buffer bytes;
    bool taken = false;
    std::optional<Digest> digest = {};
  };

  void hash_some();

  Index idle_threads_;
  std::deque<std::weak_ptr<Request>> waiting_;  // a caller that is cancelled lets go of its own
  Signal changed_;
};

}  // namespace farsolve::node
