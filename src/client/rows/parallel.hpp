#pragma once

#include <functional>

#include "core/units.hpp"

namespace farsolve::client {

// Runs body(0) .. body(count - 1), starting them in order on up to `threads` threads. After an exception
// no more start, and that of the lowest index is thrown.
void in_parallel(Index count, Index threads, const std::function<void(Index)>& body);

// How many threads can each hold `each` bytes within `memory`.
Index threads_within_memory(Bytes each, Bytes memory = 256 * kMiB);

Index core_count();

}  // namespace farsolve::client
