#pragma once

#include <vector>

#include "core/units.hpp"

// What a job takes of its workers' memory.
namespace farsolve::scheduler {

inline constexpr Bytes kFixedWorkingMemory = 350 * kMiB;
inline constexpr Bytes kTilesPerWindow = 4;  // in bytes of each

// What a worker leaves free for messages, the store and its own code.
Bytes working_memory(Bytes tile_bytes);

// The memory that all workers together need to solve a system of this size in FP64. Right-hand sides add
// nothing, since their batches fit into what is left.
Bytes memory_needed(Bytes matrix_size, Index workers);

// Of dense jobs whose matrices have these sizes, the most bytes that run side by side.
Bytes most_running(std::vector<Bytes> sizes, Bytes memory, Index workers);

}  // namespace farsolve::scheduler
