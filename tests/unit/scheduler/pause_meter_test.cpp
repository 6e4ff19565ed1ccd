#include "scheduler/pause_meter.hpp"

#include <gtest/gtest.h>

#include "core/config.hpp"
#include "tests/world/world.hpp"

namespace farsolve::scheduler {
namespace {

// Of a node that stands still and then runs, so many times.
double share_after(Index rounds, Seconds paused, Seconds running) {
  world::World world{1};
  world::Node& node = world.add_node("worker", "a");
  const Settings settings;
  std::optional<PauseMeter> meter;
  double share = 0;
  world.run([&] {
    node.run([&] { meter.emplace(node.runtime(), settings); });
    for (Index round = 0; round < rounds; ++round) {
      node.pause();
      sleep_for(paused);
      node.resume();
      sleep_for(running);
    }
    node.run([&] {
      share = meter->pauses().share;
      meter.reset();
    });
    world.shut_down();
  });
  return share;
}

TEST(PauseMeter, NoticesPausesThatKeepComing) {
  EXPECT_GT(share_after(3, Seconds(2), Seconds(28)), Settings().least_paused_share);
}

TEST(PauseMeter, IgnoresShortDelays) { EXPECT_EQ(share_after(100, Seconds(0.3), Seconds(0.4)), 0); }

TEST(PauseMeter, IgnoresOneLongAbsence) {
  EXPECT_LT(share_after(1, Seconds(100), Seconds(1)), Settings().least_paused_share);
}

}  // namespace
}  // namespace farsolve::scheduler
