#pragma once

#include "job/passes/hedged_reading.hpp"

// A pass that finds something for each column from all rows: the task is EQUILIBRATE or MEASURE_COLUMNS. The
// readers form √W *branches*, each within a site. One of each, its *adder*, has the branch's parts read, and
// adds up the results. Late readers and late adders are passed by. Calls wait in a fiber, and throw Failure.
namespace farsolve::job {

// The root's side. `request` needs only its epoch and its task.
With<wire::InputRead> sum_columns(Peers& peers, Index n, std::vector<PlacedPart> parts,
                                  wire::InputPass request, const Buffer& payload);

// An adder's side.
With<wire::InputRead> add_up_branch(Peers& peers, Index n, const wire::InputPass& request,
                                    const Buffer& payload);

// Any worker on the way may be paused, so a tree has only two levels. It has no branch for this worker.
std::vector<std::vector<WorkerId>> branches_of(const Peers& peers, std::span<const WorkerId> workers);

With<wire::InputRead> combine(wire::InputPass::Task task, Index n,
                              std::span<const With<wire::InputRead>> results);

}  // namespace farsolve::job
