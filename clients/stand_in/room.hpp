#pragma once

#include <chrono>
#include <optional>

#include "clients/stand_in/marks.hpp"

namespace farsolve::stand_in {

// One factorisation's wait for room, on the disks or in the quota. The program's own pins may be what takes
// it, and the program cannot end them while it waits. They hold the only copies, and give way only if the
// program cannot use them again. Otherwise the call fails.
class RoomWait {
 public:
  enum class Advice { none, try_again, give_up };

  RoomWait(const char* routine, int64_t n) : routine_(routine), n_(n) {}
  // Given the code of this thread's latest call. Unless the advice is none, it has said what there is to say.
  Advice after(int code, Marks marks);

 private:
  using Clock = std::chrono::steady_clock;

  void end_needless_pins();
  Advice beside_own_pins(Clock::duration patience, Marks marks);

  const char* const routine_;
  const int64_t n_;
  std::optional<Clock::time_point> stuck_since_;
  bool has_spoken_ = false, has_looked_at_pins_ = false;
};

}  // namespace farsolve::stand_in
