#pragma once

#include "control/membership/founding.hpp"

namespace farsolve::control {

// An admin who orders an import has overruled that history. Members that removed workers have left out order
// their own, and nobody has.
enum class OrderedBy { admin, members };

// Adds the users that only the imported workers know to what Accounts::restore() has entered, so that their
// jobs have owners. Only the members' own import brings tokens and rights. A name that both sides have given
// stays with the cluster's user. Waits in a fiber, and throws Failure.
void restore_imported_users(Rpc& rpc, const std::vector<Member>& workers, const Inheritance& inheritance,
                            OrderedBy ordered_by);

}  // namespace farsolve::control
