#pragma once

#include <atomic>
#include <condition_variable>
#include <ctime>
#include <functional>
#include <list>
#include <mutex>

#include "core/units.hpp"

namespace farsolve {

// A node whose disk or kernel hangs would go on answering, and its peers would wait for it for ever. This
// makes the whole node stand still instead, which they know how to deal with, until the work ends.
class HangDetector {
 public:
  // While it lives, its thread waits for another process, which has limits of its own.
  struct Excuse {
    Excuse();
    Excuse(const Excuse&) = delete;
    ~Excuse();
  };

  // A call to the disk has returned, so the thread's work is slow at worst, however many more it makes.
  static void note_progress();

  // Work hangs once it has been blocked for `timeout`, or has been running for ten times as long.
  explicit HangDetector(Seconds timeout) : timeout_(timeout) {}

  // On a lane's thread.
  void run(const std::function<void()>& work);
  // On the loop, every interval(). Time is counted in these calls, so a pause of the process is no hang.
  void hold_while_work_hangs();
  Seconds interval() const { return timeout_ / 8; }

 private:
  struct Work {
    clockid_t cpu_clock;
    Seconds cpu{0};  // at the last look
    Seconds blocked{0};
    Seconds age{0};
    std::atomic<bool> has_excuse = false, had_excuse = false;  // now, and since the last look
  };

  static thread_local Work* current_;

  const Seconds timeout_;
  std::mutex mutex_;
  std::condition_variable ended_;
  std::list<Work> running_;
};

}  // namespace farsolve
