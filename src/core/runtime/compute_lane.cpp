#include "core/runtime/compute_lane.hpp"

#include <system_error>
#include <utility>

namespace farsolve {
namespace {

// Null unless this thread has a turn.
thread_local ComputeLane* lane_of_turn = nullptr;
thread_local std::chrono::steady_clock::time_point turn_began;

}  // namespace

ComputeLane::ComputeLane(Index turns) : free_turns_(turns), idle_threads_(turns) {
  while (std::ssize(threads_) < turns) threads_.emplace_back([this] { serve(); });
}

ComputeLane::~ComputeLane() {
  {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ComputeLane::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(task));
  }
  changed_.notify_one();
}

void ComputeLane::serve() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return is_ending_ || (free_turns_ > 0 && !waiting_.empty()); });
    if (is_ending_) return;
    std::function<void()> task = std::move(waiting_.front());
    waiting_.pop_front();
    --free_turns_, --idle_threads_;
    lock.unlock();
    lane_of_turn = this, turn_began = std::chrono::steady_clock::now();
    std::exchange(task, nullptr)();
    lock.lock();
    ++idle_threads_;
    if (std::exchange(lane_of_turn, nullptr)) ++free_turns_;
  }
}

void ComputeLane::end_turn_after(Seconds longest) {
  if (lane_of_turn && std::chrono::steady_clock::now() - turn_began >= longest) lane_of_turn->pass_turn_on();
}

void ComputeLane::pass_turn_on() {
  const std::lock_guard lock(mutex_);
  if (is_ending_) return;
  try {
    if (idle_threads_ == free_turns_) threads_.emplace_back([this] { serve(); }), ++idle_threads_;
  } catch (const std::system_error&) {
    return;  // the turn would be of no use to anybody
  }
  lane_of_turn = nullptr, ++free_turns_;
  changed_.notify_one();
}

}  // namespace farsolve
