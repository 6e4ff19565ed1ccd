#pragma once

#include "core/runtime/network.hpp"
#include "net/tls/stream.hpp"
// After that, which gives Asio the <utility> that it needs.
#include <boost/asio/dispatch.hpp>
#include <boost/asio/steady_timer.hpp>

namespace farsolve::net {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Acceptor = asio::basic_socket_acceptor<Tcp, asio::io_context::executor_type>;
using tls::ErrorCode;
using tls::Socket;
using tls::Stream;

// Wraps a callback so that it does not run once `life` has ended.
template <class Handler>
auto while_alive(std::weak_ptr<void> life, Handler handler) {
  return [life, handler = std::move(handler)]<class... Results>(Results&&... results) mutable {
    if (!life.expired()) handler(std::forward<Results>(results)...);
  };
}

// Makes the kernel give the connection up after `limit` without an acknowledgement of data or of a probe.
void watch_for_silence(Stream& stream, Seconds limit);
// Has the kernel probe the connection once it has been idle for `idle`, and then for some seconds.
void probe_when_idle(Stream& stream, Seconds idle);
void send_at_once(Stream& stream);
void tune_for_sending(Stream& stream, Priority priority);
// Every later connection then opens its whole window at once.
void tune_for_receiving(Acceptor& acceptor);
// Closes with a reset, so that the peer knows at once and nothing stale lingers.
void reset(Stream& stream);

}  // namespace farsolve::net
