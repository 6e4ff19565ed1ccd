#pragma once

#include <set>
#include <string>

#include "control/membership/membership.hpp"

namespace farsolve::node {

// Makes the newest data format the cluster's active one, if every node is live and knows it. The `excepted`
// may be down instead. Returns what it has to wait for, or nothing once every live node's folder has that
// format. It may be cut short anywhere, and repeated at any worker. Waits in a fiber, and throws Failure.
std::string finish_upgrade(control::Membership& members, const std::set<std::string>& excepted);

}  // namespace farsolve::node
