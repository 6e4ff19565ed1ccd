#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "core/units.hpp"

namespace farsolve::here {

// Threads for loops, which may be nested: one that has nothing to do joins the newest loop that has.
class Pool {
 public:
  using Body = std::function<void(Index)>;

  // The caller is one of them.
  explicit Pool(Index threads);
  ~Pool();

  Index threads() const { return std::ssize(helpers_) + 1; }
  // Starts body(0) .. body(count - 1) in order. After an exception no more start, and it is thrown.
  void for_each(Index count, const Body& body);
  // That function, as the numeric layer takes it.
  auto tasks() { return std::bind_front(&Pool::for_each, this); }

 private:
  struct Loop {
    const Body& body;
    const Index count;
    Index next = 0, running = 0;
    std::exception_ptr error = {};
  };

  void help();
  void run_next(Loop& loop, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable has_work_, has_ended_;
  std::list<Loop*> open_;  // with turns left to start
  bool is_closing_ = false;
  std::vector<std::jthread> helpers_;  // last, since they use all the rest
};

}  // namespace farsolve::here
