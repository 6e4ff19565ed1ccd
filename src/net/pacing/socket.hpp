#pragma once

#include "net/pacing/link.hpp"

namespace farsolve::net::pacing {

// What the kernel knows of a connected TCP socket. End the flow before the socket is closed.
Flow::Connection connection_of(int socket, std::function<void()> wake);

}  // namespace farsolve::net::pacing
