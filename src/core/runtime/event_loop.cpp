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
#include <random>
#include <thread>
#include <unordered_map>

#include "core/runtime/compute_lane.hpp"
#include "core/runtime/hang_detector.hpp"

namespace farsolve {
namespace {

namespace asio = boost::asio;

// Beside one for each core, so that a few slow fsyncs leave room for reads and hashing.
constexpr Index kSpareIoThreads = 7;
constexpr Seconds kLongestDelay{1e9};  // longer ones would overflow the clock

std::mt19937_64 seeded_by_the_system() {
  std::random_device source;
  std::seed_seq seed{source(), source(), source(), source()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::State {
  struct Alarm {
    asio::steady_timer timer;
    Callback callback;
  };

  State(Index compute_threads, Seconds hang_timeout)
      : cores(std::max<Index>(compute_threads, 1)), hang_watch(hang_timeout) {}

  const Index cores;
  std::atomic<Index> computing = 0;  // tasks of that lane, begun or not
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::unordered_map<Timer, Alarm> alarms;
  Timer next_timer = 1;
  std::mt19937_64 chance = seeded_by_the_system();
  HangDetector hang_watch;
  ComputeLane compute{cores}, step{cores};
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
  state_->computing += lane == Lane::compute;
  auto task = [state = state_.get(), lane, work = std::move(work), done = std::move(done)]() mutable {
    state->hang_watch.run(work);
    state->computing -= lane == Lane::compute;
    // `work` goes back too, so that its captures are destroyed on the loop.
    asio::post(state->context, [work = std::move(work), done = std::move(done)]() mutable {
      work = nullptr;
      done();
    });
  };
  if (lane == Lane::io) return asio::post(state_->io, std::move(task));
  (lane == Lane::compute ? state_->compute : state_->step).post(std::move(task));
}

asio::io_context& EventLoop::context() { return state_->context; }

bool EventLoop::is_computing() const { return state_->computing >= state_->cores; }

}  // namespace farsolve
