#include "net/inbound.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/dispatch.hpp>
#include <boost/asio/write.hpp>

#include "core/probe.hpp"
#include "net/rate_limited_log.hpp"

namespace farsolve::net {

void Inbound::start(bool probed_promptly) {
  if (probed_promptly) {
    watch_for_silence(stream_, options_.silence_limit);
    probe_when_idle(stream_, options_.silence_limit / 2);
  } else {
    probe_when_idle(stream_, options_.rare_probe * (1 - loop_.random_fraction() / 2));
  }
  read();
}

void Inbound::read() {
  constexpr Bytes kWorthMoving = 256 * kKiB;
  if (reader_.awaited() >= kWorthMoving && peer_ && !movers_.empty() && !std::exchange(has_moved_, true)) {
    if (stream_.move_to(movers_.next())) return end(true);
    return asio::post(stream_.get_executor(), [self = shared_from_this()] { self->read(); });
  }
  const std::span<char> space = reader_.space();
  auto on_read = [this, self = shared_from_this()](ErrorCode problem, std::size_t count) {
    if (ended_) return;
    if (tls::is_objection(problem))
      return drop(tls::is_damage(problem) ? "a record is damaged" : problem.message());
    if (problem) return end(true);
    const Status status = reader_.consume(Bytes(count), [this](Frame frame) { take(std::move(frame)); });
    if (ended_) return;
    if (answer_) return answer_and_end();
    status ? read() : drop(status.error().message);
  };
  stream_.expect(reader_.awaited());
  stream_.async_read_some(asio::buffer(space.data(), space.size()), std::move(on_read));
}

void Inbound::take(Frame frame) {
  if (ended_ || answer_) return;
  switch (frame.kind) {
    case FrameKind::hello:
      return greet(frame);
    case FrameKind::packet:
    case FrameKind::labelled:
      return tell([this, from = *peer_, packet = std::move(frame.packet)]() mutable {
        listener_.on_packet(from, std::move(packet));
      });
    case FrameKind::goodbye:
      answer_ = Answer::all_arrived;  // a bare close could also mean that this process died
      return;
  }
}

void Inbound::greet(const Frame& hello) {
  const Result<Address> sender = sender_of(hello, options_.version);
  if (sender) {
    peer_ = sender.value();
    tell([this] { greeted_ = true; });
    return;
  }
  probe("net.refused_version");
  warn_rate_limited(loop_.now(), "refused " + sender.error().message);
  answer_ = Answer::incompatible;
}

void Inbound::drop(std::string_view why) {
  probe("net.dropped_damaged_connection");
  const std::string sentence =
      fmt::format("dropped a connection from {}: {}", peer_.value_or("a stranger"), why);
  peer_ ? spdlog::warn("{}", sentence) : warn_rate_limited(loop_.now(), sentence);
  end(true);
}

void Inbound::answer_and_end() {
  asio::async_write(stream_, asio::buffer(&*answer_, 1),
                    [this, self = shared_from_this()](ErrorCode, std::size_t) {
                      if (!ended_) end(false);
                    });
}

void Inbound::end(bool lossy) {
  if (lossy) reset(stream_);
  ended_ = true;
  ErrorCode ignored;
  stream_.lowest_layer().close(ignored);
  tell([this, lost = lossy ? peer_ : std::nullopt] { listener_.on_end(lost); });
}

// A callback that waits for the loop does not keep this alive, since the socket must not outlive its mover.
void Inbound::tell(std::function<void()> callback) {
  asio::dispatch(loop_.context(), while_alive(weak_from_this(), [this, callback = std::move(callback)] {
                   const auto self = shared_from_this();
                   if (!closed_) callback();
                 }));
}

void Inbound::close() {
  closed_ = ended_ = true;
  ErrorCode ignored;
  stream_.lowest_layer().close(ignored);
}

}  // namespace farsolve::net
