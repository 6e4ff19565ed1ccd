#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/error.hpp"
#include "core/runtime/runtime.hpp"
#include "core/runtime/traffic_class.hpp"

// Fibers let a protocol be written as straight-line code on a Runtime's loop. A fiber yields only
// inside the calls below that wait; between them nothing else on its node runs.
namespace farsolve {

// Thrown from every wait of a fiber whose scope was cancelled. Not a std::exception: let it pass.
struct Cancelled {};

// While it lives, the calling fiber's waits run to their end instead of throwing Cancelled. A
// destructor that waits needs one. Waits during unwinding behave so without being asked.
class Shield {
 public:
  Shield();
  Shield(const Shield&) = delete;
  ~Shield();
};

bool in_fiber();
void throw_if_cancelled();

// Owns fibers. Declare it after everything that they use.
class Scope {
 public:
  Scope();                           // on the calling fiber's runtime, and in its TrafficClass
  explicit Scope(Runtime& runtime);  // in the solves' class, whoever spawns there
  ~Scope();  // cancels its fibers and waits for them, even in a fiber that is itself cancelled

  // The fiber starts on a later turn of the loop, or never if cancelled first. A Failure that
  // escapes it is logged. Works outside fibers too, on the loop.
  void spawn(std::function<void()> body);
  void cancel();  // the fibers spawned so far; does not wait
  void join();    // waits until none is left
  Index size() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A condition variable. notify() works outside fibers too, on the loop.
class Signal {
 public:
  Signal();
  ~Signal();

  void notify();
  void wait(const std::function<bool()>& condition);
  // Returns whether the condition came true in time.
  bool wait_for(Seconds timeout, const std::function<bool()>& condition);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Bounds the use of something, first come first served. A request above the capacity runs alone.
//
// With a `reserve` there is so much more, which the classes that yield cannot take. So a solve's request does
// not wait in their line. Upkeep then takes half of the capacity at most.
class Semaphore {
 public:
  using Permit = std::shared_ptr<void>;

  explicit Semaphore(Index capacity, Index reserve = 0);
  ~Semaphore();
  [[nodiscard]] Permit acquire(Index amount = 1);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

Runtime& this_runtime();
inline Instant now() { return this_runtime().now(); }
void sleep_for(Seconds duration);

// Runs `work` on a thread of the lane and waits for it, even when cancelled, so that `work` may
// refer to the caller's locals. Rethrows what it throws.
void offload(Lane lane, const std::function<void()>& work);

// Runs body(0) .. body(count - 1), `width` at a time. The first Failure cancels the rest.
Status for_each_index(Index count, Index width, const std::function<void(Index)>& body);

// Runs both to their end. The first Failure cancels the other, and is thrown.
inline void side_by_side(const std::function<void()>& one, const std::function<void()>& other) {
  for_each_index(2, 2, [&](Index i) { i == 0 ? one() : other(); }).value();
}

// Runs the bodies side by side until one ends, then cancels the rest. Returns that one's outcome.
Status race(std::vector<std::function<void()>> bodies);

// From a thread other than the loop: runs `body` in a fiber and waits. Rethrows what it throws.
void block_on(Runtime& runtime, const std::function<void()>& body);

}  // namespace farsolve
