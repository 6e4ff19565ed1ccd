#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/units.hpp"

namespace farsolve {

// Runs tasks in the order in which they came, so many at a time. A task that waits for a user's program may
// last until that program's limit, so it can give its *turn* to the next and go on beside the others.
class ComputeLane {
 public:
  explicit ComputeLane(Index turns);
  // Waits for the tasks that have begun, and drops the others.
  ~ComputeLane();

  void post(std::function<void()> task);
  // If the calling thread has had a turn for so long, it gives that up for the rest of its task.
  static void end_turn_after(Seconds longest);

 private:
  void serve();
  void pass_turn_on();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> waiting_;
  Index free_turns_;
  Index idle_threads_;  // at least as many as there are free turns
  bool is_ending_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace farsolve
