#pragma once

#include <array>

namespace farsolve::stand_in {

// Memory that this process may share with others. The kernel grants more than there is, and then ends one.
struct MemoryPool {
  double key;   // the same in all that share it
  double used;  // the bytes of it that this process has
  double size;
};

// What the host has available, and what the tightest cgroup allows.
std::array<MemoryPool, 2> memory_pools();

}  // namespace farsolve::stand_in
