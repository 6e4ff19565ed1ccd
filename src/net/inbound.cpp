#include "net/inbound.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>

#include "core/probe.hpp"

namespace farsolve::net {

void Inbound::start(const TcpOptions& options, bool prompt, double chance) {
  if (prompt) watch_for_silence(stream_, options.silence_limit);
  probe_when_idle(stream_, prompt ? options.silence_limit / 2 : options.rare_probe * (1 - chance / 2));
  read();
}

void Inbound::read() {
  const std::span<char> space = reader_.space();
  auto on_read = [this, self = shared_from_this()](ErrorCode problem, std::size_t count) {
    if (closed_) return;
    if (problem) return end(true);
    const Status status = reader_.consume(Bytes(count), [this](Frame frame) { take(std::move(frame)); });
    if (closed_) return;
    if (status) return leaving_ ? confirm_goodbye() : read();
    probe("net.dropped_damaged_connection");
    spdlog::warn("dropped a connection from {}: {}", peer_.value_or("a stranger"), status.error().message);
    end(true);
  };
  stream_.async_read_some(asio::buffer(space.data(), space.size()), std::move(on_read));
}

void Inbound::take(Frame frame) {
  if (closed_) return;
  switch (frame.kind) {
    case FrameKind::hello:
      peer_ = std::move(frame.packet.header);
      return;
    case FrameKind::packet:
      return listener_.on_packet(*peer_, std::move(frame.packet));
    case FrameKind::goodbye:
      leaving_ = true;
      return;
  }
}

// One byte tells the peer that everything arrived. A bare close could also mean that this process died.
void Inbound::confirm_goodbye() {
  asio::async_write(stream_, asio::buffer(".", 1), [this, self = shared_from_this()](ErrorCode, std::size_t) {
    if (!closed_) end(false);
  });
}

void Inbound::end(bool lossy) {
  if (lossy) reset(stream_);
  close();
  listener_.on_end(lossy ? peer_ : std::nullopt);
}

void Inbound::close() {
  closed_ = true;
  ErrorCode ignored;
  stream_.lowest_layer().close(ignored);
}

}  // namespace farsolve::net
