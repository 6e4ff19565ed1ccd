#pragma once

#include <map>

#include "solve/peers.hpp"

// How the x of a product reaches the workers: in chunks, down a binary tree. Each worker pulls the chunks
// from its parent, and passes by a parent that is late.
namespace farsolve::solve {

// For each of `workers`, whom it asks, in order. `root` has x, and asks nobody.
std::map<WorkerId, std::vector<WorkerId>> broadcast_tree(const Peers& peers, WorkerId root,
                                                         std::vector<WorkerId> workers);

// A worker's place in that tree. It keeps the x of the latest pass. Calls wait in a fiber, and throw Failure.
class Broadcast {
 public:
  explicit Broadcast(Peers& peers) : peers_(peers) {}

  // The request's x, which is `payload` if that is not empty.
  Buffer receive(const wire::Multiply& request, const Buffer& payload);
  Buffer chunk(const wire::GetChunk& request);
  // Throws once a later pass has begun.
  [[noreturn]] void await_end_of(Index pass);

 private:
  struct Vector {
    Index pass = 0;
    Buffer bytes;
    std::vector<bool> has_chunk;
  };

  void fetch(const wire::Multiply& request, Vector& x);

  Peers& peers_;
  std::shared_ptr<Vector> latest_ = std::make_shared<Vector>();
  Signal changed_;
};

}  // namespace farsolve::solve
