#pragma once

#include <set>

#include "job/group/worker_group.hpp"

// A replay mixes new rows with the survivors' old ones, which amplifies any difference at every step. So how
// products round belongs to the attempt, and only workers that round that way hold its tiles (journal/0300).
namespace farsolve::job {

// The one with most threads among the workers that take tiles.
std::uint64_t commonest_rounding(const WorkerGroup& worker_group);
// The names of the workers that have another.
std::set<std::string> rounding_otherwise(const WorkerGroup& worker_group);

// Whether all the workers that take tiles can split their products, and most are faster for it.
bool should_split_products(const WorkerGroup& worker_group);

// Whether the attempt should go on with the commonest rounding, because under a quarter of the workers that
// it was planned for are left with its own. That voids a dense attempt's tiles and snapshots. So if the
// budget for lost work does not cover them, those few go on alone, unless they `lacked_room` or would.
bool should_change_rounding(const WorkerGroup& worker_group, const pb::Job& job, const Settings& settings,
                            bool lacked_room);
void change_rounding(const WorkerGroup& worker_group, pb::Attempt& attempt);

// Bars the workers that round otherwise.
void keep_to_rounding(WorkerGroup& worker_group, const pb::Attempt& attempt);

}  // namespace farsolve::job
