#pragma once

#include "codec/identity/identity.hpp"

namespace farsolve::codec {

// Terms in the 32 bytes of a digest: each of the four sums modulo the prime 2^64 − 59. They still add up, and
// other finite numbers still give the same with a chance of about 2^-126. Like Terms, it can be forged by
// whoever knows the key.
class Sum {
 public:
  static constexpr Bytes kBytes = 32;

  Sum() = default;
  explicit Sum(const Terms& terms);

  Sum& operator+=(const Sum& other);
  bool operator==(const Sum&) const = default;

  Digest encode() const;
  static Result<Sum> decode(std::string_view bytes);

 private:
  std::array<std::uint64_t, 4> lanes_ = {};
};

}  // namespace farsolve::codec
