#pragma once

#include "net/pacing/link.hpp"

namespace farsolve::net::pacing {

// The kernel doubles it, and uses only what is in flight. Half as much held back 2 Gbit/s at 125 ms.
inline constexpr int kBulkBuffer = 32 * kMiB;

// What a TCP connection has done, as the kernel sees it. All zero for one that is not connected.
struct Traffic {
  Bytes acknowledged = 0, received = 0;
  Bytes sent = 0, sent_again = 0;  // the first includes the second
  Seconds quiet{};                 // since its peer's latest packet
  Seconds round_trip{}, least_round_trip{};
  Index timeouts = 0;  // in a row, of its oldest packet
};
Traffic traffic_of(int socket);

// For a connected TCP socket that sends much. A refused option costs only speed.
void tune_for_bulk(int socket);
// What the kernel knows of a connected TCP socket. End the flow before the socket is closed.
Flow::Connection connection_of(int socket, std::function<void()> wake);

}  // namespace farsolve::net::pacing
