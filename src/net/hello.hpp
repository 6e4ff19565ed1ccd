#pragma once

#include "core/release.hpp"
#include "net/frame.hpp"

namespace farsolve::net {

// Two nodes work together if each one's version is no older than the other's oldest.
//
// A version is a data format. From 5 on, a release works with the one before, until the upgrade is finished:
// the format of a node's folder counts as its oldest too. See docs/contributing.md.
struct ProtocolVersion {
  std::uint32_t current = kDataFormat;
  std::uint32_t oldest = std::max<Index>(5, kDataFormat - 1);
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
