#pragma once

#include "core/runtime/fiber.hpp"

namespace farsolve::matrix {

// The first of attempt(0), attempt(1), ... to succeed, or else the last one's failure. Each begins once one
// before it has failed or has taken `patience`, and none is given up for being slow. Waits in a fiber.
template <class Attempt>
auto first_in_turn(Index count, Seconds patience, const Attempt& attempt) {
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
    changed.wait_for(patience, [&, before = ended] { return ended > before; });
  }
  changed.wait([&] { return outcome || ended == count; });
  return decltype(outcome)(outcome);
}

}  // namespace farsolve::matrix
