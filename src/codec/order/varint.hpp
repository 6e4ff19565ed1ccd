#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Seven bits a byte, the lowest first. All bytes but the last have their top bit set.
namespace farsolve::codec {

inline void put_varint(std::uint64_t value, std::string& out) {
  for (; value >= 128; value >>= 7) out.push_back(char(value | 128));
  out.push_back(char(value));
}

// Takes it off the front. Nothing if the bytes end too soon, or it is above `most`, which is under 2^56.
inline std::optional<std::int64_t> take_varint(std::string_view& bytes, std::int64_t most) {
  std::int64_t value = 0;
  for (int shift = 0; shift < 56 && !bytes.empty(); shift += 7) {
    const auto byte = std::uint8_t(bytes.front());
    bytes.remove_prefix(1);
    value |= std::int64_t(byte & 127) << shift;
    if (byte < 128) return value <= most ? std::optional(value) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace farsolve::codec
