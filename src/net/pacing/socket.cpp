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

// A broken connection has nothing in flight, although its count stands still. The next write reports it.
Bytes unacknowledged(int socket) {
  int bytes = 0;
  if (ioctl(socket, SIOCOUTQ, &bytes) != 0 || bytes == 0) return 0;
  pollfd broken{.fd = socket, .events = 0, .revents = 0};
  return poll(&broken, 1, 0) > 0 ? 0 : bytes - bytes / kBytesPerByteOfTls;
}

}  // namespace

Traffic traffic_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {.acknowledged = Bytes(info.tcpi_bytes_acked),
          .received = Bytes(info.tcpi_bytes_received),
          .sent = Bytes(info.tcpi_bytes_sent),
          .sent_again = Bytes(info.tcpi_bytes_retrans),
          .quiet = std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv)),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .timeouts = info.tcpi_retransmits};
}

void tune_for_bulk(int socket) {
  // Our traffic comes in bursts. CUBIC starts slowly again after each gap; BBR remembers the rate.
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "bbr", 3);
  // Needs CAP_NET_ADMIN. Without it autotuning stays on, up to net.ipv4.tcp_wmem, whereas plain SO_SNDBUF
  // would turn that off and then be capped far lower.
  setsockopt(socket, SOL_SOCKET, SO_SNDBUFFORCE, &kBulkBuffer, sizeof kBulkBuffer);
  // What is not yet on the wire stays with the sender, which shares the link between peers.
  const int unsent_in_kernel = kMiB;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_in_kernel, sizeof unsent_in_kernel);
}

Flow::Connection connection_of(int socket, std::function<void()> wake) {
  return {traffic_of(socket).least_round_trip, [socket] { return unacknowledged(socket); }, std::move(wake)};
}

}  // namespace farsolve::net::pacing
