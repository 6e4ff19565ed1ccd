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

// What a solved job is to do with its matrix from now on. What is left out stays as it is.
struct Pin {
  std::string keep = {};  // see parse_keep()
  std::optional<bool> held =
      {};                   // a program may come back for it, so it stays after that while there is room
  std::string holder = {};  // so that one program's leaving does not speak for another
  bool can_send = false;
};

// Returns the job. It takes none from the quota. `input` may be empty.
Result<Json> pin(Failover& cluster, const std::string& id, const std::string& input, const Pin& wanted);

// The last step of every factorisation, since the job may be an old one whose matrix is gone. Returns the job
// once the matrix is saved and pinned, through any outage. `submit_again` may be empty. Throws Failure.
Json pin_factored(Failover& cluster, const Json& solved, Pin wanted,
                  const std::function<void()>& submit_again);

}  // namespace farsolve::client
