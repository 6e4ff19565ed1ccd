#pragma once

#include <map>

#include "solve/peers.hpp"

// How what a pass shares, such as the x of a product, reaches the workers: in chunks, down a binary tree.
// Each worker pulls the chunks from its parent, and passes by a parent that is late.
namespace farsolve::solve {

// The coordinator's side.
class BroadcastTree {
 public:
  BroadcastTree(const Peers& peers, Epoch epoch, Index pass, Buffer bytes, Bytes chunk_size,
                std::vector<WorkerId> workers);

  // Tells `worker` where the bytes come from, and returns its request's payload.
  Buffer address(WorkerId worker, wire::Shared& shared) const;

 private:
  wire::Shared common_;
  Buffer bytes_;
  std::map<WorkerId, std::vector<WorkerId>> sources_;  // the others get the bytes with the request
};

// A worker's side. It keeps the bytes of the latest pass. Calls wait in a fiber, and throw Failure.
class Broadcast {
 public:
  explicit Broadcast(Peers& peers) : peers_(peers) {}

  Buffer receive(const wire::Shared& request, const Buffer& payload);
  Buffer chunk(const wire::GetChunk& request);
  // Throws once a later pass has begun.
  [[noreturn]] void await_end_of(Index pass);

 private:
  struct Vector {
    Index pass = 0;
    Buffer bytes;
    std::vector<bool> has_chunk;
    Bytes chunk_size = 0;

    Buffer chunk(Index number) const {
      return bytes.slice(number * chunk_size, std::min(chunk_size, bytes.size() - number * chunk_size));
    }
  };

  void fetch(const wire::Shared& request, Vector& x);

  Peers& peers_;
  std::shared_ptr<Vector> latest_ = std::make_shared<Vector>();
  Signal changed_;
};

}  // namespace farsolve::solve
