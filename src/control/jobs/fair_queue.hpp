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

// Orders the entries of kUploads: those that hold room, then each user's first that waits, and so on. A
// user's turn dates from the upload's arrival, or from their last grant if that came later. Nothing moves it
// back, so a user's first upload waits for at most one matrix of each other user, and for none that came
// after it.
std::vector<Upload> fair_uploads(std::vector<Entry> uploads, const std::vector<Entry>& served);

}  // namespace farsolve::control
