#pragma once

#include <algorithm>
#include <string_view>

#include "core/error.hpp"

namespace farsolve {

// A group is those jobs of one owner that have its name. The ids of a sweep's jobs begin with it. Empty is
// none.
inline Status check_group(std::string_view name) {
  constexpr std::size_t kLongest = 44;
  const auto allowed = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '.' ||
           c == '_' || c == '-';
  };
  if (name.size() <= kLongest && std::ranges::all_of(name, allowed)) return {};
  return error(Code::invalid, "a group's name is 1 to {} letters, digits, dots, dashes and underscores",
               kLongest);
}

}  // namespace farsolve
