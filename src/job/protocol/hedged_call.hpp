#pragma once

#include "job/protocol/peers.hpp"

// The one way to wait for work that may be done twice:
//
//  - A call whose connection breaks is made again.
//  - The next way is tried once those before it have failed, are lost, silent or late. A busy worker answers
//    pings, so a queue causes no duplicate work until it is late, and nobody need know how long work takes.
//  - Hedges against workers that answer pings have a budget, so that overload cannot double the work.
//  - The first answer cancels the other ways, and Peers::call_revocably() takes that to their workers.
//
// No clock ends the wait: it fails only once every way has failed, or has lost its worker.
namespace farsolve::job {

struct Way {
  std::optional<WorkerId> worker;  // on which it depends, if that is one
  Patience after;                  // with the ways before it
  std::function<Buffer()> body;
  // Unless it is empty, those before it are also late once this returns.
  std::function<void()> await_turn = {};
  bool is_spare = false;  // it repeats next to nothing of their work, and so needs no budget
};

// With nobody who is merely silent or busy. It sends no pings.
inline constexpr Patience kOnlyOnFailure{kUntilDone};

using IsFinal = bool (*)(const Error&);
inline bool is_conflict(const Error& error) { return error.code == Code::conflict; }
inline bool is_fault_of_work(const Error& error) { return !is_fault_of_peer(error); }

// Fails as the last way did, or at once with an error that `is_final`.
Result<Buffer> hedged_call(Peers& peers, std::vector<Way> ways, IsFinal is_final = is_conflict);

}  // namespace farsolve::job
