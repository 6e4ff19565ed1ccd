#pragma once

#include <chrono>
#include <optional>

#include "clients/stand_in/marks.hpp"

namespace farsolve::stand_in {

// One factorisation's wait for room, on the disks or in the quota. The program's own pins may be what takes
// it, and the program cannot end them while it waits. They hold the only copies, and never give way: the
// real library then factors the new matrix.
class RoomWait {
 public:
  enum class Advice { none, try_again, factor_here };

  RoomWait(const char* routine, int64_t n) : routine_(routine), n_(n) {}
  // Given the code of this thread's latest call. Unless the advice is none, it has said what there is to say.
  Advice after(int code, Marks marks);

 private:
  using Clock = std::chrono::steady_clock;

  Advice beside_own_pins(Clock::duration patience, Marks marks);

  const char* const routine_;
  const int64_t n_;
  std::optional<Clock::time_point> stuck_since_;
  bool has_spoken_ = false;
};

}  // namespace farsolve::stand_in
