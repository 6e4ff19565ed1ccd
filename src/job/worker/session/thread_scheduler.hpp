#pragma once

#include <functional>
#include <vector>

#include "core/units.hpp"

namespace farsolve::job {

// Shares a worker's compute threads between the running jobs. The oldest goes first, so a younger one fills
// its gaps; but each younger one earns a share of the time, so that a small job ends beside a large one.
class ThreadScheduler {
 public:
  class Claim {
   public:
    // `launch` starts one task on a compute thread, or returns false. It must not wait.
    Claim(ThreadScheduler& turns, Epoch seniority, std::function<bool()> launch);
    Claim(const Claim&) = delete;
    ~Claim();

    // To all the jobs, whenever this one may have a new task or has given back a thread.
    void offer_threads();
    // For a task that was launched out of turn.
    void took_thread() { --turns_.free_threads_; }
    void give_back_thread(Seconds used);

   private:
    ThreadScheduler& turns_;
    const Epoch seniority_;
    const std::function<bool()> launch_;
    Seconds credit_{};  // while it is positive, the job goes before older ones
  };

  explicit ThreadScheduler(Index threads) : free_threads_(threads) {}

 private:
  Index free_threads_;
  std::vector<Claim*> claims_;  // oldest first
};

}  // namespace farsolve::job
