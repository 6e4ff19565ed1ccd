#include "net/stream.hpp"

#include <netinet/tcp.h>

#include <algorithm>

namespace farsolve::net {
namespace {

// The kernel doubles it, and uses only what is in flight. Half as much held back 2 Gbit/s at 125 ms.
constexpr int kBulkSendBuffer = 32 * kMiB;
// What is not yet on the wire stays in our queue, where it is shared between peers and not copied.
constexpr int kUnsentInKernel = kMiB;

// A refused option costs only speed.
template <class Value>
void try_option(Stream& stream, int level, int name, const Value& value) {
  setsockopt(stream.lowest_layer().native_handle(), level, name, &value, sizeof value);
}

}  // namespace

void watch_for_silence(Stream& stream, Seconds limit) {
  try_option(stream, IPPROTO_TCP, TCP_USER_TIMEOUT, int(limit.count() * 1000));
  try_option(stream, IPPROTO_TCP, TCP_KEEPIDLE, std::max(1, int(limit.count() / 2)));
  try_option(stream, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  try_option(stream, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void tune_for_sending(Stream& stream, Priority priority) {
  try_option(stream, IPPROTO_TCP, TCP_NODELAY, 1);
  // Our traffic comes in bursts. CUBIC starts slowly again after each gap; BBR remembers the rate.
  try_option(stream, IPPROTO_TCP, TCP_CONGESTION, "bbr");
  if (priority == Priority::urgent) return;
  // Needs CAP_NET_ADMIN. Without it autotuning stays on, up to net.ipv4.tcp_wmem, whereas plain SO_SNDBUF
  // would turn that off and then be capped far lower.
  try_option(stream, SOL_SOCKET, SO_SNDBUFFORCE, kBulkSendBuffer);
  try_option(stream, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentInKernel);
}

void reset(Stream& stream) {
  try_option(stream, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  ErrorCode ignored;
  stream.lowest_layer().close(ignored);
}

}  // namespace farsolve::net
