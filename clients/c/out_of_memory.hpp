#pragma once

namespace farsolve::c_library {

// The message of a call that waiting will not help, although it is FARSOLVE_UNAVAILABLE.
inline constexpr char kOutOfMemory[] = "the call could not be completed: this process is out of memory";

}  // namespace farsolve::c_library
