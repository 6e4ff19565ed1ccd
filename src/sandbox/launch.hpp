#pragma once

#include <sys/types.h>

#include <array>

#include "core/error.hpp"
#include "core/units.hpp"
#include "sandbox/protocol.h"

namespace farsolve::sandbox {

struct Launch {
  int program = -1;
  std::array<int, kModelDescriptors> descriptors{};  // become its 0, 1, 2 and so on. It gets no others.
  Bytes address_space = 0;
};

// Starts a child in namespaces of its own, with an empty root, limits and the filter, all of which hold
// before its first instruction. It is killed when the calling *thread* ends.
Result<pid_t> launch(const Launch& what);

}  // namespace farsolve::sandbox
