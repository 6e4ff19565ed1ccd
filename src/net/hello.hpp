#pragma once

#include "net/frame.hpp"

namespace farsolve::net {

// Two nodes work together if each one's version is no older than the other's oldest.
//
// A release that adds a message or a field raises `current`, and copes with peers that ignore it. One that
// can no longer cope raises `oldest` too. If that passes the version of the release before, the cluster
// cannot be upgraded one node at a time: see docs/runbook.md.
struct ProtocolVersion {
  std::uint32_t current = 4;
  std::uint32_t oldest = 4;
};

// The only byte that a receiver ever sends.
enum class Answer : char {
  all_arrived = '.',   // to a goodbye
  incompatible = '!',  // to a hello
};

Frame hello_from(const Address& sender, ProtocolVersion version);
// The sender's address, or why we cannot work with it.
Result<Address> sender_of(const Frame& hello, ProtocolVersion own);

}  // namespace farsolve::net
