#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <string_view>

#include "core/units.hpp"

// A MAT-file of version 4 has no mark. Each variable begins with five integers and its name.
namespace farsolve::hdf5 {

inline constexpr Bytes kLongestMat4Header = 20 + 256;

// The bytes of the variable that begins so, with its header. Nothing if it is none.
inline std::optional<Bytes> size_of_mat4_variable(std::string_view start) {
  constexpr Bytes kNumberSizes[] = {8, 4, 4, 2, 2, 1};
  std::array<std::uint32_t, 5> words;
  if (start.size() < sizeof words) return std::nullopt;
  std::memcpy(words.data(), start.data(), sizeof words);
  if (words[0] > 0xffff) {
    for (std::uint32_t& word : words) word = __builtin_bswap32(word);
    words[0] -= 1000;  // which says big-endian
  }
  const auto [type, rows, cols, is_complex, name_size] = words;
  const std::string_view name = start.substr(sizeof words, name_size);
  if (type / 10 >= std::size(kNumberSizes) || type % 10 > 2 || is_complex > 1 || name_size < 2 ||
      name.find('\0') != name_size - 1 || !std::isalpha(static_cast<unsigned char>(name[0])) ||
      double(rows) * cols > 0x1p50)
    return std::nullopt;
  return Bytes(sizeof words) + name_size + kNumberSizes[type / 10] * rows * cols * (1 + is_complex);
}

}  // namespace farsolve::hdf5
