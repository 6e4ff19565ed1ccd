#pragma once

#include "job/passes/broadcast.hpp"

namespace farsolve::job {

// A part of the stored matrix, and the workers that can read it from their own disks.
struct PlacedPart {
  wire::StoredBlock block;
  std::vector<WorkerId> readers;             // the usual one first
  std::optional<WorkerId> planned_for = {};  // who knows the block, and need only be told its index
};

// Is given some parts, who read them, and their results one after another.
using TakeResults = std::function<void(WorkerId reader, std::span<const Index> parts, const Buffer& results)>;
// Is given a reply before that, and returns those of its parts that another reader is to be asked for.
using DoubtReply =
    std::function<std::set<Index>(WorkerId reader, std::span<const Index> parts, const wire::PartsRead&)>;

// One pass over the stored matrix. Each part is read by its usual reader. The parts of a reader that is late
// or lost go to the holders of their other copies, so `take` may see a part twice. Returns only once it has
// seen every part. `common` has the task, and any company. Throws Failure.
void run_hedged_pass(Peers& peers, std::span<const PlacedPart> parts, const wire::ReadParts& common,
                     const BroadcastTree& tree, const TakeResults& take, const DoubtReply& doubt = {});

}  // namespace farsolve::job
