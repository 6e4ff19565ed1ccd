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

void withdraw(Marks marks) {
  farsolve_job job = 0;
  if (farsolve_attach(marks.job_id().c_str(), &job) == FARSOLVE_OK) farsolve_delete(job), farsolve_close(job);
}

}  // namespace

bool RoomWait::has_lasted(Clock::duration time) {
  if (!stuck_since_) stuck_since_ = Clock::now();
  return Clock::now() - *stuck_since_ >= time;
}

RoomWait::Advice RoomWait::after(int code, Marks marks) {
  const char* const message = farsolve_message();
  if (is_over_quota(code) && std::strstr(message, "kept matrices"))
    return has_lasted(kTimeToConfirm) && Factors::unpin_a_spent_one(routine_) ? Advice::try_again
                                                                              : Advice::none;
  if (code != FARSOLVE_UNAVAILABLE || !std::strstr(message, kNoRoomYet))
    return stuck_since_.reset(), Advice::none;

  if (!std::exchange(has_spoken_, true)) say(routine_, message);
  // Smaller pins are not what is in the way, and those of others may end.
  if (std::strstr(message, kFilledByPins) && 4 * Factors::pinned_entries() >= n_ * n_) {
    if (!has_lasted(has_unpinned_ ? kTimeToFree : kTimeToConfirm)) return Advice::try_again;
    if (!Factors::unpin_a_spent_one(routine_)) {
      if (!has_lasted(kTimeToFree)) return Advice::try_again;
      say(routine_,
          "the cluster has no room for A beside the matrices that are pinned, this program's among them. "
          "Free "
          "or reuse the arrays of factors that it no longer needs, or delete other jobs");
      return withdraw(marks), Advice::give_up;
    }
    has_unpinned_ = true;
  }
  return stuck_since_.reset(), Advice::try_again;
}

}  // namespace farsolve::stand_in
