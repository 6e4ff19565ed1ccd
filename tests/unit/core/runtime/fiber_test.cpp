#include "core/runtime/fiber.hpp"

#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "core/runtime/event_loop.hpp"
#include "tests/world/world.hpp"

namespace farsolve {
namespace {

using testing::ElementsAre;
using world::sleep_forever;

constexpr Seconds kMoment{0.001};

std::shared_ptr<void> on_drop(std::function<void()> action) {
  return {nullptr, [action](void*) { action(); }};
}

[[noreturn]] void fail_with(std::string message) { throw Failure({Code::conflict, std::move(message)}); }

struct Real {
  static void run(const std::function<void()>& body) {
    EventLoop loop;
    block_on(loop, body);
  }
};
struct Simulated {
  static void run(const std::function<void()>& body) { world::World().run(body); }
};

template <class Kind>
struct Fibers : testing::Test {};
using Kinds = testing::Types<Real, Simulated>;
TYPED_TEST_SUITE(Fibers, Kinds);

TYPED_TEST(Fibers, ThousandsWaitAtOnceAndNotifyRunsNoneInline) {
  TypeParam::run([] {
    constexpr Index kCount = 5000;
    Index waiting = 0, woken = 0;
    bool go = false;
    Signal arrived, started;
    Scope scope;
    for (Index i = 0; i < kCount; ++i) {
      scope.spawn([&] {
        ++waiting;
        arrived.notify();
        started.wait([&] { return go; });
        ++woken;
      });
    }
    arrived.wait([&] { return waiting == kCount; });
    go = true;
    started.notify();
    EXPECT_EQ(woken, 0);
    scope.join();
    EXPECT_EQ(woken, kCount);
  });
}

TYPED_TEST(Fibers, EveryKindOfWaitEndsOnCancellation) {
  TypeParam::run([] {
    Semaphore semaphore(1);
    const Semaphore::Permit taken = semaphore.acquire();
    const std::vector<std::function<void()>> waits = {
        sleep_forever,
        [] { sleep_for(Seconds::max()); },
        [] { Signal().wait_for(Seconds(1e6), [] { return false; }); },
        [&] { (void)semaphore.acquire(); },
        [] { race({sleep_forever}).value(); },
        [] { for_each_index(5, 2, [](Index) { sleep_forever(); }).value(); },
        [] {
          for (;;) offload(Lane::io, [] {});
        }};
    std::size_t cancelled = 0;
    {
      Scope scope;
      for (const auto& wait : waits) {
        scope.spawn([&] {
          EXPECT_THROW(wait(), Cancelled);
          ++cancelled;
        });
      }
      sleep_for(kMoment);
    }
    EXPECT_EQ(cancelled, waits.size());
  });
}

TYPED_TEST(Fibers, OneCancelledBeforeItStartsOnlyDropsItsCapturesInsideItself) {
  TypeParam::run([] {
    bool dropped = false;
    Scope scope;
    scope.spawn([captured = on_drop([&] { sleep_for(kMoment), dropped = true; })] { ADD_FAILURE(); });
    scope.cancel();
    scope.join();
    EXPECT_TRUE(dropped);
  });
}

TYPED_TEST(Fibers, EachKeepsItsOwnExceptionWhileWaitingInACatchBlock) {
  TypeParam::run([] {
    const Status status = for_each_index(8, 8, [](Index i) {
      const Status rethrown = capture([&] {
        try {
          const auto waits_while_unwinding = on_drop([] {
            sleep_for(kMoment);
            EXPECT_EQ(std::uncaught_exceptions(), 1);
          });
          fail_with(std::to_string(i));
        } catch (...) {
          sleep_for(kMoment);
          throw;
        }
      });
      EXPECT_EQ(rethrown.error().message, std::to_string(i));
    });
    EXPECT_TRUE(status);
  });
}

TYPED_TEST(Fibers, AShieldPostponesCancellation) {
  TypeParam::run([] {
    bool survived = false;
    Scope scope;
    scope.spawn([&] {
      scope.cancel();
      {
        const Shield shield;
        sleep_for(kMoment);
        survived = true;
      }
      sleep_forever();
    });
    scope.join();
    EXPECT_TRUE(survived);
  });
}

TYPED_TEST(Fibers, ASemaphoreServesInOrderAndRunsAnOversizedRequestAlone) {
  TypeParam::run([] {
    const std::vector<Index> amounts = {3, 9, 1, 1};
    std::vector<Index> holders_seen;
    std::vector<Index> order;
    Index holders = 0;
    Semaphore semaphore(4);
    const Status status = for_each_index(4, 4, [&](Index i) {
      const Semaphore::Permit permit = semaphore.acquire(amounts[i]);
      order.push_back(i);
      holders_seen.push_back(holders++);
      sleep_for(kMoment);
      --holders;
    });
    EXPECT_TRUE(status);
    EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
    EXPECT_THAT(holders_seen, ElementsAre(0, 0, 0, testing::_));
  });
}

TYPED_TEST(Fibers, ACancelledRequestLetsThoseBehindItThrough) {
  TypeParam::run([] {
    Semaphore semaphore(2);
    const Semaphore::Permit half = semaphore.acquire();
    Scope greedy, modest;
    greedy.spawn([&] { (void)semaphore.acquire(2); });
    modest.spawn([&] { (void)semaphore.acquire(1); });
    sleep_for(kMoment);
    EXPECT_EQ(modest.size(), 1);
    greedy.cancel();
    modest.join();
  });
}

TYPED_TEST(Fibers, TheFirstFailureCancelsTheRest) {
  TypeParam::run([] {
    Index begun = 0;
    const Status status = for_each_index(100, 3, [&](Index i) {
      ++begun;
      i == 2 ? fail_with("third") : sleep_forever();
    });
    EXPECT_EQ(status.error().message, "third");
    EXPECT_EQ(begun, 3);
  });
}

TYPED_TEST(Fibers, ARaceHasTheOutcomeOfTheFirstToEnd) {
  TypeParam::run([] {
    EXPECT_TRUE(race({sleep_forever, [] {}, [] { fail_with("late"); }}));
    EXPECT_EQ(race({sleep_forever, [] { fail_with("first"); }}).error().message, "first");
  });
}

TYPED_TEST(Fibers, ExceptionsComeBackFromLanesAndOutOfTheLoop) {
  const auto throws_on_a_lane = [] { offload(Lane::compute, [] { throw std::out_of_range("far"); }); };
  EXPECT_THROW(TypeParam::run(throws_on_a_lane), std::out_of_range);
}

TYPED_TEST(Fibers, ATimerCancelledAfterItIsDueDoesNotRing) {
  TypeParam::run([] {
    Runtime& runtime = this_runtime();
    Runtime::Timer first = 0, second = 0;
    int rung = 0;
    first = runtime.after(Seconds(0), [&] { ++rung, runtime.cancel(second); });
    second = runtime.after(Seconds(0), [&] { ++rung, runtime.cancel(first); });
    EXPECT_FALSE(Signal().wait_for(kMoment, [] { return false; }));
    EXPECT_EQ(rung, 1);
  });
}

TEST(Scope, MayEndOutsideAFiberIfNothingHasStarted) {
  world::World world;
  bool dropped = false;
  Scope(world.runtime()).spawn([captured = on_drop([&] { dropped = true; })] { ADD_FAILURE(); });
  EXPECT_TRUE(dropped);
  world.run([] { sleep_for(kMoment); });
}

TEST(EventLoop, ACancelledFiberStillWaitsForItsWork) {
  Real::run([] {
    std::latch begun(1), may_end(1);
    Scope scope;
    scope.spawn([&] { offload(Lane::compute, [&] { begun.count_down(), may_end.wait(); }); });
    offload(Lane::io, [&] { begun.wait(); });
    scope.cancel();
    sleep_for(kMoment);
    EXPECT_EQ(scope.size(), 1);
    may_end.count_down();
  });
}

TEST(EventLoop, ComputesOnAsManyThreadsAsItWasGiven) {
  EventLoop loop(3);
  std::latch together(3);
  const auto meet = [&](Index) { offload(Lane::compute, [&] { together.arrive_and_wait(); }); };
  block_on(loop, [&] { EXPECT_TRUE(for_each_index(3, 3, meet)); });
}

TEST(EventLoop, ManyThreadsMayEnterAtOnce) {
  EventLoop loop;
  Index count = 0;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < 1000; ++i) block_on(loop, [&] { ++count; });
    });
  }
  threads.clear();
  EXPECT_EQ(count, 8000);
}

}  // namespace
}  // namespace farsolve
