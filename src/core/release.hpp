#pragma once

#include <string_view>

#include "core/units.hpp"

// What tells this program from other releases. They are defined in one small file, so that tests can link the
// same objects into the next release (tests/next_release).
namespace farsolve {

extern const std::string_view kRelease;
// The newest that it knows. It is also the version of the protocol between nodes.
extern const Index kDataFormat;

}  // namespace farsolve
