#pragma once

#include <vector>

#include "lu/dense/tasks/engine_state.hpp"

// The four things that a factorisation does to tiles. Each needs its inputs to be there. All but the first
// keep their tiles busy until they are done with them. One that throws Failure has changed nothing.
namespace farsolve::lu {

// Neighbouring tiles are updated by one product, which then packs the multipliers only once.
inline constexpr Index kWidestRun = 2048;

// Tiles of one row group that have come equally far.
using Run = std::vector<Tile*>;

// Offers the best of a panel tile's live rows to the tournament.
Operation propose(EngineState& state, const Tile& tile);

// Swaps the next winners to the top, and applies to them alone the updates that the tiles have put off.
Operation retire(EngineState& state, const Run& run, TaskPriority priority);

// M = A21·A11⁻¹. Each stripe is sent on as soon as it is done.
Operation trsm(EngineState& state, Tile& tile, const Buffer& a11);

// A22 −= M·A12, for tiles that lie side by side in memory.
Operation gemm(EngineState& state, const Run& run, TaskPriority priority);

}  // namespace farsolve::lu
