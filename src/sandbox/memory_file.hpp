#pragma once

#include "core/units.hpp"
#include "sandbox/descriptor.hpp"

// Files that have no name and never change their size. These throw Failure.
namespace farsolve::sandbox {

Descriptor writable_file(Bytes size);
// The bytes and then a zero, for ever. It may be run.
Descriptor sealed_file(std::string_view bytes);

}  // namespace farsolve::sandbox
