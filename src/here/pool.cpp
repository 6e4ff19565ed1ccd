#include "here/pool.hpp"

#include "client/rows/parallel.hpp"

namespace farsolve::here {

Pool::Pool(Index threads) {
  const auto body = [this](std::stop_token) { help(); };
  while (this->threads() < threads && client::try_to_start(helpers_, body)) continue;
}

Pool::~Pool() {
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
  has_work_.notify_all();
}

void Pool::for_each(Index count, const Body& body) {
  if (count <= 0) return;
  if (count == 1) return body(0);
  Loop loop{body, count};
  std::unique_lock lock(mutex_);
  open_.push_back(&loop);
  has_work_.notify_all();
  while (loop.next < count) run_next(loop, lock);
  has_ended_.wait(lock, [&] { return loop.running == 0; });
  if (loop.error) std::rethrow_exception(loop.error);
}

void Pool::help() {
  std::unique_lock lock(mutex_);
  for (;;) {
    has_work_.wait(lock, [this] { return is_closing_ || !open_.empty(); });
    if (is_closing_) return;
    run_next(*open_.back(), lock);
  }
}

void Pool::run_next(Loop& loop, std::unique_lock<std::mutex>& lock) {
  const Index turn = loop.next++;
  if (loop.next == loop.count) open_.remove(&loop);
  ++loop.running;
  lock.unlock();
  std::exception_ptr error;
  try {
    loop.body(turn);
  } catch (...) {
    error = std::current_exception();
  }
  lock.lock();
  if (error && !loop.error) loop.error = error, loop.next = loop.count, open_.remove(&loop);
  if (--loop.running == 0 && loop.next == loop.count) has_ended_.notify_all();
}

}  // namespace farsolve::here
