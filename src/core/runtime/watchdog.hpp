#pragma once

#include "core/runtime/runtime.hpp"

namespace farsolve {

// If systemd expects it, tells it from the loop, for as long as that runs, that this process is alive. A loop
// that hangs, or stands still for a hanging disk, then has its process restarted.
void feed_watchdog(Runtime& loop);

}  // namespace farsolve
