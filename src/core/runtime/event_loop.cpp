#include "core/runtime/event_loop.hpp"

#include <algorithm>
#include <atomic>
#include <utility>
// Asio 1.74 uses <utility> without including it.
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <thread>
#include <unordered_map>

#include "core/runtime/compute_lane.hpp"
#include "core/runtime/hang_detector.hpp"
#include "core/runtime/lane_gate.hpp"

namespace farsolve {
namespace {

namespace asio = boost::asio;

// Beside one for each core, so that a few slow fsyncs leave room for reads and hashing.
constexpr Index kSpareIoThreads = 7;
// Of those, the classes that yield leave so many to the others.
constexpr Index kIoThreadsKept = 2;
constexpr Seconds kAskGateAgainAfter{0.01};
constexpr Seconds kLongestDelay{1e9};  // longer ones would overflow the clock

std::mt19937_64 seeded_by_the_system() {
  std::random_device source;
  std::seed_seq seed{source(), source(), source(), source()};
  return std::mt19937_64(seed);
}

// A task's end wakes its fiber, which may wake another.
constexpr Index kTurnsToFollowUp = 3;

void post_after(Index turns, asio::io_context& context, std::function<void()> callback) {
  asio::post(context, [turns, &context, callback = std::move(callback)]() mutable {
    turns > 1 ? post_after(turns - 1, context, std::move(callback)) : callback();
  });
}

}  // namespace

struct EventLoop::Task {
  Lane lane;
  TrafficClass traffic_class;
  Due due;
  Callback work, done;
};

struct EventLoop::State {
  struct Alarm {
    asio::steady_timer timer;
    Callback callback;
  };

  State(Index compute_threads, Seconds hang_timeout)
      : cores(std::max<Index>(compute_threads, 1)), hang_watch(hang_timeout) {}

  const Index cores;
  std::atomic<Index> computing = 0;  // the solves' tasks in that lane, begun or not
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::unordered_map<Timer, Alarm> alarms;
  Timer next_timer = 1;
  std::mt19937_64 chance = seeded_by_the_system();
  HangDetector hang_watch;
  LaneGate gate{cores, cores + kSpareIoThreads - kIoThreadsKept};
  std::map<TrafficClass, std::deque<Task>> held;  // by the gate
  bool will_ask_gate = false;
  ComputeLane compute{cores,
                      [this](Callback go_on) { post_after(kTurnsToFollowUp, context, std::move(go_on)); }};
  ComputeLane step{cores};
  std::optional<ComputeLane>
      yielding;  // in place of both, so that a solve never waits for such a task to end
  asio::thread_pool io{std::size_t(cores + kSpareIoThreads)};
  std::thread thread{[this] { context.run(); }};
};

EventLoop::EventLoop(Index compute_threads, Seconds hang_timeout)
    : state_(std::make_unique<State>(compute_threads, hang_timeout)) {
  pthread_setname_np(state_->thread.native_handle(), "loop");
  post([this] { watch_for_hangs(); });
}

void EventLoop::watch_for_hangs() {
  state_->hang_watch.hold_while_work_hangs();
  after(state_->hang_watch.interval(), [this] { watch_for_hangs(); });
}

EventLoop::~EventLoop() {
  state_->context.stop();
  state_->thread.join();
}

Instant EventLoop::now() const { return std::chrono::steady_clock::now(); }

double EventLoop::unix_time_s() const {
  return Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::uint64_t EventLoop::random() { return state_->chance(); }

void EventLoop::post(Callback callback) { asio::post(state_->context, std::move(callback)); }

Runtime::Timer EventLoop::after(Seconds delay, Callback callback) {
  const auto ticks =
      std::chrono::ceil<asio::steady_timer::duration>(std::clamp(delay, Seconds(0), kLongestDelay));
  const Timer timer = state_->next_timer++;
  State::Alarm alarm{asio::steady_timer(state_->context, ticks), std::move(callback)};
  // Looked up on ringing, since Asio cannot take back a timer that has already expired.
  state_->alarms.emplace(timer, std::move(alarm))
      .first->second.timer.async_wait([state = state_.get(), timer](auto) {
        if (const auto due = state->alarms.extract(timer)) due.mapped().callback();
      });
  return timer;
}

// Extracted first, since the callback's captures may cancel other timers as they go.
void EventLoop::cancel(Timer timer) { const auto removed = state_->alarms.extract(timer); }

void EventLoop::offload(Lane lane, Callback work, Callback done) {
  Task task{lane, traffic_class(), due(), std::move(work), std::move(done)};
  if (!yields(task.traffic_class)) return start(std::move(task));
  state_->held[task.traffic_class].push_back(std::move(task));
  start_held_tasks();
}

void EventLoop::start(Task task) {
  State* const state = state_.get();
  const Lane lane = task.lane;
  const Due its_due = task.due;
  const bool task_yields = yields(task.traffic_class), is_kernel = lane == Lane::compute && !task_yields;
  state->computing += is_kernel;
  state->gate.note_start(task.traffic_class, now());
  auto run = [this, state, is_kernel, task = std::move(task)]() mutable {
    state->hang_watch.run(task.work);
    state->computing -= is_kernel;
    // `work` goes back too, so that its captures are destroyed on the loop.
    asio::post(state->context, [this, task = std::move(task)]() mutable {
      task.work = nullptr;
      state_->gate.note_end(task.traffic_class, now());
      start_held_tasks();
      task.done();
    });
  };
  if (lane == Lane::io) return asio::post(state->io, std::move(run));
  if (!task_yields)
    return (lane == Lane::compute ? state->compute : state->step).post(std::move(run), its_due);
  if (!state->yielding) state->yielding.emplace(state->cores);
  state->yielding->post(std::move(run));
}

void EventLoop::start_held_tasks() {
  bool some_wait = false;
  for (auto& [its_class, line] : state_->held) {
    for (; !line.empty() && state_->gate.may_start(its_class, now()); line.pop_front())
      start(std::move(line.front()));
    some_wait |= !line.empty();
  }
  if (!some_wait || std::exchange(state_->will_ask_gate, true)) return;
  after(kAskGateAgainAfter, [this] {
    state_->will_ask_gate = false;
    start_held_tasks();
  });
}

asio::io_context& EventLoop::context() { return state_->context; }

bool EventLoop::is_computing() const { return state_->computing >= state_->cores; }

}  // namespace farsolve
