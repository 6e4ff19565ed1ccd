#include "client/upload/send_queue.hpp"

#include <unistd.h>

#include <utility>

#include "core/fork_guard.hpp"

namespace farsolve::client {
namespace {

constexpr Index kMostThreads = 48;

Status run_safely(const std::function<void()>& send) {
  try {
    return capture(send);
  } catch (const std::exception& problem) {  // it would end the caller's process
    return error(Code::unavailable, "sending failed: {}", problem.what());
  }
}

// What a forked child's parent was sending takes none of the child's room.
std::atomic<Bytes>& held_by_this_process() {
  static std::mutex mutex;
  static pid_t process = 0;
  static std::atomic<Bytes> held = 0;
  const ForkGuard guard;
  const std::lock_guard lock(mutex);
  if (std::exchange(process, getpid()) != getpid()) held = 0;
  return held;
}

}  // namespace

SendQueue::SendQueue(Bytes memory) : memory_(memory), held_by_all_(held_by_this_process()) {}

SendQueue::~SendQueue() {
  {
    const std::lock_guard lock(mutex_);
    state_ = State::closing;
    work_came_.notify_all();
  }
  threads_.clear();
  held_by_all_ -= held_;
}

void SendQueue::await_room(Bytes size) {
  std::unique_lock lock(mutex_);
  if (state_ == State::failure_reported) state_ = State::sending, ++round_, work_came_.notify_all();
  if (threads_.empty() && unfinished_ > 0) start_thread();
  work_ended_.wait(lock,
                   [&] { return state_ == State::failed || held_ == 0 || held_by_all_ + size <= memory_; });
  if (state_ != State::failed) return;
  state_ = State::failure_reported;
  failure_.value();
}

void SendQueue::add(Bytes size, std::function<void()> send) {
  const std::lock_guard lock(mutex_);
  held_ += size, held_by_all_ += size;
  waiting_.push_back({size, std::move(send)});
  if (std::ssize(threads_) < std::min(++unfinished_, kMostThreads)) start_thread();
  work_came_.notify_one();
}

// One thread is enough. With none, sending has failed.
void SendQueue::start_thread() {
  const Status started = run_safely([this] { threads_.emplace_back([this] { work(); }); });
  if (threads_.empty() && state_ == State::sending) state_ = State::failed, failure_ = started;
}

void SendQueue::work() {
  std::unique_lock lock(mutex_);
  for (;;) {
    work_came_.wait(
        lock, [&] { return state_ == State::closing || (state_ == State::sending && !waiting_.empty()); });
    if (state_ == State::closing) return;
    Send send = std::move(waiting_.front());
    waiting_.pop_front();
    const Index round = round_;
    lock.unlock();
    const Status outcome = run_safely(send.run);
    if (outcome) send.run = nullptr;
    lock.lock();
    if (outcome) {
      held_ -= send.size, held_by_all_ -= send.size, --unfinished_;
    } else {
      waiting_.push_front(std::move(send));
      // The caller may have mended the cause since this one set out.
      if (state_ == State::sending && round == round_) state_ = State::failed, failure_ = outcome;
    }
    work_ended_.notify_all();
  }
}

}  // namespace farsolve::client
