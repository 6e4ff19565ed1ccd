#pragma once

namespace farsolve {

// Gives the pages of freed buffers, which are kept for the next ones, back to the system.
void release_idle_buffers();

}  // namespace farsolve
