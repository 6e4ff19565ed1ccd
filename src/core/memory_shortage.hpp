#pragma once

#include <functional>

namespace farsolve {

// Whether jobs and cached factors leave this process too little memory for uploads at full speed, whose
// buffers nothing reserves. Then each stage of an upload holds about one part, but none stops. Ask it on the
// loop. A worker that has a process to itself sets this. Simulated ones share theirs, and are never short.
inline std::function<bool()> memory_is_short = [] { return false; };

}  // namespace farsolve
