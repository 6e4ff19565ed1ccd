#pragma once

#include <string>

#include "farsolve/users.pb.h"

// A recovery's accounts overrule all earlier copies, even a later one on workers that it never heard. So it
// notes which version it began with, and every change since is noted too. Such a copy can then be told from
// an outdated one, and be taken in without undoing anything.
namespace farsolve::control {

// Gives the accounts a version that no copy from before can have.
void begin_lineage(pb::Accounts& accounts);

// Notes which users differ from those `before`.
void note_changes(pb::Accounts& accounts, const pb::Accounts& before);
// From now on, no overlooked copy gives this user anything.
void note_restriction(pb::Accounts& accounts, const std::string& name);

// Keeps `other`, or what that has kept, if it is the latest that a recovery has overlooked. Nobody's rights
// change by that.
void keep_if_overlooked(pb::Accounts& accounts, const pb::Accounts& other);
// Call it only once every worker's copy has been seen: any one may lack a removal that a later one has.
void take_in_overlooked(pb::Accounts& accounts);

}  // namespace farsolve::control
