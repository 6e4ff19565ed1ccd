#pragma once

#include <map>

#include "job/protocol/peers.hpp"

// How what a pass shares, such as the x of a product, reaches the workers: in chunks, which go down two
// binary trees in turn. The relays of one are the leaves of the other, so nobody sends more than it receives.
// Each worker pulls the chunks from its parent, and passes by a parent that is late.
namespace farsolve::job {

// The passes of one root, which follow one another. The coordinator's are stream 0, and each lane of a
// helper has its own.
struct Stream {
  Epoch epoch;
  Index number;
  Bytes chunk_size;
};
inline constexpr Index kCoordinatorsStream = 0;
// A helper with several threads refines up to so many batches at once.
inline constexpr Index kMostLanes = 16;
inline Index stream_of_lane(const Peers& peers, Index lane) { return 1 + peers.self() + lane * peers.size(); }
inline bool is_stream(const Peers& peers, Index number) {
  return is_below(number, 1 + kMostLanes * peers.size());
}

// The root's side.
class BroadcastTree {
 public:
  // With an `expanded_size`, the bytes are compact numbers.
  BroadcastTree(const Peers& peers, Stream stream, Index pass, Buffer bytes, std::vector<WorkerId> workers,
                Bytes expanded_size = 0);

  Index pass() const { return common_.pass(); }
  Index stream() const { return common_.stream(); }
  // Tells `worker` where the bytes come from, and returns its request's payload.
  Buffer address(WorkerId worker, wire::Shared& shared) const;

 private:
  wire::Shared common_;
  Buffer bytes_;
  // In each tree. The others get the bytes with the request.
  std::array<std::map<WorkerId, std::vector<WorkerId>>, 2> sources_;
};

// A worker's side. It keeps the bytes of each stream's latest pass. Calls wait in a fiber, and throw Failure.
class Broadcast {
 public:
  explicit Broadcast(Peers& peers) : peers_(peers) {}

  Buffer receive(const wire::Shared& request, const Buffer& payload);
  Buffer chunk(const wire::GetChunk& request);
  // Throws once a later pass has begun.
  [[noreturn]] void await_end_of(const wire::Shared& request);

 private:
  struct Vector {
    Index pass = 0;
    Buffer bytes;
    std::vector<bool> has_chunk;
    Bytes chunk_size = 0;
    Index fetches = 0;  // under way

    Buffer chunk(Index number) const {
      return bytes.slice(number * chunk_size, std::min(chunk_size, bytes.size() - number * chunk_size));
    }
  };

  std::shared_ptr<Vector>& latest_of(Index stream);
  void fetch(const wire::Shared& request, Vector& x);
  Buffer fetch_chunk(wire::GetChunk wanted, std::vector<WorkerId>& sources);
  void await_turn(std::span<const WorkerId> ahead, Patience patience);

  Peers& peers_;
  std::map<Index, std::shared_ptr<Vector>> latest_;  // by stream
  Signal changed_;
};

}  // namespace farsolve::job
