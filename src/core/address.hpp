#pragma once

#include <charconv>
#include <cstdint>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve {

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

inline Result<HostAndPort> split_address(const Address& address) {
  const auto colon = address.rfind(':');
  if (colon != Address::npos && colon > 0) {
    HostAndPort parts{address.substr(0, colon)};
    const char* end = address.data() + address.size();
    const auto [stop, problem] = std::from_chars(address.data() + colon + 1, end, parts.port);
    if (stop == end && problem == std::errc()) return parts;
  }
  return error(Code::invalid, "'{}' is not host:port", address);
}

}  // namespace farsolve
