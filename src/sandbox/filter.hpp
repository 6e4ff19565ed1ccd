#pragma once

#include <linux/filter.h>

#include <vector>

#include "sandbox/protocol.h"

namespace farsolve::sandbox {

// The only descriptor that may be run. Running it closes it.
inline constexpr int kProgramDescriptor = kModelDescriptors;

// The system calls that a model may make, as a program for seccomp. Throws Failure.
std::vector<sock_filter> compile_filter();

}  // namespace farsolve::sandbox
