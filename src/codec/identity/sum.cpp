#include "codec/identity/sum.hpp"

#include <algorithm>
#include <cstring>

namespace farsolve::codec {
namespace {

// The bits of no two finite numbers differ by this much.
constexpr std::uint64_t kPrime = std::uint64_t(0) - 59;

__extension__ using Wide = unsigned __int128;

}  // namespace

Sum::Sum(const Terms& terms) {
  for (std::size_t k = 0; k < lanes_.size(); ++k) {
    const WeightedSum& words = terms.sums_[k];
    for (auto word = words.rbegin(); word != words.rend(); ++word)
      lanes_[k] = std::uint64_t((Wide(lanes_[k]) << 64 | *word) % kPrime);
  }
}

Sum& Sum::operator+=(const Sum& other) {
  for (std::size_t k = 0; k < lanes_.size(); ++k)
    lanes_[k] = std::uint64_t((Wide(lanes_[k]) + other.lanes_[k]) % kPrime);
  return *this;
}

Digest Sum::encode() const { return {reinterpret_cast<const char*>(lanes_.data()), kBytes}; }

Result<Sum> Sum::decode(std::string_view bytes) {
  static_assert(sizeof(lanes_) == kBytes);
  if (std::ssize(bytes) != kBytes)
    return error(Code::corrupt, "A sum of entries takes {} bytes, not {}.", kBytes, bytes.size());
  Sum sum;
  std::memcpy(sum.lanes_.data(), bytes.data(), kBytes);
  if (std::ranges::max(sum.lanes_) >= kPrime)
    return error(Code::corrupt, "A sum of entries is out of range.");
  return sum;
}

}  // namespace farsolve::codec
