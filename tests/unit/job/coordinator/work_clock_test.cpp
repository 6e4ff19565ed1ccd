#include "job/coordinator/epoch/work_clock.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

struct Lap {
  double took_s;
  std::optional<double> trouble_at_s = {};
};

std::vector<long> counted_s(const std::vector<Lap>& laps) {
  std::vector<long> counted;
  world::World(1).run([&] {
    WorkClock clock;
    clock.resume();
    for (const auto& [took_s, trouble_at_s] : laps) {
      if (trouble_at_s) sleep_for(Seconds(*trouble_at_s)), clock.note_trouble();
      sleep_for(Seconds(took_s - trouble_at_s.value_or(0)));
      counted.push_back(std::lround(clock.end_lap(Seconds(2)).count()));
    }
  });
  return counted;
}

TEST(WorkClock, CountsAllOfAHealthyLapHoweverLong) {
  EXPECT_EQ(counted_s({{1}, {24, 1}, {700}}), (std::vector<long>{1, 2, 700}));
}

TEST(WorkClock, CountsAWaitForFrozenWorkersAsTheLongestHealthyLap) {
  EXPECT_EQ(counted_s({{5}, {3}, {24, 1}, {24, 1}, {4, 1}}), (std::vector<long>{5, 3, 5, 5, 4}));
}

TEST(WorkClock, CountsAllTheTimeBeforeTheTrouble) { EXPECT_EQ(counted_s({{24, 9}}), std::vector<long>{9}); }

}  // namespace
}  // namespace farsolve::job
