#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "core/runtime/due.hpp"
#include "core/units.hpp"

namespace farsolve {

// Runs so many tasks at a time: each job's in the order in which they came, and the jobs by their DueShares.
// A task that waits for a user's program may last until that program's limit, so it can give its *turn* to
// the next and go on beside the others.
class ComputeLane {
 public:
  // A job often posts its next task only when it hears that the last has ended, and would then always find
  // another job's begun. So the lane gives it that time: this calls back once it has passed, or never if the
  // lane has gone.
  using AfterFollowUps = std::function<void(std::function<void()>)>;

  explicit ComputeLane(Index turns, AfterFollowUps after_follow_ups = {});
  // Waits for the tasks that have begun, and drops the others.
  ~ComputeLane();

  void post(std::function<void()> task, Due due = kNotDue);
  // If the calling thread has had a turn for so long, it gives that up for the rest of its task.
  static void end_turn_after(Seconds longest);

 private:
  void serve();
  std::function<void()> take_task(Due due);
  void end_turn();
  void keep_turn_for_follow_up();
  void pass_turn_on();

  const AfterFollowUps after_follow_ups_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<Due, std::deque<std::function<void()>>> waiting_;  // none is empty
  DueShares shares_;
  Index free_turns_;
  Index kept_turns_ = 0;  // of those
  Index idle_threads_;    // at least as many as there are free turns
  bool is_ending_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace farsolve
