#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"
#include "core/error.hpp"
#include "node/jobs/shape.hpp"
#include "store/store.hpp"

// What the cluster takes on.
namespace farsolve::node {

Status check_job_id(const std::string& id);
Status check_user(const std::string& user);

// For A, b and x in the store, and for the multipliers, which are half of the factors.
Bytes disk_per_worker(const Shape& shape, Index workers, const store::Store& store);

// Fails with invalid if the workers could never hold the job, counting those that are down for now.
Status check_capacity(const Shape& shape, const std::vector<Member>& workers, const store::Store& store);

}  // namespace farsolve::node
