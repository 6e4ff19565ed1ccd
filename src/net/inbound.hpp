#pragma once

#include <memory>

#include "net/frame.hpp"
#include "net/stream.hpp"
#include "net/tcp_network.hpp"

namespace farsolve::net {

// A connection that a peer opened, and on which it sends.
class Inbound : public std::enable_shared_from_this<Inbound> {
 public:
  struct Listener {
    std::function<void(const Address& from, Packet)> on_packet;
    // Called once. Names the peer if something that it sent may have been lost.
    std::function<void(std::optional<Address> lost)> on_end;
  };

  Inbound(EventLoop& loop, const TcpOptions& options, Stream stream, Listener listener)
      : loop_(loop), options_(options), stream_(std::move(stream)), listener_(std::move(listener)) {}

  // Unless `probed_promptly`, a silent peer is noticed only after about TcpOptions::rare_probe.
  void start(bool probed_promptly);
  void close();  // no callback follows
  bool greeted() const { return peer_.has_value(); }

 private:
  void read();
  void take(Frame frame);
  void greet(const Frame& hello);
  void drop(std::string_view why);
  void answer_and_end();
  void end(bool lossy);

  EventLoop& loop_;
  const TcpOptions options_;
  Stream stream_;
  Listener listener_;
  FrameReader reader_;
  std::optional<Address> peer_;
  std::optional<Answer> answer_;  // once nothing more is to be read
  bool closed_ = false;
};

}  // namespace farsolve::net
