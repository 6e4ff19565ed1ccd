#pragma once

#include <vector>

#include "core/units.hpp"

// What a job takes of its workers' memory.
namespace farsolve::scheduler {

inline constexpr Bytes kFixedWorkingMemory = 350 * kMiB;
inline constexpr Bytes kTilesPerWindow = 4;  // in bytes of each

// The part of the fixed working memory that is for the panels which a worker has fetched.
inline constexpr Bytes kLeastWindow = 160 * kMiB;
// With the panels of fewer steps, a worker often waits for the next.
inline constexpr Index kStepsAhead = 3;

// Each time that a job is crowded out, its reservation doubles. After so many it has its workers to itself.
inline constexpr Index kMostCrowdedOut = 4;

// The sides of one worker's unfinished tiles, which set the size of the panels that it needs.
struct Panels {
  Bytes of_one_step() const;     // multipliers and pivot rows
  Bytes of_tournaments() const;  // beyond what the fixed working memory has for them

  Index rows = 0;  // of all its row groups
  Index tallest_group = 0;
  Index column_blocks = 0;
  Index width = 0;
  Bytes scalar_bytes = 0;
};

// What a worker leaves free for messages, the store and its own code.
Bytes working_memory(Bytes tile_bytes);
// The same, or more if the panels of so many steps do not fit into that.
Bytes working_memory(Bytes tile_bytes, const Panels& panels, Index steps);

// `width`, or as much less as lets a grid of such workers fetch kStepsAhead steps.
Index fitting_panel_width(Index width, Index n, Bytes scalar_bytes, Index groups, Index workers,
                          Bytes memory);

// The memory that all workers together need to solve a system of this size in FP64. Right-hand sides add
// nothing, since their batches fit into what is left.
Bytes memory_needed(Bytes matrix_size, Index workers);

// Of dense jobs whose matrices have these sizes, the most bytes that run side by side.
Bytes most_running(std::vector<Bytes> sizes, Bytes memory, Index workers);

}  // namespace farsolve::scheduler
