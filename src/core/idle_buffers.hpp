#pragma once

#include <memory>

#include "core/units.hpp"

namespace farsolve {

// While the result lives, at least so many bytes of freed buffers may be kept.
[[nodiscard]] std::shared_ptr<void> keep_idle_buffers(Bytes size);

// Gives the pages of freed buffers, which are kept for the next ones, back to the system.
void release_idle_buffers();

}  // namespace farsolve
