#include "net/stream.hpp"

#include <netinet/tcp.h>

#include <algorithm>

#include "net/pacing/socket.hpp"

namespace farsolve::net {
namespace {

// A refused option costs only speed.
void try_option(auto& socket, int level, int name, const auto& value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

}  // namespace

void watch_for_silence(Stream& stream, Seconds limit) {
  try_option(stream.lowest_layer(), IPPROTO_TCP, TCP_USER_TIMEOUT, int(limit.count() * 1000));
}

void probe_when_idle(Stream& stream, Seconds idle) {
  try_option(stream.lowest_layer(), IPPROTO_TCP, TCP_KEEPIDLE, std::max(1, int(idle.count())));
  try_option(stream.lowest_layer(), IPPROTO_TCP, TCP_KEEPINTVL, 1);
  try_option(stream.lowest_layer(), SOL_SOCKET, SO_KEEPALIVE, 1);
}

void send_at_once(Stream& stream) { try_option(stream.lowest_layer(), IPPROTO_TCP, TCP_NODELAY, 1); }

void tune_for_sending(Stream& stream, Priority priority) {
  send_at_once(stream);
  if (priority != Priority::urgent) return pacing::tune_for_bulk(stream.lowest_layer().native_handle());
  try_option(stream.lowest_layer(), IPPROTO_TCP, TCP_CONGESTION,
             "bbr");  // which does not start slowly after a gap
}

// Autotuning starts small, and takes three more round trips over a connection's first MiB. Many connections
// carry little else: a different worker decides each step. Like the send buffer, this needs CAP_NET_ADMIN.
void tune_for_receiving(Acceptor& acceptor) {
  try_option(acceptor, SOL_SOCKET, SO_RCVBUFFORCE, pacing::kBulkBuffer);
}

void reset(Stream& stream) {
  try_option(stream.lowest_layer(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  ErrorCode ignored;
  stream.lowest_layer().close(ignored);
}

}  // namespace farsolve::net
