#pragma once

#include <string>

#include "farsolve/job.pb.h"

// Several programs may pin one matrix. Each has a term of its own, and the pin lasts as long as the longest.
// An empty `holder` stands for all that give no name.
namespace farsolve::node {

// The pin lasts at least until `until_s`.
void extend_term(pb::Pin& pin, const std::string& holder, double until_s, double now_s);
// The others' terms go on. Without a holder, all end.
void end_term(pb::Pin& pin, const std::string& holder, double now_s);

}  // namespace farsolve::node
