#include "client/upload/send_queue.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "client/rows/parallel.hpp"
#include "client/upload/allowance.hpp"
#include "core/fork_guard.hpp"

namespace farsolve::client {
namespace {

// A lane is a worker, which has one core. This many keep it busy across a long round trip.
constexpr Index kMostInLane = 16;
// What goes in lanes is small, so as much memory is worth this many times the requests.
constexpr Index kMoreForLanes = 2;

Instant now() { return std::chrono::steady_clock::now(); }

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
  const auto settled = [&] {
    return state_ == State::failed || held_ == 0 || held_by_all_ + size <= memory_;
  };
  while (threads_.empty() && state_ != State::failed && !waiting_.empty()) send_next(lock);
  for (; !settled(); work_ended_.wait(lock)) {
    if (std::ssize(waiting_) == unfinished_) make_all_due();
  }
  if (state_ != State::failed) return;
  state_ = State::failure_reported;
  try {
    std::rethrow_exception(failure_);
  } catch (const Failure&) {
    throw;
  } catch (const std::exception& problem) {
    throw Failure(error(Code::unavailable, "sending failed: {}", problem.what()));
  }
}

void SendQueue::add(Bytes size, std::function<void()> send, Seconds delay) {
  enqueue({size, std::move(send), now() + delay}, delay <= Seconds(0));
}

void SendQueue::add_in_lane(Index lane, Bytes size, std::function<void()> send) {
  (std::lock_guard(mutex_), running_in_.try_emplace(lane));
  enqueue({size, std::move(send), now(), lane}, true);
}

void SendQueue::enqueue(Send send, bool is_due) {
  const std::lock_guard lock(mutex_);
  const Bytes size = waiting_.emplace_back(std::move(send)).size;
  held_ += size, held_by_all_ += size;
  if (std::ssize(threads_) <
      std::min(++unfinished_, requests_within(running_in_.empty() ? memory_ : kMoreForLanes * memory_)))
    try_to_start(threads_, [this](std::stop_token) { work(); });
  is_due ? make_all_due() : work_came_.notify_one();
}

std::list<SendQueue::Send>::iterator SendQueue::next_in_turn() {
  return std::ranges::find_if(
      waiting_, [&](const Send& send) { return !send.lane || running_in_.at(*send.lane) < kMostInLane; });
}

void SendQueue::make_all_due() {
  for (Send& send : waiting_) {
    if (std::exchange(send.due, Instant()) != Instant()) work_came_.notify_one();
  }
}

void SendQueue::drain() {
  (std::lock_guard(mutex_), make_all_due());
  await_room(memory_);
}

std::shared_ptr<Bytes> SendQueue::reserve_all() {
  const std::shared_ptr<Bytes> taken(new Bytes(0),
                                     [&held = held_by_all_](Bytes* size) { held -= *size, delete size; });
  if (Bytes none = 0; !held_by_all_.compare_exchange_strong(none, memory_)) return nullptr;
  *taken = memory_;
  return taken;
}

void SendQueue::work() {
  std::unique_lock lock(mutex_);
  while (state_ != State::closing) {
    const auto next = next_in_turn();
    if (state_ != State::sending || next == waiting_.end()) {
      work_came_.wait(lock);
    } else if (const Seconds early = next->due - now(); early > Seconds(0)) {
      work_came_.wait_for(lock, early);
    } else {
      send_next(lock);
    }
  }
}

// Only the send itself allocates: an exception from the rest would end the caller's process.
void SendQueue::send_next(std::unique_lock<std::mutex>& lock) {
  std::list<Send> taken;
  taken.splice(taken.begin(), waiting_, next_in_turn());
  Send& send = taken.front();
  if (send.lane) ++running_in_.at(*send.lane);
  const Index round = round_;
  lock.unlock();
  std::exception_ptr problem;
  try {
    send.run();
    send.run = nullptr;
  } catch (const std::exception&) {
    problem = std::current_exception();
  }
  lock.lock();
  if (send.lane) --running_in_.at(*send.lane);
  if (!problem) {
    held_ -= send.size, held_by_all_ -= send.size, --unfinished_;
  } else {
    waiting_.splice(waiting_.begin(), taken);
    // The caller may have mended the cause since this one set out.
    if (state_ == State::sending && round == round_) state_ = State::failed, failure_ = problem;
  }
  work_ended_.notify_all();
}

}  // namespace farsolve::client
