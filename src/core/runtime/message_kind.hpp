#pragma once

#include <cstdint>
#include <string>

namespace farsolve {

// What tells a request's type on the wire: the checksum of the full name under which it was first released.
std::uint64_t message_kind(std::string full_name);

template <class Message>
std::uint64_t message_kind() {
  static const std::uint64_t kind = message_kind(Message::descriptor()->full_name());
  return kind;
}

}  // namespace farsolve
