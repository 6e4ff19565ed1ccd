#pragma once

#include "job/coordinator/epoch/epoch_run.hpp"

// How an epoch finds what the workers have left of earlier ones.
namespace farsolve::job {

// The finished factors that may serve a load case: its own matrix's, and then those that it would borrow.
// `scales` is as in pb::Attempt. Waits in a fiber, and throws Failure.
std::vector<wire::FoundFactors> find_earlier_factors(const Services& services, const pb::Job& job,
                                                     Carried& carried, std::uint64_t scales);
// Starts an attempt with them, if enough are left.
bool adopt_factors(JobJournal& job_journal, const wire::FoundFactors& found, bool in_haste = false);

// See wire::Fence.
std::uint64_t place_of(const pb::Job& job);
wire::Fence fence_for(JobJournal& job_journal);

}  // namespace farsolve::job
