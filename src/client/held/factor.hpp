#pragma once

#include "client/rows/rows_in_memory.hpp"
#include "client/upload/upload.hpp"

// To factor A is to solve A·x = 0, and to pin A. Such a job gives the verdict on A and its condition, and is
// acknowledged only once A itself has parity.
namespace farsolve::client {

// For how long A is pinned, unless the user says. A program's own matrix is renewed while the program lives.
inline constexpr char kKeepNamed[] = "7d", kKeepOwn[] = "12h";

inline RowsInMemory no_load(Index n) { return {n, 1, true}; }

// Throws Failure.
inline std::string keep_for_factors(const std::string& asked, const char* otherwise) {
  if (asked == "none") throw Failure({Code::invalid, "factors need their matrix, so keep cannot be none"});
  return asked.empty() ? otherwise : asked;
}

}  // namespace farsolve::client
