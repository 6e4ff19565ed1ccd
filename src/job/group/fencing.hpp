#pragma once

#include <optional>
#include <vector>

#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// A refused connection is a death, but one reset connection is not.
inline constexpr Index kFailedCallsForDeath = 3;

// In the order of the workers that were asked. Empty for one that is left out.
using Answers = std::vector<std::optional<wire::SurvivingState>>;

// Fences the workers. Waits for each until it answers, refuses, is listed as down, or has had its time.
// Throws fenced if one is in a later epoch.
Answers fence_workers(const Services& services, const wire::Fence& fence, const std::vector<Member>& asked,
                      Seconds timeout);

// A draining worker may be stopped at any time, which need not interrupt a job that has no tiles there.
// The rest must be a majority, to have all of the input among them.
void excuse_draining(const Directory& directory, const std::vector<Member>& asked, Answers& answers);

}  // namespace farsolve::job
