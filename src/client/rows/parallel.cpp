#include "client/rows/parallel.hpp"

#include <algorithm>
#include <atomic>
#include <exception>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

namespace farsolve::client {

void in_parallel(Index count, Index threads, const std::function<void(Index)>& body) {
  std::atomic<Index> next = 0;
  std::mutex mutex;
  std::map<Index, std::exception_ptr> errors;
  const auto work = [&] {
    for (Index i = next++; i < count; i = next++) {
      try {
        body(i);
      } catch (...) {
        next = count;
        const std::lock_guard lock(mutex);
        errors.emplace(i, std::current_exception());
      }
    }
  };
  {
    std::vector<std::jthread> pool;
    try {
      for (Index t = 0; t < std::min(threads, count); ++t) pool.emplace_back(work);
    } catch (const std::system_error&) {  // there are no more threads to be had
      work();
    }
  }
  if (!errors.empty()) std::rethrow_exception(errors.begin()->second);
}

Index threads_within_memory(Bytes each, Bytes memory) { return std::clamp<Index>(memory / each, 1, 48); }

Index core_count() { return std::max(1u, std::thread::hardware_concurrency()); }

}  // namespace farsolve::client
