#pragma once

#include <optional>

#include "core/runtime/fiber.hpp"
#include "net/stream.hpp"

namespace farsolve::node {

// Lets a fiber wait for operations on one socket, which run on the socket's thread.
template <class Socket>
class Waiter {
 public:
  // An operation that is still under way after each `stretch` goes on only if `is_kept()`.
  struct Pace {
    Seconds stretch;
    std::function<bool()> is_kept = [] { return false; };
  };

  Waiter(Runtime& runtime, Socket& socket) : runtime_(runtime), socket_(socket) {}

  // Closes the socket if the pace is not kept, or when interrupted or cancelled, and then waits for the
  // operation all the same, so that it may refer to the caller's locals.
  template <class Start>
  net::ErrorCode wait(const Pace& pace, Start start) {
    std::optional<net::ErrorCode> outcome;
    net::asio::post(socket_.get_executor(), [&] {
      start([this, &outcome](net::ErrorCode problem, std::size_t moved = 0) {
        report([=, this, &outcome] { outcome = problem, moved_ = Bytes(moved); });
      });
    });
    const auto ended = [&] { return outcome.has_value(); };
    try {
      while (!signal_.wait_for(pace.stretch, [&] { return ended() || interrupted_; }) && pace.is_kept())
        continue;
      if (ended()) return *outcome;
      // A large body is read only when much of it has come. This has the rest of that read.
      if (::shutdown(socket_.native_handle(), SHUT_RD) == 0) signal_.wait_for(kLastRead, ended);
    } catch (const Cancelled&) {
      close_and_wait(ended);
      throw;
    }
    close_and_wait(ended);
    return net::asio::error::timed_out;
  }

  void interrupt() { interrupted_ = true, signal_.notify(); }
  Bytes moved() const { return moved_; }  // by the latest operation, even if it failed

 private:
  static constexpr Seconds kLastRead{0.2};

  void report(std::function<void()> note) {
    runtime_.post([this, note = std::move(note)] { note(), signal_.notify(); });
  }

  void close_and_wait(const std::function<bool()>& ended) {
    const Shield shield;
    bool closed = false;
    net::asio::post(socket_.get_executor(), [&] {
      net::ErrorCode ignored;
      socket_.close(ignored);
      report([&closed] { closed = true; });
    });
    signal_.wait([&] { return closed && ended(); });
  }

  Runtime& runtime_;
  Socket& socket_;
  Signal signal_;
  bool interrupted_ = false;
  Bytes moved_ = 0;
};

}  // namespace farsolve::node
