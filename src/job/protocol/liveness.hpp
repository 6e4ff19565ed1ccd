#pragma once

#include <map>
#include <optional>

#include "core/runtime/rpc.hpp"

namespace farsolve::job {

// Tells a peer that is busy from one that is paused, dead or cut off: only the first answers a ping at once.
// It pings a peer only while somebody asks about it.
class Liveness {
 public:
  explicit Liveness(Rpc& rpc) : rpc_(rpc) {}

  // Pings the peer, unless a ping is under way or the last was sent within `interval`. Until a peer has
  // answered one, its round trip is taken to be the `usual` one.
  void probe(const Address& peer, Seconds interval, Seconds usual);
  // The same, for a peer that has left something else unanswered: it is silent from the start.
  void probe_silent(const Address& peer, Seconds usual);
  // By how much its answer is overdue. It stays so until it answers.
  Seconds silence(const Address& peer) const;

 private:
  struct Peer {
    Seconds round_trip;  // the shortest seen
    bool measured = false;
    bool under_way = false;
    bool refused = false;  // the last ping
    Instant pinged = {};
  };

  void ping(const Address& address, Peer& peer);

  Rpc& rpc_;
  std::map<Address, Peer> peers_;
  std::optional<Scope> pings_;
};

}  // namespace farsolve::job
