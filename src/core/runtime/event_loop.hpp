#pragma once

#include <memory>

#include "core/runtime/runtime.hpp"

namespace boost::asio {
class io_context;
}

namespace farsolve {

// The real Runtime: a thread for the loop, and a pool for each lane. Other threads enter by post()
// or block_on().
class EventLoop final : public Runtime {
 public:
  // See HangDetector for `hang_timeout`.
  explicit EventLoop(Index compute_threads = 1, Seconds hang_timeout = Seconds(3600));
  // Not from the loop. Waits for work that has begun and drops the rest, so end all fibers first.
  ~EventLoop() override;

  Instant now() const override;
  double unix_time_s() const override;
  std::uint64_t random() override;
  void post(Callback callback) override;
  Timer after(Seconds delay, Callback callback) override;
  void cancel(Timer timer) override;
  void offload(Lane lane, Callback work, Callback done) override;

  boost::asio::io_context& context();  // for sockets
  // Whether solves keep all threads of the compute lane at work. Any thread may ask.
  bool is_computing() const;

 private:
  struct Task;

  void watch_for_hangs();
  void start(Task task);
  void start_held_tasks();

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve
