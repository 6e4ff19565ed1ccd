#pragma once

#include <algorithm>
#include <string_view>

#include "core/error.hpp"

namespace farsolve {

// A label is shown in other users' terminals, so it has none of the characters that steer one.
inline Status check_label(std::string_view label) {
  constexpr std::size_t kMostBytes = 200;
  const auto is_control = [](unsigned char c) { return c < 0x20 || c == 0x7f; };
  const auto is_wide_control = [](unsigned char c, unsigned char next) { return c == 0xc2 && next < 0xa0; };
  if (label.size() <= kMostBytes && std::ranges::none_of(label, is_control) &&
      std::ranges::adjacent_find(label, is_wide_control) == label.end()) {
    return {};
  }
  return error(Code::invalid, "a label is one line of text, of at most {} bytes", kMostBytes);
}

}  // namespace farsolve
