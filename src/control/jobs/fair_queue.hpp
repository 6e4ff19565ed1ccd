#pragma once

#include <vector>

#include "control/etcd/key_value.hpp"
#include "control/jobs/job_table.hpp"

// Whose turn it is, as a function of what is in etcd; docs/sizing.md has the rules. All throw Failure.
namespace farsolve::control {

// Orders the entries of kQueue as JobTable::queue() describes, given those of kUploads and kEnded.
std::vector<QueuePlace> fair_order(std::vector<Entry> queued, const std::vector<Entry>& uploads,
                                   std::vector<Entry> ended);

// The keys of kEnded that no longer bear on the order.
std::vector<KeyRange> outdated(std::vector<Entry> ended);

// Orders the entries of kUploads: by how many unfinished jobs their user has ahead of them, then by how long
// ago that user was served, then by arrival.
std::vector<Upload> fair_uploads(std::vector<Entry> uploads, const std::vector<Entry>& queued,
                                 const std::vector<Entry>& served);

}  // namespace farsolve::control
