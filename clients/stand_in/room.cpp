#include "clients/stand_in/room.hpp"

#include <utility>

#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/factors.hpp"
#include "clients/stand_in/linkage.hpp"
#include "src/core/api/short_disks.hpp"

namespace farsolve::stand_in {
namespace {

using namespace std::chrono_literals;

// The first is as long as any wait for a quota. The second is ample for the workers to hear of a pin's end.
constexpr auto kTimeToConfirm = 8s, kTimeToFree = 12s;

void withdraw(Marks marks) {
  farsolve_job job = 0;
  if (farsolve_attach(marks.job_id().c_str(), &job) == FARSOLVE_OK) farsolve_delete(job), farsolve_close(job);
}

}  // namespace

void RoomWait::end_needless_pins() {
  if (std::exchange(has_looked_at_pins_, true)) return;
  program_may_use_factors() ? Factors::release_superseded(Factors::Effort::any) : Factors::unpin_all();
}

RoomWait::Advice RoomWait::beside_own_pins(Clock::duration patience, Marks marks) {
  if (!stuck_since_) stuck_since_ = Clock::now();
  if (Clock::now() - *stuck_since_ < patience) return Advice::try_again;
  say(routine_,
      "the cluster has no room for A beside the matrices that are pinned, this program's among them, and A "
      "is as it was. Free or reuse the arrays of factors that the program no longer needs, delete other "
      "jobs, "
      "or set FARSOLVE_FROM_N above the order of A to factor it here");
  withdraw(marks);
  return Advice::give_up;
}

RoomWait::Advice RoomWait::after(int code, Marks marks) {
  const std::string message = farsolve_message();  // the end of a pin is another call
  const auto says = [&](std::string_view words) { return message.find(words) != message.npos; };
  if (is_over_quota(code) && says("kept matrices")) {
    if (!Factors::has_pinned(1)) return Advice::none;
    end_needless_pins();
    return beside_own_pins(kTimeToConfirm, marks);
  }
  if (code != FARSOLVE_UNAVAILABLE || !says(kNoRoomYet)) return stuck_since_.reset(), Advice::none;

  if (!std::exchange(has_spoken_, true)) say(routine_, message.c_str());
  if (says(kFilledByPins)) {
    end_needless_pins();
    // Smaller pins are not what is in the way, and those of others may end.
    if (Factors::has_pinned((n_ * n_ + 3) / 4)) return beside_own_pins(kTimeToFree, marks);
  }
  return stuck_since_.reset(), Advice::try_again;
}

}  // namespace farsolve::stand_in
