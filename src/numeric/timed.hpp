#pragma once

#include <ctime>
#include <memory>

namespace farsolve::numeric {

// Returns what `work` does, and adds this thread's CPU time in it to `seconds`.
auto timed(double& seconds, const auto& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return double(time.tv_sec) + 1e-9 * double(time.tv_nsec);
  };
  const std::shared_ptr<void> stop(nullptr, [&, start = now()](void*) { seconds += now() - start; });
  return work();
}

}  // namespace farsolve::numeric
