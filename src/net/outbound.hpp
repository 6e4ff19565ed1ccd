#pragma once

#include <atomic>
#include <memory>

#include "net/frame.hpp"
#include "net/pacing/link.hpp"
#include "net/socket_meter.hpp"
#include "net/stream.hpp"
#include "net/tcp_network.hpp"

namespace farsolve::net {

// A connection that this node opens to a peer, and the packets waiting for it. It is used once:
// whatever breaks it loses the queue, and the next packet starts a new one. It works on the thread of its
// context, and may be called from one other.
class Outbound : public std::enable_shared_from_this<Outbound> {
 public:
  // Called once, on the context's thread, and never from inside a call to this class.
  using OnEnd = std::function<void(bool lossy)>;

  // It takes its turns at `link`. Urgent packets need none, once that has proven fast.
  Outbound(asio::io_context& context, tls::Context tls, const TcpOptions& options, Address peer,
           Priority priority, std::shared_ptr<pacing::Link> link, OnEnd on_end);

  // If `probed`, a silent peer is noticed even while there is nothing to send.
  void start(const Address& own_address, Seconds delay, bool probed);
  // False if the queue is full.
  bool send(Packet packet);
  // Ends once the peer has confirmed that everything arrived. Send nothing afterwards.
  void say_goodbye();
  // Drops the queue, and ends as if nothing had been lost.
  void abandon();
  void close();  // on its thread, or once that has stopped. No callback follows

  bool idle_since(Instant moment) const { return idle_since_.load() <= moment; }
  // Nothing if it has been idle since the last call.
  std::optional<Carriage> take_carriage();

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

  // There is one timer, and this replaces what it was set for.
  void after(Seconds delay, std::function<void()> action);
  void cancel_timer() { ++timers_set_; }
  void resolve();
  void look_up(Tcp version, const std::string& host, const std::string& port);
  void connect(const Tcp::resolver::results_type& endpoints, int tries_left);
  void shake_hands();
  void begin_sending();
  void hear_answer();
  void push(Frame frame);
  void write();
  void write_some(Bytes count);
  void await_turn(Seconds delay);
  void follow_up();
  void fail(const ErrorCode& problem);
  void give_up(std::string_view why);
  void drop_socket();

  asio::io_context& context_;
  const tls::Context tls_;
  const TcpOptions options_;
  const Address peer_;
  const Priority priority_;
  const std::shared_ptr<pacing::Link> link_;
  const OnEnd on_end_;
  Tcp::resolver resolver_;
  Stream stream_;
  SocketMeter meter_;
  bool was_used_ = false;  // belongs to the calling thread
  std::optional<pacing::Flow> flow_;
  FrameWriter writer_;
  FrameWriter::Batch unwritten_;
  asio::steady_timer timer_;
  Index timers_set_ = 0;
  std::atomic<Bytes> queued_ = 0;  // also what is on its way to the writer
  std::atomic<Instant> idle_since_ = Instant::max();
  Answer answer_ = {};
  bool probed_ = false;
  bool connected_ = false;
  bool writing_ = false;
  bool awaits_turn_ = false;
  bool leaving_ = false;
  bool closed_ = false;
};

}  // namespace farsolve::net
