#pragma once

#include <system_error>

#include "core/error.hpp"

// The code of every error from this folder says who is to blame.
namespace farsolve::sandbox {

// The message says what it did, and ends with its last output.
inline constexpr Code kProgramsFault = Code::failed;
// Or it was stopped. Another try may succeed.
inline constexpr Code kMachinesFault = Code::unavailable;
// It has instructions that this processor lacks. Another kind may have them, or none.
inline constexpr Code kWrongProcessor = Code::invalid;
// It was killed while it had more memory than was counted for it.
inline constexpr Code kOutgrown = Code::no_space;

inline Error machine_failure(std::string_view action, int number) {
  return error(kMachinesFault, "this machine cannot {} for a model's sandbox: {}", action,
               std::generic_category().message(number));
}

// For the result of a system call.
template <class T>
T checked(T result, std::string_view action) {
  if (result < 0) throw Failure(machine_failure(action, errno));
  return result;
}

}  // namespace farsolve::sandbox
