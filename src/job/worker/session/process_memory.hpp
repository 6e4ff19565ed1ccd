#pragma once

#include "core/units.hpp"

namespace farsolve::job {

// Whether this process has more memory than `limit` that it cannot give back. A worker that has a process to
// itself sets this before it starts. Simulated ones share theirs, and go by their own counts alone.
inline bool (*process_outgrows)(Bytes limit) = [](Bytes) { return false; };

}  // namespace farsolve::job
