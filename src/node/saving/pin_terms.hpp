#pragma once

#include <string>

#include "farsolve/job.pb.h"

// Several programs may pin one matrix. Each has a term of its own, and the pin lasts as long as the longest.
// An empty `holder` stands for all that give no name.
namespace farsolve::node {

// Gives what is left of the job's own `keep`, which ends at `until_s`, to the nameless. It comes before the
// first holder's term, which would otherwise take its place.
void note_own_term(pb::Pin& pin, double until_s, double now_s);
// The pin lasts at least until `until_s`.
void extend_term(pb::Pin& pin, const std::string& holder, double until_s, double now_s);
// The others' terms go on. Without a holder, all end.
void end_term(pb::Pin& pin, const std::string& holder, double now_s);

}  // namespace farsolve::node
