#pragma once

#include "control/membership/founding.hpp"

namespace farsolve::control {

// For the import that members order when removed workers have left them out. No admin has overruled their
// history, so the users and tokens that only they know are added to what Accounts::restore() has entered. A
// name that both sides have given stays with the cluster's user. Waits in a fiber, and throws Failure.
void restore_left_out_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance);

}  // namespace farsolve::control
