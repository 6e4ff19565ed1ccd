#pragma once

#include <deque>
#include <thread>

#include "net/stream.hpp"

namespace farsolve::net {

// Threads that move the bytes of sockets, and so encrypt and check them. Each socket belongs to one.
class Movers {
 public:
  explicit Movers(Index count) : movers_(count) {}

  bool empty() const { return movers_.empty(); }
  // Each in turn.
  asio::io_context& next() { return movers_[turns_++ % movers_.size()].context; }
  // No handler runs after this.
  void stop() {
    for (Mover& mover : movers_) mover.thread = {};
  }

 private:
  struct Mover {
    asio::io_context context{1};
    std::jthread thread{[this](std::stop_token stop) {
      pthread_setname_np(pthread_self(), "mover");
      const auto busy = asio::make_work_guard(context);
      const std::stop_callback on_stop(stop, [this] { context.stop(); });
      context.run();
    }};
  };

  std::deque<Mover> movers_;
  std::size_t turns_ = 0;
};

}  // namespace farsolve::net
