#pragma once

#include <map>

#include "job/protocol/peers.hpp"

// How what a pass shares, such as the x of a product, reaches the workers. A site's *relays* form *cells* of
// about sixteen, and each member of a cell hands a few of the chunks to the others. It gets them from the
// chunk's relay for its site, that from the one for the root's site, and that from the root. So nobody sends
// much more than it receives, a worker talks to few others however many share something at once, and paused
// relays are passed by side by side, not one after another.
namespace farsolve::job {

// The passes of one root, which follow one another. The coordinator's are stream 0, and each lane of a
// helper has its own.
struct Stream {
  Epoch epoch;
  Index number;
  Bytes chunk_size;  // at the most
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
  // The `workers` relay. Others fetch the bytes if they are given work. With an `expanded_size`, the bytes
  // are compact numbers. A pass may share two things, as its first and its second `half`.
  BroadcastTree(const Peers& peers, Stream stream, Index pass, Buffer bytes,
                const std::vector<WorkerId>& workers, Bytes expanded_size = 0, Index half = 0);

  Index pass() const { return common_.pass(); }
  Index stream() const { return common_.stream(); }
  // Tells `worker` where the bytes come from, and returns its request's payload. The root needs one too.
  Buffer address(WorkerId worker, wire::Shared& shared) const;

 private:
  wire::Shared common_;
  Buffer bytes_;
};

// A worker's side. It keeps the bytes of each stream's latest pass. Calls wait in a fiber, and throw Failure.
class Broadcast {
 public:
  explicit Broadcast(Peers& peers);

  Buffer receive(const wire::Shared& request, const Buffer& payload);
  // For the root.
  void take_whole(const wire::Shared& request, const Buffer& payload);
  // Fetches it if need be.
  Buffer chunk(const wire::GetChunk& request);
  void end(const wire::Shared& pass);
  // Throws once that was called, or a later pass has begun.
  [[noreturn]] void await_end_of(const wire::Shared& request);

 private:
  class Vector;

  std::shared_ptr<Vector> vector_of(const wire::Shared& shared);

  Peers& peers_;
  std::map<Index, std::array<std::shared_ptr<Vector>, 3>> latest_;  // by stream and half
  std::map<WorkerId, Instant> passed_by_;                           // when another relay was last quicker
  Semaphore under_way_;
};

}  // namespace farsolve::job
