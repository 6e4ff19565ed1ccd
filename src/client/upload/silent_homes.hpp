#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "core/units.hpp"

namespace farsolve::client {

// Which workers leave a heavy request waiting, because they are paused or have others to read first. Parts
// for those had better wait without their buffers, or they would soon hold all.
class SilentHomes {
 public:
  // A request waits at `home` while the result lives.
  [[nodiscard]] std::shared_ptr<void> note_waiting(const std::string& home) {
    const auto place = (std::lock_guard(mutex_), waiting_.emplace(home, std::chrono::steady_clock::now()));
    return {nullptr, [this, place](void*) {
              const std::lock_guard lock(mutex_);
              waiting_.erase(place);
              changed_.notify_all();
            }};
  }

  // If it is silent, calls `let_go` and waits until it is not.
  void await(const std::string& home, const auto& let_go) {
    std::unique_lock lock(mutex_);
    if (!is_silent(home)) return;
    let_go();
    changed_.wait(lock, [&] { return !is_silent(home); });
  }

 private:
  static constexpr Seconds kUsualWait{0.3};  // a new connection's three round trips, and a busy core

  bool is_silent(const std::string& home) const {
    const auto oldest = waiting_.lower_bound({home, Instant::min()});
    return oldest != waiting_.end() && oldest->first == home &&
           std::chrono::steady_clock::now() - oldest->second > kUsualWait;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multiset<std::pair<std::string, Instant>> waiting_;
};

}  // namespace farsolve::client
