#pragma once

#include "scheduler/cost_model.hpp"

// The cost model's low-rank half, for a matrix that compresses as `dam` does: the passes, from the page cache
// if the rows fit it; fetching and compressing the strips; and the longer of the chain of tasks or steps, and
// a worker's share of them.
namespace farsolve::scheduler::low_rank {

inline constexpr Index kUsualPasses = 6;
// The order from which skeleton rounds save more time than their rougher factors cost (journal/1320).
inline constexpr Index kRoundsPayFrom = 20'000;

Cost cost_of(const Problem& problem, const Team& team, const Hardware& hardware);
// Of the fine copy of A that saves most time, and that the workers have room for. Zero if none does.
double fine_tolerance_for(const Problem& problem, Index right_hand_sides, const Team& team,
                          const Hardware& hardware);
Bytes memory_of(const Problem& problem, Index workers);

// What a job reserves on each worker for its fine copy. Only a model's does, whose passes are dear.
Bytes fine_memory_of(const Problem& problem, const Team& team, const Hardware& hardware);

// Whether there is room for skeleton rounds, in the memory of all of a job's workers.
bool rounds_fit(double compressed_bytes, double memory);
bool rounds_fit_at_high_ranks(Index n, Dtype dtype, double memory);

}  // namespace farsolve::scheduler::low_rank
