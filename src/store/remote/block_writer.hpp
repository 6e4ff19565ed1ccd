#pragma once

#include <set>

#include "store/coding/block_health.hpp"
#include "store/remote/fetch.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// A block in hand, and what is already stored of it.
struct BlockWrite {
  BlockId id;
  Buffer bytes;
  std::optional<std::uint64_t> checksum;
  std::string home_site;
  Placement held;
  std::string home_worker = {};
  Purpose purpose = Purpose::put;
  Precedence precedence = Precedence::usual;
  bool uploaded = false;  // just now, by a client
};

// Whether the block is one of those that clients upload.
inline bool is_input(const BlockId& id) {
  return id.bucket.starts_with("matrix.") || id.bucket.starts_with("rhs.") || id.bucket.starts_with("patch.");
}

// Sends out pieces until a block is fully protected: both put and repair. It only ever adds.
class BlockWriter {
 public:
  struct Outcome {
    Receipt receipt;
    Bytes sent = 0;
    std::vector<std::string> holders = {};  // of whole copies
  };

  BlockWriter(Runtime& runtime, Peers& peers, Fetcher& fetcher);

  // Returns as soon as the block is protected. The writes that are its slack go on in the background.
  Result<Outcome> spread(BlockWrite block_write);
  bool is_spreading(const BlockId& id) const { return spreading_.contains(id); }
  void keep_room(std::function<Bytes()> promised) { promised_ = std::move(promised); }
  // What the writes that yield leave free. It may wait.
  Bytes promised_room() const { return promised_ ? promised_() : 0; }

 private:
  void join_group();

  Peers& peers_;
  Fetcher& fetcher_;
  std::function<Bytes()> promised_;
  std::multiset<BlockId> spreading_;
  Semaphore memory_;
  Semaphore uploads_if_short_;
  bool is_gathering_ = false;
  Index groups_ = 0;
  Instant next_group_at_;
  Signal group_left_;
  Scope scope_;
};

}  // namespace farsolve::store
