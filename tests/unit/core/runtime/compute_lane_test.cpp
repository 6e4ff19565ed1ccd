#include "core/runtime/compute_lane.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <future>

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

}  // namespace
}  // namespace farsolve
