#pragma once

#include <condition_variable>
#include <stop_token>

#include "net/pacing/link.hpp"

namespace farsolve::net::pacing {

// The Flow of a socket that has a thread to itself.
class BlockingFlow {
 public:
  BlockingFlow(std::shared_ptr<Link> link, int socket);

  // Returns the bytes that are granted: none if it is stopped, or each time that its peer has been silent for
  // `patience`.
  Bytes await_turn(Bytes wanted, Seconds patience, std::stop_token stop);
  void wrote() { flow_.wrote(); }
  void note_sent(Bytes sent, Bytes again) { flow_.note_sent(sent, again); }

 private:
  void wake();

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool woken_ = false;
  Instant resumed_at_ = Instant::max();  // the first call since one returned none
  Flow flow_;
};

}  // namespace farsolve::net::pacing
