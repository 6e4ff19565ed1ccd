#pragma once

#include "net/stream.hpp"

namespace farsolve::net {

// Opens the port of `address`, for every kind of port alike. What a name means on this host says nothing of
// where others reach it. So only an IP address of this host's own, or `localhost`, confines the port to that
// address. Any other host opens it on all, of both IP versions. Port 0 picks a free one. Throws system_error.
Acceptor listen_at(asio::io_context& context, const Address& address);

// IPv4 callers are given as such, whichever port they have come to.
asio::ip::address caller_of(const Socket& socket, ErrorCode& problem);

}  // namespace farsolve::net
