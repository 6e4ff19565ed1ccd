#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "sandbox/descriptor.hpp"
#include "sandbox/launch.hpp"

namespace farsolve::sandbox {

// A launched program, with a thread that keeps the end of its output and holds it to its CPU time. That
// thread is its parent, so the program lives no longer than this object or this process.
class ConfinedProcess {
 public:
  struct Ending {
    enum Cause { exited, signalled, out_of_time, stopped } cause;
    int number = 0;  // the exit status or the signal
  };

  // Sets the standard streams of `what`. It is killed once it has more than `most_own_size`. Throws Failure.
  ConfinedProcess(Launch what, Seconds allowance, std::optional<Bytes> most_own_size = {});
  ~ConfinedProcess();

  // From now on it may compute for so long.
  void allow(Seconds allowance);
  Seconds allowance() const { return allowance_; }
  Seconds cpu_time() const;
  Bytes resident_size() const;
  // The most that it has been seen to have resident, without the pages that it shares.
  Bytes peak_own_size() const;
  // Its last lines, as printable ASCII.
  std::string output() const;

  // While the result lives, the calling thread and the program keep to one core. They take turns anyway, and
  // so the entries stay in its cache, and neither waits for another core to wake.
  [[nodiscard]] std::shared_ptr<void> share_core();

  // From any thread.
  void stop();
  // Waits for it. After this, output() is complete.
  Ending ending();

 private:
  void watch();
  bool read_output() const;

  Pipe output_pipe_;
  pid_t id_ = 0;  // only the destructor reaps it, so this never names another process
  clockid_t clock_{};
  int core_ = -1;
  std::atomic<Seconds> allowance_;
  const std::optional<Bytes> most_own_size_;
  std::atomic<Bytes> peak_own_size_ = 0;
  std::atomic<Index> renewals_ = 0;
  std::atomic<bool> out_of_time_ = false, stopped_ = false;
  mutable std::mutex output_mutex_;
  mutable std::string output_;
  std::thread watcher_;
};

}  // namespace farsolve::sandbox
