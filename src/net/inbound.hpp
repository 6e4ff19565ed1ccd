#pragma once

#include <memory>

#include "net/frame.hpp"
#include "net/movers.hpp"
#include "net/tcp_network.hpp"

namespace farsolve::net {

// A connection that a peer opened, and on which it sends. Its methods and its listener are called on the
// loop. At its first large packet, its reading moves to one of `movers`, if there are any.
class Inbound : public std::enable_shared_from_this<Inbound> {
 public:
  struct Listener {
    std::function<void(const Address& from, Packet)> on_packet;
    // Called once. Names the peer if something that it sent may have been lost.
    std::function<void(std::optional<Address> lost)> on_end;
  };

  Inbound(EventLoop& loop, const TcpOptions& options, Movers& movers, Stream stream, Listener listener)
      : loop_(loop),
        movers_(movers),
        options_(options),
        stream_(std::move(stream)),
        listener_(std::move(listener)) {}

  // Unless `probed_promptly`, a silent peer is noticed only after about TcpOptions::rare_probe.
  void start(bool probed_promptly);
  // No callback follows. If it has been greeted, stop the movers first.
  void close();
  bool greeted() const { return greeted_; }

 private:
  void read();
  void take(Frame frame);
  void greet(const Frame& hello);
  void drop(std::string_view why);
  void answer_and_end();
  void end(bool lossy);
  void tell(std::function<void()> callback);

  EventLoop& loop_;
  Movers& movers_;
  const TcpOptions options_;
  Stream stream_;
  Listener listener_;
  FrameReader reader_;
  std::optional<Address> peer_;
  std::optional<Answer> answer_;  // once nothing more is to be read
  bool has_moved_ = false;
  bool ended_ = false;
  bool greeted_ = false, closed_ = false;  // these two belong to the loop
};

}  // namespace farsolve::net
