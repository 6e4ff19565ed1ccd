#pragma once

#include <pthread.h>
#include <sys/shm.h>

#include <atomic>
#include <utility>

namespace farsolve::c_library {

// The processes that are forked from this one, or from those, from now until the first question.
//
// Each inherits a segment of shared memory, which the kernel removes when the last has exited or begun
// another program. Unlike a pipe, that survives a child that closes its files.
class ForkedChildren {
 public:
  ForkedChildren() { ::shmctl(segment_, IPC_RMID, nullptr); }
  ForkedChildren(const ForkedChildren&) = delete;
  ~ForkedChildren() { leave(); }

  // Without such memory, any that was ever forked may.
  bool may_live() {
    leave();
    shmid_ds state;
    return is_counted_ ? ::shmctl(segment_, IPC_STAT, &state) == 0 : forks_ != forks_before_;
  }

 private:
  void leave() {
    if (is_counted_ && place_) ::shmdt(std::exchange(place_, nullptr));
  }

  static inline std::atomic<long> forks_ = 0;
  [[maybe_unused]] static inline const int registered_ = ::pthread_atfork([] { ++forks_; }, nullptr, nullptr);

  const long forks_before_ = forks_;
  const int segment_ = ::shmget(IPC_PRIVATE, 1, 0600);
  const void* place_ = ::shmat(segment_, nullptr, SHM_RDONLY);
  const bool is_counted_ = place_ != reinterpret_cast<void*>(-1);
};

}  // namespace farsolve::c_library
