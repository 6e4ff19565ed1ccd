#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/buffer.hpp"

namespace farsolve {

// A packet never waits behind those of a later kind. Rpc puts those of the last two kinds there by their
// TrafficClass. They keep no queue on a link, and so take what the others leave of it. Their least share is
// about half a megabyte a second from a node to a site, and half of that for upkeep.
enum class Priority { urgent, bulk, upload, upkeep };

struct Packet {
  std::string header;
  Buffer payload;
  std::string label = {};  // a router's, of under 64 KiB
  double due = 0;          // see due.hpp. It orders the sender's queues, and does not travel
};

// What one connection has carried since it was last asked. The peer's kernel acknowledges, so a busy or
// paused process at either end does not show here.
struct Carriage {
  Address peer;
  Priority priority = Priority::urgent;
  Bytes delivered = 0;
  Bytes in_flight = 0;
  Index segments = 0, lost = 0;  // but for those of an outage, which may be the peer's
  double best_bytes_per_s = 0;   // within a round trip
  Seconds least_round_trip{}, round_trip{};
  Seconds silence{};  // for which nothing has been acknowledged that should have been
};

// The seam between nodes. A packet arrives intact or not at all, at most once, in no promised order.
// Callbacks run on the loop, outside any fiber.
class Network {
 public:
  struct Receiver {
    std::function<void(const Address& from, Packet)> on_packet;
    // Packets to or from the peer may have been lost: a connection was refused, reset or timed out.
    std::function<void(const Address& peer)> on_loss;
  };

  virtual ~Network() = default;

  virtual const Address& address() const = 0;
  virtual void attach(Receiver receiver) = 0;
  // Never waits, so senders bound what they have in flight. A node may send to itself.
  virtual void send(const Address& to, Packet packet, Priority priority) = 0;
  // While the result lives, idle connections stay open.
  [[nodiscard]] virtual std::shared_ptr<void> keep_connections() { return {}; }
  // Of the connections that have been in use since the last call.
  virtual std::vector<Carriage> take_carriages() { return {}; }
  // Drops what is on its way to the peer. Only the peer may hear of a loss.
  virtual void abandon(const Address& /*peer*/) {}
};

}  // namespace farsolve
