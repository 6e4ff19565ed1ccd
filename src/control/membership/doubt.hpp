#pragma once

#include "control/membership/founding_plan.hpp"

// What a root says of the disks that its foundings have done without. No I/O. The invariants:
//
// 1. If those may know of a confirmed revocation that no witness does, the root has a *doubt*, and so has
//    every later root. Each share from before it is ended, and each token suspended but the one that gave the
//    order. Only an owner or an admin gives access again. No import does.
// 2. Such a disk joins no later generation but by an operator's import, even if its worker has had another
//    since.
// 3. Nor does a disk whose roster shows that workers who had been removed have founded without the members.
//    They can if all the voters have gone back to copies from before the removal.
namespace farsolve::control {

// Fills in all of that, with items that are yet to be sorted, for the root of a new generation.
void note_the_unheard(pb::Root& root, Ballot generation, const Survey& survey, const FoundingPlan& plan,
                      const Orders& orders);

// Whether that worker's disk may have confirmed records that the root knows nothing of.
bool is_unread_by(const pb::Root& root, const std::string& worker, const pb::Standing& disk);
// Whether is_unread_by() needs the disk's roster.
bool has_missed_a_founding(const pb::Root& root, const std::string& worker, const pb::Standing& disk);

}  // namespace farsolve::control
