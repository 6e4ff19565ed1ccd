#pragma once

#include "control/etcd/key_value.hpp"
#include "core/data_format.hpp"

// What encode() and decode() put around a message's bytes.
namespace farsolve::control {

// With the stamp of the data format.
std::string with_checksum(std::string_view fields, Index format = kPlainFormat);
// The inverse. A value without one, as earlier formats wrote them, stays as it is. Throws Failure.
std::string_view without_checksum(const Entry& entry);

}  // namespace farsolve::control
