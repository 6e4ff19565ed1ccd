#pragma once

#include "core/runtime/fiber.hpp"

namespace farsolve::job::low_rank {

// For work that copies so many entries. A few take less time than to pass them to a thread.
inline void run_for_entries(Index entries, const std::function<void()>& work) {
  constexpr Index kMostOnLoop = 1 << 19;
  entries <= kMostOnLoop ? work() : offload(Lane::step, work);
}

}  // namespace farsolve::job::low_rank
