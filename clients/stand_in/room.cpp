#include "clients/stand_in/room.hpp"

#include <utility>

#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/factors.hpp"
#include "src/core/api/short_disks.hpp"

namespace farsolve::stand_in {
namespace {

using namespace std::chrono_literals;

// The second is ample for the workers to hear of a pin's end.
constexpr auto kTimeToConfirm = 3s, kTimeToFree = 12s;

// A wait that was in vain is not repeated until another of the program's pins has ended.
std::atomic<int64_t> ended_when_full = -1;

void withdraw(Marks marks) {
  farsolve_job job = 0;
  if (farsolve_attach(marks.job_id().c_str(), &job) == FARSOLVE_OK) farsolve_delete(job), farsolve_close(job);
}

}  // namespace

RoomWait::Advice RoomWait::beside_own_pins(Clock::duration patience, Marks marks) {
  const int64_t ended = Factors::ended_pins();
  if (!stuck_since_) stuck_since_ = Clock::now();
  if (ended != ended_when_full && Clock::now() - *stuck_since_ < patience) return Advice::try_again;
  say(routine_,
      "the cluster has no room for A beside the matrices that are pinned, this program's among them, so A is "
      "left to the real library. Free or reuse the arrays of factors that the program no longer needs, or "
      "delete other jobs");
  withdraw(marks);
  ended_when_full = ended;
  return Advice::factor_here;
}

RoomWait::Advice RoomWait::after(int code, Marks marks) {
  const char* const message = farsolve_message();
  if (is_over_quota(code) && std::strstr(message, "kept matrices"))
    return Factors::pinned_entries() > 0 ? beside_own_pins(kTimeToConfirm, marks) : Advice::none;
  if (code != FARSOLVE_UNAVAILABLE || !std::strstr(message, kNoRoomYet))
    return stuck_since_.reset(), Advice::none;

  if (!std::exchange(has_spoken_, true)) say(routine_, message);
  // Smaller pins are not what is in the way, and those of others may end.
  if (std::strstr(message, kFilledByPins) && 4 * Factors::pinned_entries() >= n_ * n_)
    return beside_own_pins(kTimeToFree, marks);
  return stuck_since_.reset(), Advice::try_again;
}

}  // namespace farsolve::stand_in
