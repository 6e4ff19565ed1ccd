#pragma once

#include "control/membership/founding.hpp"

namespace farsolve::control {

// Adds the users that only the imported workers know to what Accounts::restore() has entered, so that their
// jobs have owners. They come without tokens or rights, since others may have ended those. A name that both
// sides have given stays with the cluster's user. Waits in a fiber, and throws Failure.
void restore_imported_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance);

}  // namespace farsolve::control
