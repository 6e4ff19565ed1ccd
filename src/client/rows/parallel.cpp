#include "client/rows/parallel.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <exception>
#include <limits>
#include <mutex>
#include <thread>
#include <vector>

#include "core/cgroups.hpp"
#include "core/headroom.hpp"

namespace farsolve::client {
namespace {

// At a thread's first allocation, malloc maps this much for a heap of its own, and keeps half.
constexpr Bytes kThreadsHeap = 128 * kMiB;
// Threads leave this much for the library's buffers and its caller.
constexpr Bytes kLeftByThreads = 384 * kMiB;

constexpr Index kMostReaders = 16;

std::atomic<Index> threads_without_heap = 0;

Bytes stack_size() {
  std::size_t size = 0;
  if (pthread_attr_t defaults; pthread_getattr_default_np(&defaults) == 0)
    pthread_attr_getstacksize(&defaults, &size), pthread_attr_destroy(&defaults);
  return Bytes(size);
}

}  // namespace

bool try_to_start(std::vector<std::jthread>& threads, const std::function<void(std::stop_token)>& body) {
  const Index starting = ++threads_without_heap;
  try {
    if (const Bytes room = headroom();
        room == kNoLimit || room >= kLeftByThreads + starting * (kThreadsHeap + stack_size())) {
      threads.emplace_back([body](std::stop_token stop) {
        void* volatile first = std::malloc(1);
        std::free(first);
        --threads_without_heap;
        body(stop);
      });
      return true;
    }
  } catch (const std::exception&) {  // no threads, or no memory
  }
  --threads_without_heap;
  return false;
}

void in_parallel(Index count, Index threads, const std::function<void(Index)>& body) {
  std::atomic<Index> next = 0;
  std::mutex mutex;
  Index first_failed = count;
  std::exception_ptr first_error;
  const std::function<void(std::stop_token)> work = [&](std::stop_token) {
    for (Index i = next++; i < count; i = next++) {
      try {
        body(i);
      } catch (...) {
        next = count;
        const std::lock_guard lock(mutex);
        if (i < first_failed) first_failed = i, first_error = std::current_exception();
      }
    }
  };
  {
    std::vector<std::jthread> pool;
    const Index wanted = std::min(threads, count);
    while (wanted > 1 && std::ssize(pool) < wanted && try_to_start(pool, work)) continue;
    if (std::ssize(pool) < wanted) work({});
  }
  if (first_error) std::rethrow_exception(first_error);
}

Index threads_within_memory(Bytes each, Bytes memory) { return std::clamp<Index>(memory / each, 1, 48); }

Index core_count() {
  // A static that a thread initialises would stay locked in a child that is forked meanwhile.
  static constinit std::atomic<Index> quota = 0;
  if (quota == 0) quota = cores_by_quota().value_or(std::numeric_limits<Index>::max());
  cpu_set_t allowed;
  const Index cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                          ? CPU_COUNT(&allowed)
                          : std::max(1u, std::thread::hardware_concurrency());
  return std::min(cores, quota.load());
}

Index reader_count() { return std::min(core_count(), kMostReaders); }

}  // namespace farsolve::client
