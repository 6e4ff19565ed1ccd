#pragma once

#include <string>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

// One number versions all that nodes keep, on their disks and in etcd. See docs/contributing.md for when to
// raise it.
namespace farsolve {

inline constexpr Index kDataFormat = 4;

// Unavailable, since a node that has been upgraded can do what this one cannot.
Error too_new(std::string_view what, Index format);

// The record behind a stamp, which to protobuf is field 2047.
std::string stamped(std::string_view record, Index format = kDataFormat);

// A record without a stamp is of format 1.
Index format_of_record(std::string_view bytes);

// Fails only with too_new(): such a record is not damaged, and must be left alone.
Result<std::string_view> unstamped(std::string_view bytes, std::string_view what);

}  // namespace farsolve
