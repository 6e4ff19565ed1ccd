#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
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

  void set_memory(Bytes memory) { memory_ = memory; }
  void await_room(Bytes size);
  // `send` holds `size` bytes, for which there is room. If this throws, it is not added. It begins after
  // `delay`, or with a later one that has none, or once a call would wait for it alone.
  void add(Bytes size, std::function<void()> send, Seconds delay = {});
  // The same, but only a few of one lane run at once, and those of other lanes pass the rest.
  void add_in_lane(Index lane, Bytes size, std::function<void()> send);
  void drain();
  // What all queues of the process hold. Any thread may ask.
  Bytes held() const { return held_by_all_; }
  // Takes all the memory for the caller, while the result lives. Null if any queue is using some.
  [[nodiscard]] std::shared_ptr<Bytes> reserve_all();

 private:
  struct Send {
    Bytes size;
    std::function<void()> run;
    Instant due;
    std::optional<Index> lane = {};
  };
  enum class State { sending, failed, failure_reported, closing };

  void enqueue(Send send, bool is_due);
  std::list<Send>::iterator next_in_turn();
  void make_all_due();
  void work();
  void send_next(std::unique_lock<std::mutex>& lock);

  Bytes memory_;
  std::mutex mutex_;
  std::condition_variable work_came_, work_ended_;
  std::list<Send> waiting_;
  std::map<Index, Index> running_in_;  // each lane
  Bytes held_ = 0;
  std::atomic<Bytes>& held_by_all_;
  Index unfinished_ = 0;
  Index round_ = 0;  // how often sending has begun again
  State state_ = State::sending;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace farsolve::client
