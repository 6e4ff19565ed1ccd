#include "net/pacing/socket.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace farsolve::net::pacing {
namespace {

// The kernel also counts what TLS adds, which is less than one byte in so many.
constexpr Bytes kBytesPerByteOfTls = 256;

Seconds least_round_trip(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

// A broken connection has nothing in flight, although its count stands still. The next write reports it.
Bytes unacknowledged(int socket) {
  int bytes = 0;
  if (ioctl(socket, SIOCOUTQ, &bytes) != 0 || bytes == 0) return 0;
  pollfd broken{.fd = socket, .events = 0, .revents = 0};
  return poll(&broken, 1, 0) > 0 ? 0 : bytes - bytes / kBytesPerByteOfTls;
}

}  // namespace

Flow::Connection connection_of(int socket, std::function<void()> wake) {
  return {least_round_trip(socket), [socket] { return unacknowledged(socket); }, std::move(wake)};
}

}  // namespace farsolve::net::pacing
