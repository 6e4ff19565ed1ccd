#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::client {

// Runs sends in the background, as many at once as fit in some memory, which all queues of a process share.
// Each may always have one. One thread at a time may call it, and that one sends if no other can be started.
//
// A send that fails is kept, since it may hold the only copy of its numbers. All sending then stops until a
// call has thrown what it threw, and begins again with the next call.
class SendQueue {
 public:
  explicit SendQueue(Bytes memory);
  // Drops the sends that have not begun, and waits for the others.
  ~SendQueue();

  void await_room(Bytes size);
  // `send` holds `size` bytes, for which there is room. If this throws, it is not added.
  void add(Bytes size, std::function<void()> send);
  void drain() { await_room(memory_); }

 private:
  struct Send {
    Bytes size;
    std::function<void()> run;
  };
  enum class State { sending, failed, failure_reported, closing };

  void work();
  void send_next(std::unique_lock<std::mutex>& lock);

  const Bytes memory_;
  std::mutex mutex_;
  std::condition_variable work_came_, work_ended_;
  std::list<Send> waiting_;
  Bytes held_ = 0;
  std::atomic<Bytes>& held_by_all_;
  Index unfinished_ = 0;
  Index round_ = 0;  // how often sending has begun again
  State state_ = State::sending;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace farsolve::client
