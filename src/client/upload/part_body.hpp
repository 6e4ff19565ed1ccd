#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/buffer.hpp"

namespace farsolve::client {

// Numbers as they travel.
struct Body {
  Buffer bytes;
  Bytes expands_to = 0;  // if they are compact

  // It overwrites the numbers, if their compact form is shorter.
  static Body in_place_of(const Buffer& numbers);
  // What the request's query must end with.
  std::string query() const;
};

// In hexadecimal, and on several threads if they are many.
std::vector<std::string> hex_digests_of(std::span<const Buffer> parts);

}  // namespace farsolve::client
