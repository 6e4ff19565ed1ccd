#pragma once

#include "control/membership/founding_plan.hpp"

// What a root says of the disks that its foundings have done without. No I/O. The invariants:
//
// 1. If those may know of a confirmed revocation that no witness does, the root has a *doubt*. Every token
// and
//    share from before it is then suspended, but for the token that gave the order. An admin or an owner can
//    give each again.
// 2. Later roots keep the doubt until so many of those disks are imported that the rest are a minority.
// 3. Such a disk joins no later generation but by an import, even if its worker has had another since.
// 4. Nor does a disk whose roster shows that workers who had been removed have founded without the members.
//    No operator has chosen that, so such disks order their own import.
namespace farsolve::control {

// Fills in all of that, with items that are yet to be sorted, for the root of a new generation.
void note_the_unheard(pb::Root& root, Ballot generation, const Survey& survey, const FoundingPlan& plan,
                      const Orders& orders);

// Whether that worker's disk may have confirmed records that the root knows nothing of.
bool is_unread_by(const pb::Root& root, const std::string& worker, const pb::Standing& disk);
// See invariant 4.
bool was_left_out_by_mistake(const pb::Root& root, const std::string& worker, const pb::Standing& disk);
// If so, is_unread_by() needs the disk's roster.
bool has_missed_a_founding(const pb::Root& root, const std::string& worker, const pb::Standing& disk);

}  // namespace farsolve::control
