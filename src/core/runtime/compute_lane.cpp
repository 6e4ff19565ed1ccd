#include "core/runtime/compute_lane.hpp"

#include <system_error>
#include <utility>

namespace farsolve {
namespace {

// Well below the time after which anybody would give a worker up.
constexpr Seconds kMostPassed{4};

// Null unless this thread has a turn.
thread_local ComputeLane* lane_of_turn = nullptr;
thread_local std::chrono::steady_clock::time_point turn_began;
thread_local Due due_of_turn = kNotDue;

}  // namespace

ComputeLane::ComputeLane(Index turns, AfterFollowUps after_follow_ups)
    : after_follow_ups_(std::move(after_follow_ups)),
      shares_(kMostPassed.count()),
      free_turns_(turns),
      idle_threads_(turns) {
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

void ComputeLane::post(std::function<void()> task, Due due) {
  {
    const std::lock_guard lock(mutex_);
    waiting_[due].push_back(std::move(task));
    shares_.add(due);
  }
  changed_.notify_one();
}

void ComputeLane::serve() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return is_ending_ || (free_turns_ > kept_turns_ && !waiting_.empty()); });
    if (is_ending_) return;
    due_of_turn = shares_.next();
    std::function<void()> task = take_task(due_of_turn);
    --free_turns_, --idle_threads_;
    lock.unlock();
    lane_of_turn = this, turn_began = std::chrono::steady_clock::now();
    std::exchange(task, nullptr)();
    lock.lock();
    ++idle_threads_;
    if (!lane_of_turn) continue;
    end_turn();
    if (after_follow_ups_ && shares_.would_pass(due_of_turn)) keep_turn_for_follow_up();
  }
}

std::function<void()> ComputeLane::take_task(Due due) {
  const auto line = waiting_.find(due);
  std::function<void()> task = std::move(line->second.front());
  line->second.pop_front();
  if (line->second.empty()) waiting_.erase(line);
  shares_.remove(due);
  return task;
}

void ComputeLane::end_turn() {
  shares_.charge(due_of_turn, Seconds(std::chrono::steady_clock::now() - turn_began).count());
  lane_of_turn = nullptr, ++free_turns_;
}

void ComputeLane::keep_turn_for_follow_up() {
  ++kept_turns_;
  after_follow_ups_([this] {
    const std::lock_guard lock(mutex_);
    --kept_turns_;
    changed_.notify_one();
  });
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
  end_turn();
  changed_.notify_one();
}

}  // namespace farsolve
