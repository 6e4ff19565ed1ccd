#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "client/upload/part.hpp"
#include "client/upload/part_body.hpp"

namespace farsolve::client {

// Whole parts of A that exist only here. The first whose turn comes has all of them hashed together.
class HeldParts {
 public:
  // Returns its number here, or nothing once they are being hashed.
  std::optional<Index> add(const Part& part, const Buffer& numbers);

  struct Ready {
    Part part;  // with its digest and terms
    Body body;
  };
  // It may be repeated, until the part is dropped. One thread at a time may ask for each.
  Ready prepare(Index number, const Fingerprint& fingerprint, const MatrixParts& cut);
  void drop(Index number);

 private:
  struct Held : Ready {
    bool is_ready = false;
  };

  std::mutex mutex_;
  std::deque<Held> parts_;
  bool is_closed_ = false;
  std::mutex hashing_;
};

}  // namespace farsolve::client
