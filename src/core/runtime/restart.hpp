#pragma once

#include <memory>

// How a process outlives work that may crash it, where nothing else would start it again.
namespace farsolve {

// Notes how this process was started. Without it, the next does nothing.
void allow_restarts();

// While the result lives, a crash starts the program afresh under the same process id. To the cluster that
// is a crash and a restart. SIGKILL cannot be caught. Call it on the loop.
[[nodiscard]] std::shared_ptr<void> restart_after_crash();

}  // namespace farsolve
