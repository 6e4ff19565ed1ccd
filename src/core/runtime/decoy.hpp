#pragma once

#include <functional>

// When memory runs out, the kernel kills a process without warning. A decoy is a small idle process that it
// picks first. Its death is the warning, and its few megabytes give the time to act.
namespace farsolve {

// Call it once, while the process is still small. The decoy is not its child, and ends when it ends or starts
// afresh. `on_death` runs on a thread of its own, and has milliseconds. Another decoy soon follows.
void keep_decoy(std::function<void()> on_death);

}  // namespace farsolve
