#pragma once

#include "job/group/disproofs.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// Has the false blocks of a convicted matrix set aside: see node/saving/false_parts.hpp. Unless other codings
// stand in for all of them, it pauses the running job until they are sent again. Returns false if no block
// turns out to be false. Waits in a fiber, and throws Failure.
bool mend_matrix(const Services& services, pb::Job& job, const Disproofs::Ruling& ruling);

}  // namespace farsolve::job
