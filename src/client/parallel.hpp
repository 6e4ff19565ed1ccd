#pragma once

#include <functional>

#include "core/units.hpp"

namespace farsolve::client {

// Runs body(0) .. body(count - 1), starting them in order on up to `threads` threads. After a Failure no
// more start, and that of the lowest index is thrown.
void in_parallel(Index count, Index threads, const std::function<void(Index)>& body);

// How many threads can each hold `each` bytes while the client stays well under 512 MB.
Index threads_within_memory(Bytes each);

Index core_count();

}  // namespace farsolve::client
