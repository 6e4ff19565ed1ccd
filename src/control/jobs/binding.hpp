#pragma once

#include <string>

namespace farsolve::control {

// A commit binds an id to its input for good. A provisional job can lose that input, and then its place in
// the table, so its commit leaves the input's digest at this key. No write commits another under that id.
inline std::string binding_key(const std::string& id) { return "bound/" + id; }
// The same numbers have another digest if they are coded. So this key has Job.input_in_any_form, and then the
// binding that it stands for. Without it, only the first form is taken.
inline std::string any_form_key(const std::string& id) { return "bound-in-any-form/" + id; }

}  // namespace farsolve::control
