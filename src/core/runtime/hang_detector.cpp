#include "core/runtime/hang_detector.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/probe.hpp"

namespace farsolve {
namespace {

constexpr double kLeastShareOfCore = 0.005;
constexpr double kTimeoutsOfRunning = 10;

Seconds read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return Seconds(double(time.tv_sec) + 1e-9 * double(time.tv_nsec));
}

}  // namespace

thread_local HangDetector::Work* HangDetector::current_ = nullptr;

HangDetector::Excuse::Excuse() {
  if (current_) current_->has_excuse = true;
}

HangDetector::Excuse::~Excuse() {
  if (current_) current_->had_excuse = true, current_->has_excuse = false;
}

void HangDetector::note_progress() {
  if (current_) current_->had_excuse = true;
}

void HangDetector::run(const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  const auto listed = running_.emplace(running_.end());
  pthread_getcpuclockid(pthread_self(), &listed->cpu_clock);
  lock.unlock();
  current_ = &*listed;
  work();
  current_ = nullptr;
  lock.lock();
  running_.erase(listed);
  ended_.notify_one();
}

void HangDetector::hold_while_work_hangs() {
  std::unique_lock lock(mutex_);
  for (Work& work : running_) {
    const Seconds before = std::exchange(work.cpu, read(work.cpu_clock));
    work.blocked =
        work.cpu - before < kLeastShareOfCore * interval() ? work.blocked + interval() : Seconds(0);
    work.age += interval();
    if (work.has_excuse || work.had_excuse.exchange(false)) work.blocked = work.age = Seconds(0);
  }
  const auto hangs = [this](const Work& work) {
    return work.blocked >= timeout_ || work.age >= kTimeoutsOfRunning * timeout_;
  };
  if (std::ranges::none_of(running_, hangs)) return;
  probe("core.work_hung");
  spdlog::error("A call to the disk or a kernel hangs. This node stands still until it returns.");
  ended_.wait(lock, [&] { return std::ranges::none_of(running_, hangs); });
  spdlog::warn("The call that hung has returned");
}

}  // namespace farsolve
