#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace farsolve {

using Index = std::int64_t;
using Bytes = std::int64_t;
using Epoch = std::int64_t;
using Address = std::string;  // host:port

using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

inline constexpr Bytes kKiB = 1024;
inline constexpr Bytes kMiB = 1024 * kKiB;
inline constexpr Bytes kGiB = 1024 * kMiB;
inline constexpr Bytes kPageSize = 4 * kKiB;

constexpr Index ceil_div(Index a, Index b) { return (a + b - 1) / b; }
constexpr Index round_up(Index a, Index multiple) { return ceil_div(a, multiple) * multiple; }

}  // namespace farsolve
