#include "net/socket_meter.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

namespace farsolve::net {

void SocketMeter::watch(int socket) {
  const std::lock_guard lock(mutex_);
  socket_ = socket;
  lost_ = 0;
}

bool SocketMeter::read(Carriage& carriage, Instant now) {
  constexpr Seconds kOutage{0.7};
  const std::lock_guard lock(mutex_);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (socket_ == kNoSocket || getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  const auto rise = [](Index& count, Index latest) { return latest - std::exchange(count, latest); };
  carriage.delivered = rise(delivered_, Bytes(info.tcpi_bytes_acked));
  if (carriage.delivered > 0) {
    carriage.segments = rise(segments_, info.tcpi_data_segs_out);
    carriage.lost = rise(lost_, Index(info.tcpi_total_retrans) - info.tcpi_dsack_dups);
    if (waiting_since_ < now - kOutage) carriage.segments = carriage.lost = 0;
  }
  carriage.in_flight = std::max<Bytes>(0, Bytes(info.tcpi_bytes_sent - info.tcpi_bytes_retrans) - delivered_);
  // The kernel repeats its best figure for as long as the sender has too little to send.
  if (std::exchange(rate_, info.tcpi_delivery_rate) != info.tcpi_delivery_rate)
    carriage.best_bytes_per_s = double(rate_);
  if (delivered_ > 0) {
    carriage.least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt);
    carriage.round_trip = std::chrono::microseconds(info.tcpi_rtt);
  }
  const bool waits = info.tcpi_unacked > 0;
  waiting_since_ = !waits ? Instant::max() : carriage.delivered > 0 ? now : std::min(waiting_since_, now);
  if (waits) carriage.silence = now - waiting_since_;
  return waits || info.tcpi_notsent_bytes > 0;
}

}  // namespace farsolve::net
