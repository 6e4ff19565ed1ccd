#pragma once

#include <string>
#include <vector>

#include "job/protocol/wire.hpp"

namespace farsolve::node {

// A job's timelines in the Trace Event format, which Perfetto opens. Gaps in a compute track are waiting.
std::string trace_document(const std::vector<job::wire::Timeline>& timelines);
// The same at a glance: how much of each of `bins` equal stretches of time each worker spent on each track.
std::string binned_document(const std::vector<job::wire::Timeline>& timelines, Index bins);

}  // namespace farsolve::node
