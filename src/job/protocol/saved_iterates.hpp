#pragma once

#include "job/protocol/batch.hpp"
#include "job/protocol/services.hpp"

// The checkpoint of a long search whose replies nobody saves: a helper's, or that of a load case which shares
// another job's passes. Its iterates go into the store. They are only a guess, which must pass the gate like
// any other. `factors` names the attempt. Calls wait in a fiber.
namespace farsolve::job {

// Makes the system save them beside a pass, once a twentieth of the budget is at stake.
template <numeric::Entry E>
void save_iterates(numeric::RemoteSystem<E>& system, const Services& services, const pb::Job& job,
                   std::uint64_t factors, RhsRange rhs_range);

// A start for the batch, however the batches were cut when it was saved. Empty if there is none.
Buffer saved_iterates(const Services& services, const pb::Job& job, std::uint64_t factors,
                      RhsRange rhs_range);

}  // namespace farsolve::job
