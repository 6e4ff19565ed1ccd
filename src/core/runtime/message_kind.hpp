#pragma once

#include <cstdint>

#include "core/digest.hpp"

namespace farsolve {

// What tells a request's type on the wire. So renaming one changes the protocol.
template <class Message>
std::uint64_t message_kind() {
  static const std::uint64_t kind = checksum(Message::descriptor()->full_name());
  return kind;
}

}  // namespace farsolve
