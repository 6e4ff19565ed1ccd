#pragma once

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "store/store.hpp"

// What becomes of a stored matrix that a job's proofs have convicted: see job/group/disproofs.hpp. Its blocks
// go through the check of their arrival again. One that fails is *set aside*: from then on it counts as lost,
// so another coding of it serves, or its owner is asked for it. Its bytes stay in the bucket, at an index
// that no part has, until the matrix has been sent again or is gone. So a mistake in both checks destroys
// nothing.
namespace farsolve::node {

// Waits in a fiber, and throws Failure.
void set_aside(store::Store& store, const store::BlockId& block, const std::vector<std::string>& holders);

// Answers pb::SiftMatrix.
Rpc::Registration serve_sifting(Rpc& rpc, const Directory& directory, store::Store& store);

}  // namespace farsolve::node
