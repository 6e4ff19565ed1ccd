#pragma once

#include <string_view>

namespace farsolve::sandbox {

// In the reason of a program that has used up its CPU time, as a sound one may on a slow machine.
inline constexpr char kOutOfTime[] = "hung, or is too slow";

inline bool is_out_of_time(std::string_view reason) { return reason.find(kOutOfTime) != reason.npos; }

}  // namespace farsolve::sandbox
