#pragma once

#include <memory>

#include "core/error.hpp"
#include "core/runtime/event_loop.hpp"
#include "core/runtime/network.hpp"
#include "net/handshake_limits.hpp"
#include "net/hello.hpp"
#include "net/tls/context.hpp"

namespace farsolve::net {

struct TcpOptions {
  // A connection whose data or probes go unacknowledged for this long is given up. A paused peer's
  // kernel still acknowledges.
  Seconds silence_limit{8};
  // Past this many connections, new ones are probed only from the receiving end, and at uneven times within
  // `rare_probe`. Those of an upload would all be probed together, and drown the real traffic.
  Index most_probed_promptly = 128;
  Seconds rare_probe{25};    // before a large network forgets the path
  Seconds connect_limit{6};  // for each of two tries
  Seconds idle_limit{30};    // so that a worker soon drops the connections of an upload or a job
  Bytes queue_limit = kGiB;  // for each peer and priority
  // With more than one, so many threads share the connections that carry large packets. One is the loop.
  Index threads = 1;
  HandshakeLimits handshakes = {};
  ProtocolVersion version = {};
  // Bulk connections to one site share a window. It is asked as each is opened.
  std::function<std::string(const Address& peer)> site_of = [](const Address&) { return ""; };
};

// The real Network. Each node opens its own connection to a peer, one for each priority, when it first
// has something to send. It listens at `address` as a TlsListener does. Make, use and destroy it on the loop.
Result<std::unique_ptr<Network>> listen_tcp(EventLoop& loop, const Address& address, tls::Context tls,
                                            TcpOptions options = {});

}  // namespace farsolve::net
