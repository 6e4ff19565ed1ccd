#include "core/runtime/fiber.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <future>

#include "core/runtime/coroutine.hpp"
#include "core/runtime/due.hpp"

namespace farsolve {
namespace {

// An element leaves its list when either is destroyed, which is what makes unwinding a wait safe.
using Linked = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class T>
using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// Owns itself from its first turn to its last. Any wait may be woken early, so all of them loop.
class Fiber : public Linked {
 public:
  // `on_end` runs on the loop, once the body and its captures are gone.
  static std::shared_ptr<Fiber> launch(Runtime& runtime, std::function<void()> body,
                                       std::function<void()> on_end) {
    const std::shared_ptr<Fiber> fiber(new Fiber(runtime, std::move(body), std::move(on_end)));
    runtime.post([fiber] {
      fiber->self_ = fiber;
      fiber->take_turn();
    });
    return fiber;
  }

  static Fiber& current() {
    require(running != nullptr, "only a fiber may wait");
    return *running;
  }

  void suspend() {
    asleep_ = true;
    coroutine_.yield();
  }

  void wake() {
    if (std::exchange(asleep_, false)) runtime.post([this] { take_turn(); });
  }

  void cancel() {
    cancelled_ = true;
    wake();
  }

  void throw_if_cancelled() const {
    if (cancelled_ && shields == 0 && std::uncaught_exceptions() == 0) throw Cancelled{};
  }

  // For a scope that ends outside any fiber, and so cannot wait.
  void abandon() {
    require(!coroutine_.started(), "a scope with running fibers is destroyed inside a fiber");
    unlink();
    cancelled_ = true;
    on_end_ = nullptr;
    body_ = nullptr;
  }

  static inline thread_local Fiber* running = nullptr;
  Runtime& runtime;
  int shields = 0;
  TrafficClass traffic_class = TrafficClass::solve;
  Due due = kNotDue;

 private:
  Fiber(Runtime& runtime, std::function<void()> body, std::function<void()> on_end)
      : runtime(runtime), body_(std::move(body)), on_end_(std::move(on_end)) {}

  void take_turn() {
    require(running == nullptr, "a loop does not run inside a fiber");
    running = this;
    coroutine_.resume();
    running = nullptr;
    if (!ended_) return;
    const std::shared_ptr<Fiber> last_owner = std::move(self_);
    unlink();
    if (on_end_) on_end_();
  }

  // Any other exception is a bug, and ends the process where it was thrown.
  void run() noexcept {
    try {
      if (!cancelled_) body_();
    } catch (const Cancelled&) {
    } catch (const Failure& failure) {
      spdlog::warn("a fiber ended in failure: {}", failure.error.message);
    }
    ++shields;
    body_ = nullptr;
    ended_ = true;
  }

  std::function<void()> body_;
  std::function<void()> on_end_;
  Coroutine coroutine_{[this] { run(); }};
  std::shared_ptr<Fiber> self_;
  bool asleep_ = false;
  bool cancelled_ = false;
  bool ended_ = false;
};

struct Waiter : Linked {
  Fiber& fiber = Fiber::current();
};

// Wakes the calling fiber after a while, unless it is destroyed first.
class Alarm {
 public:
  explicit Alarm(Seconds delay)
      : timer_(fiber_.runtime.after(delay, [this] {
          rang_ = true;
          fiber_.wake();
        })) {}
  Alarm(const Alarm&) = delete;
  ~Alarm() {
    if (!rang_) fiber_.runtime.cancel(timer_);
  }

  bool rang() const { return rang_; }

 private:
  Fiber& fiber_ = Fiber::current();
  bool rang_ = false;
  Runtime::Timer timer_;
};

}  // namespace

Shield::Shield() { ++Fiber::current().shields; }
Shield::~Shield() { --Fiber::current().shields; }

TrafficClass traffic_class() { return Fiber::running ? Fiber::running->traffic_class : TrafficClass::solve; }

InClass::InClass(TrafficClass traffic_class)
    : before_(std::exchange(Fiber::current().traffic_class, traffic_class)) {}
InClass::~InClass() { Fiber::current().traffic_class = before_; }

Due due() { return Fiber::running ? Fiber::running->due : kNotDue; }
void adopt_due(Due due) { Fiber::current().due = due > kNotDue ? due : kNotDue; }  // it may be a peer's NaN

bool in_fiber() { return Fiber::running != nullptr; }
void throw_if_cancelled() { Fiber::current().throw_if_cancelled(); }
Runtime& this_runtime() { return Fiber::current().runtime; }

struct Scope::State {
  Runtime& runtime;
  List<Fiber> fibers = {};
  Index size = 0;
  Signal emptied = {};
  bool closing = false;
  TrafficClass traffic_class = TrafficClass::solve;
  const Due due = farsolve::due();
};

Scope::Scope() : Scope(this_runtime()) { state_->traffic_class = traffic_class(); }
Scope::Scope(Runtime& runtime) : state_(new State{runtime}) {}

Scope::~Scope() {
  state_->closing = true;
  if (!in_fiber()) {
    while (!state_->fibers.empty()) state_->fibers.front().abandon();
    return;
  }
  cancel();
  const Shield shield;
  join();
}

void Scope::spawn(std::function<void()> body) {
  Fiber& fiber = *Fiber::launch(state_->runtime, std::move(body), [state = state_.get()] {
    if (--state->size == 0) state->emptied.notify();
  });
  fiber.traffic_class = state_->traffic_class, fiber.due = state_->due;
  state_->fibers.push_back(fiber);
  ++state_->size;
  if (state_->closing) fiber.cancel();
}

void Scope::cancel() {
  for (Fiber& fiber : state_->fibers) fiber.cancel();
}

void Scope::join() {
  for (const Fiber& fiber : state_->fibers)
    require(&fiber != Fiber::running, "a fiber does not wait for itself");
  state_->emptied.wait([this] { return state_->size == 0; });
}

Index Scope::size() const { return state_->size; }

struct Signal::State {
  List<Waiter> waiters;
};

Signal::Signal() : state_(std::make_unique<State>()) {}
Signal::~Signal() = default;

void Signal::notify() {
  state_->waiters.clear_and_dispose([](Waiter* waiter) { waiter->fiber.wake(); });
}

void Signal::wait(const std::function<bool()>& condition) {
  for (throw_if_cancelled(); !condition(); throw_if_cancelled()) {
    Waiter waiter;
    state_->waiters.push_back(waiter);
    waiter.fiber.suspend();
  }
}

bool Signal::wait_for(Seconds timeout, const std::function<bool()>& condition) {
  throw_if_cancelled();
  if (condition()) return true;
  const Alarm alarm(timeout);
  bool met = false;
  wait([&] { return (met = condition()) || alarm.rang(); });
  return met;
}

struct Semaphore::State {
  Index capacity;
  Index used = 0;
  List<Waiter> queue = {};
  // If there is a reserve. Upkeep passes both, and uploads the second, before they join the queue.
  std::shared_ptr<State> for_upkeep = {}, for_yielding = {};

  static Permit acquire(std::shared_ptr<State> state, Index amount);

  void wake_first() {
    if (!queue.empty()) queue.front().fiber.wake();
  }
};

Semaphore::Semaphore(Index capacity, Index reserve) : state_(new State{capacity + reserve}) {
  require(capacity > 0 && reserve >= 0, "a semaphore has room for something");
  if (reserve == 0) return;
  state_->for_upkeep.reset(new State{ceil_div(capacity, 2)});
  state_->for_yielding.reset(new State{capacity});
}
Semaphore::~Semaphore() = default;

Semaphore::Permit Semaphore::acquire(Index amount) {
  const std::shared_ptr<State> state = state_;
  if (!state->for_yielding || !yields(traffic_class())) return State::acquire(state, amount);
  amount = std::min(amount, state->for_yielding->capacity);
  const auto permits = std::make_shared<std::array<Permit, 3>>();
  if (traffic_class() == TrafficClass::upkeep) (*permits)[0] = State::acquire(state->for_upkeep, amount);
  (*permits)[1] = State::acquire(state->for_yielding, amount);
  (*permits)[2] = State::acquire(state, amount);
  return permits;
}

Semaphore::Permit Semaphore::State::acquire(std::shared_ptr<State> state, Index amount) {
  throw_if_cancelled();
  amount = std::clamp<Index>(amount, 0, state->capacity);

  // Served or cancelled, whoever leaves the queue lets the next one try.
  struct Place : Waiter {
    explicit Place(State& state) : state(state) { state.queue.push_back(*this); }
    ~Place() {
      unlink();
      state.wake_first();
    }
    State& state;
  } place(*state);

  while (&state->queue.front() != &place || state->used + amount > state->capacity) {
    place.fiber.suspend();
    throw_if_cancelled();
  }
  state->used += amount;
  return {state.get(), [state, amount](void*) {
            state->used -= amount;
            state->wake_first();
          }};
}

void sleep_for(Seconds duration) {
  throw_if_cancelled();
  for (const Alarm alarm(duration); !alarm.rang(); throw_if_cancelled()) Fiber::current().suspend();
}

void offload(Lane lane, const std::function<void()>& work) {
  Fiber& fiber = Fiber::current();
  fiber.throw_if_cancelled();
  std::exception_ptr thrown;
  bool done = false;
  const auto guarded_work = [&] {
    try {
      work();
    } catch (...) {
      thrown = std::current_exception();
    }
  };
  fiber.runtime.offload(lane, guarded_work, [&] {
    done = true;
    fiber.wake();
  });
  while (!done) fiber.suspend();
  fiber.throw_if_cancelled();
  if (thrown) std::rethrow_exception(thrown);
}

void block_on(Runtime& runtime, const std::function<void()>& body) {
  require(!in_fiber(), "block_on() is for threads other than the loop");
  auto outcome = std::make_shared<std::promise<void>>();
  std::future<void> ended = outcome->get_future();
  auto reporting_body = [&body, outcome = std::move(outcome)] {
    try {
      body();
      outcome->set_value();
    } catch (...) {
      outcome->set_exception(std::current_exception());
    }
  };
  Fiber::launch(runtime, std::move(reporting_body), nullptr);
  ended.get();
}

}  // namespace farsolve
