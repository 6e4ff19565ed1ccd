#pragma once

#include "core/runtime/rpc.hpp"

namespace farsolve::matrix {

// Returns once the worker leaves pings unanswered, as one that is paused does, and a busy one does not.
void await_silence(Rpc& rpc, const Address& worker);

// The first of attempt(0), attempt(1), ... to succeed, or else the last one's failure. Each waits for one of
// the `workers`. It begins once one before it has failed, or the last has taken `patience` or met silence,
// and none is given up for being slow. Waits in a fiber.
template <class Attempt>
auto first_in_turn(Rpc& rpc, const std::vector<Address>& workers, Seconds patience, const Attempt& attempt) {
  const Index count = std::ssize(workers);
  Result<decltype(attempt(0))> outcome = Error{Code::unavailable, "no live worker can be asked"};
  Index ended = 0;
  Signal changed;
  Scope attempts;
  for (Index i = 0; i < count && !outcome; ++i) {
    attempts.spawn([&, i] {
      auto own = capture([&] { return attempt(i); });
      if (!outcome && (own || i + 1 == count)) outcome = std::move(own);
      ++ended, changed.notify();
    });
    bool is_silent = false;
    const Index before = ended;
    Scope watch;
    if (i + 1 < count && workers[i] != rpc.address())
      watch.spawn([&] { await_silence(rpc, workers[i]), is_silent = true, changed.notify(); });
    changed.wait_for(patience, [&] { return ended > before || is_silent; });
  }
  changed.wait([&] { return outcome || ended == count; });
  return decltype(outcome)(outcome);
}

}  // namespace farsolve::matrix
