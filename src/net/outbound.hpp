#pragma once

#include <memory>

#include "net/frame.hpp"
#include "net/pacing/link.hpp"
#include "net/stream.hpp"
#include "net/tcp_network.hpp"

namespace farsolve::net {

// A connection that this node opens to a peer, and the packets waiting for it. It is used once:
// whatever breaks it loses the queue, and the next packet starts a new one.
class Outbound : public std::enable_shared_from_this<Outbound> {
 public:
  // Called once, and never from inside a call to this class.
  using OnEnd = std::function<void(bool lossy)>;

  // It takes its turns at `link`. One for urgent packets has none.
  Outbound(EventLoop& loop, tls::Context tls, const TcpOptions& options, Address peer,
           std::shared_ptr<pacing::Link> link, OnEnd on_end);

  // If `probed`, a silent peer is noticed even while there is nothing to send.
  void start(const Address& own_address, Seconds delay, bool probed);
  // False if the queue is full.
  bool send(Packet packet);
  // Ends once the peer has confirmed that everything arrived. Send nothing afterwards.
  void say_goodbye();
  void close();  // no callback follows

  bool idle_since(Instant moment) const { return connected_ && !writing_ && last_write_ <= moment; }

 private:
  // Wraps a completion handler: it keeps this alive, and does not run after close().
  template <class Handler>
  struct Guarded {
    std::shared_ptr<Outbound> self;
    Handler handler;

    template <class... Results>
    std::invoke_result_t<Handler&, Results&...> operator()(Results&&... results) {
      if (!self->closed_) handler(results...);
    }
  };
  template <class Handler>
  Guarded<Handler> guarded(Handler handler) {
    return {shared_from_this(), std::move(handler)};
  }

  void resolve();
  void connect(const Tcp::resolver::results_type& endpoints, int tries_left);
  void shake_hands();
  void begin_sending();
  void hear_answer();
  void push(Frame frame);
  void write();
  void write_some(Bytes count);
  void write_after(Seconds delay);
  void follow_up();
  void fail(const ErrorCode& problem);
  void give_up(std::string_view why);

  EventLoop& loop_;
  const tls::Context tls_;
  const TcpOptions options_;
  const Address peer_;
  const std::shared_ptr<pacing::Link> link_;
  const OnEnd on_end_;
  Tcp::resolver resolver_;
  Stream stream_;
  std::optional<pacing::Flow> flow_;
  FrameWriter writer_;
  FrameWriter::Batch unwritten_;
  Runtime::Timer timer_ = 0;
  Instant last_write_;
  Answer answer_ = {};
  bool probed_ = false;
  bool connected_ = false;
  bool writing_ = false;
  bool leaving_ = false;
  bool closed_ = false;
};

}  // namespace farsolve::net
