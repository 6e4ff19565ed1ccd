#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "core/units.hpp"

namespace farsolve::client {

// Adds a thread that runs `body`, unless there is none to be had, or memory is short. The caller must be able
// to do the work itself.
bool try_to_start(std::vector<std::jthread>& threads, const std::function<void(std::stop_token)>& body);

// Runs body(0) .. body(count - 1), starting them in order on up to `threads` threads. After an exception
// no more start, and that of the lowest index is thrown.
void in_parallel(Index count, Index threads, const std::function<void(Index)>& body);

// How many threads can each hold `each` bytes within `memory`.
Index threads_within_memory(Bytes each, Bytes memory = 256 * kMiB);

// Of those that this process may use.
Index core_count();
// For work that memory's bandwidth limits.
Index reader_count();

}  // namespace farsolve::client
