#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/upload/part.hpp"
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

// In one pass over the parts' numbers, it fills in their digests, and for those of A the fingerprint's terms.
// Throws Failure unless all are finite. `cols` are their array's.
void examine(std::span<Part* const> parts, std::span<const Buffer> numbers, Index cols,
             const Fingerprint* fingerprint);

}  // namespace farsolve::client
