#pragma once

#include <algorithm>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

namespace google::protobuf {
class Message;
}

// For numbers that come from outside the process: from another node, from etcd or from a disk.
namespace farsolve {

// No count, size or index is larger, so that sums of them cannot overflow.
inline constexpr Index kLargestNumber = Index(1) << 54;

// Whether the bytes are such a message, and each of its signed integers is within ±kLargestNumber.
[[nodiscard]] bool parse_bounded(std::string_view bytes, google::protobuf::Message& message);

// Like require(), but the fault is somebody else's: throws Failure, with corrupt.
void validate(bool holds, std::string_view claim);

inline bool is_below(Index index, Index end) { return 0 <= index && index < end; }

template <class Indices>
bool all_between(const Indices& indices, Index first, Index end) {
  return std::ranges::all_of(indices, [=](Index index) { return first <= index && index < end; });
}

template <class Indices>
bool all_below(const Indices& indices, Index end) {
  return all_between(indices, 0, end);
}

}  // namespace farsolve
