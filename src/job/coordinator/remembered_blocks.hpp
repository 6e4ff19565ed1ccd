#pragma once

#include "job/group/worker_group.hpp"

// Finding a large matrix's blocks takes seconds: all their names pass through one core, and some pair of
// twins is usually paused. So a coordinator looks once its job has ended, for the load cases that may follow
// (journal/4882). It remembers one matrix. No answer depends on that: a reader that lacks a block asks the
// store.
namespace farsolve::job {

// Unless it has just done so. Waits in a fiber, and throws Failure.
void remember_blocks(const Services& services, const pb::Job& job);

// As locate_blocks(), with those holders that cannot have lost anything since. None if a block has no such
// one.
std::optional<std::vector<wire::StoredBlock>> recall_blocks(const Services& services, const pb::Job& job,
                                                            const Exclusions& exclusions);

}  // namespace farsolve::job
