#pragma once

#include <algorithm>

#include "core/api/dtype.hpp"

// A solve on held factors: one request, which makes no job.
namespace farsolve {

// So many workers may each keep a small matrix, and solve different right-hand sides side by side.
inline constexpr Index kMostHosts = 8;

// Of b in one request, unless a single right-hand side has more.
inline constexpr Bytes kMostHeldBytes = 16 * kMiB;

// The right-hand sides that one request may have.
inline Index most_rhs_in_request(Index n, Dtype dtype) {
  constexpr Bytes kUsual = 4 * kMiB;
  constexpr Index kWorthAPass = 8;
  const Bytes each = n * entry_bytes(dtype);
  return std::max({Index(1), kUsual / each, std::min(kWorthAPass, kMostHeldBytes / each)});
}

// A·x = b, Aᵀ·x = b or Aᴴ·x = b.
enum class Trans : char { none = 'N', transpose = 'T', conjugate = 'C' };

inline Result<Trans> parse_trans(std::string_view text) {
  if (text == "N" || text == "T" || text == "C") return Trans(text[0]);
  return error(Code::invalid, "transpose is N, T or C, and not '{}'", text);
}

}  // namespace farsolve
