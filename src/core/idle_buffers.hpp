#pragma once

#include <algorithm>
#include <memory>

#include "core/units.hpp"

namespace farsolve {

// While the result lives, at least so many bytes of freed buffers may be kept.
[[nodiscard]] std::shared_ptr<void> keep_idle_buffers(Bytes size);

// Each phase of a low-rank job frees what the next one needs, and a virtual machine may pay dearly for a
// fresh page. The near tiles of three strips and their sketches fit (journal/4902).
inline Bytes idle_buffers_of_job(Bytes memory) { return std::min(640 * kMiB, memory / 6); }

// Gives the pages of freed buffers, which are kept for the next ones, back to the system.
void release_idle_buffers();

}  // namespace farsolve
