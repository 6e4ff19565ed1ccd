#pragma once

#include <utility>
// Asio 1.74 uses <utility> without including it.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "core/network.hpp"

namespace farsolve::net {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

using Socket = asio::basic_stream_socket<Tcp, asio::io_context::executor_type>;
using Acceptor = asio::basic_socket_acceptor<Tcp, asio::io_context::executor_type>;
// Connections only read and write a Stream, and go through lowest_layer() for the rest, so that a TLS
// stream can take its place.
using Stream = Socket;

// Makes the kernel give the connection up after `limit` without an acknowledgement of data or of a probe.
void watch_for_silence(Stream& stream, Seconds limit);
// Has the kernel probe the connection once it has been idle for `idle`, and then for some seconds.
void probe_when_idle(Stream& stream, Seconds idle);
void tune_for_sending(Stream& stream, Priority priority);
// Call it before listening. Every connection then opens its whole window at once.
void tune_for_receiving(Acceptor& acceptor);
// Closes with a reset, so that the peer knows at once and nothing stale lingers.
void reset(Stream& stream);

}  // namespace farsolve::net
