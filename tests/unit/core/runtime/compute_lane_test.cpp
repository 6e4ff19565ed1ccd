#include "core/runtime/compute_lane.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "core/runtime/event_loop.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

TEST(ComputeLane, ATaskThatEndsItsTurnLetsTheOthersRunOneAtATime) {
  constexpr Index kTasks = 200;
  std::atomic<Index> running = 0;
  std::vector<Index> order;
  std::promise<void> halfway, ended;
  ComputeLane lane(1);
  lane.post([&] {
    ComputeLane::end_turn_after(Seconds(0));
    ComputeLane::end_turn_after(Seconds(0));
    halfway.get_future().wait();
  });
  for (Index task = 0; task < kTasks; ++task) {
    lane.post([&, task] {
      EXPECT_EQ(++running, 1);
      ComputeLane::end_turn_after(Seconds(3600));
      std::this_thread::yield();
      order.push_back(task);
      --running;
      if (task == kTasks / 2) halfway.set_value();
      if (task == kTasks - 1) ended.set_value();
    });
  }
  ended.get_future().wait();
  EXPECT_EQ(std::ssize(order), kTasks);
  EXPECT_TRUE(std::is_sorted(order.begin(), order.end()));
}

// Each task of the first job is posted only once the last has ended. The other job's all wait from the start.
TEST(ComputeLane, AChainOfTasksPassesALaterJobsWaitingOnes) {
  constexpr Index kTasks = 20;
  Index chained = 0;
  std::atomic<Index> others_done = 0;
  EventLoop loop(1);
  block_on(loop, [&] {
    std::promise<void> all_wait;
    Scope scope;
    scope.spawn([&] {
      adopt_due(2);
      Scope tasks;
      // It costs the later job as much as it can owe.
      tasks.spawn([&] {
        offload(Lane::compute,
                [&] { all_wait.get_future().wait(), std::this_thread::sleep_for(Seconds(1)); });
      });
      for (Index task = 0; task < kTasks; ++task)
        tasks.spawn([&] { offload(Lane::compute, [&] { ++others_done; }); });
      tasks.spawn([&] {
        adopt_due(1);
        this_runtime().post([&] { all_wait.set_value(); });
        for (Index task = 0; task < kTasks; ++task)
          offload(Lane::compute, [&] { chained += others_done == 0; });
      });
      tasks.join();
    });
    scope.join();
  });
  EXPECT_EQ(chained, kTasks);
  EXPECT_EQ(others_done, kTasks);
}

}  // namespace
}  // namespace farsolve
