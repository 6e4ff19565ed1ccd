#pragma once

#include <vector>

#include "control/job_table.hpp"
#include "control/key_value.hpp"

namespace farsolve::control {

// Orders the entries of kQueue as JobTable::queue() describes, given those of kServed. Throws Failure.
std::vector<QueuePlace> fair_order(std::vector<Entry> queued, const std::vector<Entry>& served);

// Orders the entries of kUploads likewise: by how many unfinished jobs their user has ahead of them, then by
// how long ago that user was served, then by arrival.
std::vector<Upload> fair_uploads(std::vector<Entry> uploads, const std::vector<Entry>& queued,
                                 const std::vector<Entry>& served);

}  // namespace farsolve::control
