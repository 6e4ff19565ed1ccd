#pragma once

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// While its worker is the coordinator: gives a proof to each stored coded matrix that has none, such as an
// earlier release's, one matrix after another. See slab_proof.hpp. It never returns.
void keep_proofs(Rpc& rpc, control::Membership& members, control::JobTable& table, store::Store& store);

}  // namespace farsolve::node
