#pragma once

#include "net/pacing/link.hpp"

namespace farsolve::net::pacing {

// The kernel doubles it, and uses only what is in flight. Half as much held back 2 Gbit/s at 125 ms.
inline constexpr int kBulkBuffer = 32 * kMiB;

// For a connected TCP socket that sends much. A refused option costs only speed.
void tune_for_bulk(int socket);
// What the kernel knows of a connected TCP socket. End the flow before the socket is closed.
Flow::Connection connection_of(int socket, std::function<void()> wake);

}  // namespace farsolve::net::pacing
