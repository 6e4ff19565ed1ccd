#pragma once

#include "job/group/worker_group.hpp"

// A replay mixes new rows with the survivors' old ones, which amplifies any difference at every step. So how
// products round belongs to the attempt, and only workers that round that way hold its tiles (journal/0300).
namespace farsolve::job {

// The one with most threads among the workers that take tiles.
std::uint64_t commonest_rounding(const WorkerGroup& worker_group);

// Whether all the workers that take tiles can split their products, and most are faster for it.
bool should_split_products(const WorkerGroup& worker_group);

// Bars the workers that round otherwise. If that leaves under a quarter of those that the job was planned
// for, which is no covered fault, the attempt takes on the others' ways, and the gate judges what comes of
// it.
void keep_to_rounding(WorkerGroup& worker_group, pb::Attempt& attempt, Index planned);

}  // namespace farsolve::job
