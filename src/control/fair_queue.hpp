#pragma once

#include <vector>

#include "control/job_table.hpp"
#include "control/key_value.hpp"

namespace farsolve::control {

// Orders the entries of kQueue as JobTable::queue() describes, given those of kServed. Throws Failure.
std::vector<QueuePlace> fair_order(std::vector<Entry> queued, const std::vector<Entry>& served);

}  // namespace farsolve::control
