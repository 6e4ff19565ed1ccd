#pragma once

#include "solve/ledger.hpp"
#include "solve/right_hand_sides.hpp"

namespace farsolve::solve {

// Puts x into the store and notes it in the ledger's job, which the caller then ends. While the disks are
// full or too few workers are live, solving again would not help: it waits, and the job says so. Throws
// Failure for any other trouble.
void store_result(const Services& services, Ledger& ledger, RightHandSides& solved);

}  // namespace farsolve::solve
