#pragma once

#include <string>

namespace farsolve::control {

// A commit binds an id to its input for good. A provisional job can lose that input, and then its place in
// the table, so its commit leaves the input's digest at this key. No write commits another under that id.
inline std::string binding_key(const std::string& id) { return "bound/" + id; }

}  // namespace farsolve::control
