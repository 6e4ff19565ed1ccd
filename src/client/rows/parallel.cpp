#include "client/rows/parallel.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "core/error.hpp"

namespace farsolve::client {

void in_parallel(Index count, Index threads, const std::function<void(Index)>& body) {
  std::atomic<Index> next = 0;
  std::mutex mutex;
  std::map<Index, Error> errors;
  const auto work = [&] {
    for (Index i = next++; i < count; i = next++) {
      const Status outcome = capture([&] { body(i); });
      if (outcome) continue;
      next = count;
      const std::lock_guard lock(mutex);
      errors.emplace(i, outcome.error());
    }
  };
  {
    std::vector<std::jthread> pool;
    for (Index t = 0; t < std::min(threads, count); ++t) pool.emplace_back(work);
  }
  if (!errors.empty()) throw Failure(errors.begin()->second);
}

Index threads_within_memory(Bytes each, Bytes memory) { return std::clamp<Index>(memory / each, 1, 48); }

Index core_count() { return std::max(1u, std::thread::hardware_concurrency()); }

}  // namespace farsolve::client
