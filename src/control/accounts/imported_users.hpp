#pragma once

#include "control/membership/founding.hpp"
#include "farsolve/users.pb.h"

namespace farsolve::control {

// Adds the users that only they know, so that their jobs have owners, and returns the names. They come
// without tokens or rights, since others may have ended those. A name that both have given stays with its own
// user.
std::vector<std::string> import_users(pb::Accounts& accounts, const pb::Accounts& theirs);
// So that nobody is given the jobs of a user whom they have removed. It removes no user.
void import_former_names(pb::Accounts& accounts, const pb::Accounts& theirs);
// Before a backup. See User.number.
void number_users(pb::Accounts& accounts);
// Removes the users whom they know as removed, but no namesake, and returns the names. Backups of data format
// 5 have no numbers, so there a user is known by a job that both have.
std::vector<std::string> import_removals(pb::Accounts& accounts, const pb::Accounts& theirs,
                                         const std::string& known_by_jobs);

// Adds the imported workers' users to what Accounts::restore() has entered. Waits in a fiber, and throws
// Failure.
void restore_imported_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance);

}  // namespace farsolve::control
