#include "job/coordinator/record/utilisation_meter.hpp"

#include <gtest/gtest.h>

#include "job/protocol/peers.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Four workers that compute half of the time.
class Efforts : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    world::Node& node = world.add_node("coordinator", "a");
    world.run([&] {
      node.run([&] {
        meter.emplace(node.rpc());
        body();
        meter.reset();
      });
      world.shut_down();
    });
  }

  void pulse_for(Seconds time, Index first_worker = 0) {
    for (const Instant end = now() + time; now() < end;) {
      sleep_for(kLeastPollInterval);
      for (Index i = first_worker; i < 4; ++i) {
        const double computing_s = kLeastPollInterval.count() / 2;
        pulses[i].set_timed_s(pulses[i].timed_s() + computing_s);
        pulses[i].set_timed_flops(pulses[i].timed_flops() + rates[i] * computing_s);
        Member worker;
        worker.name = std::to_string(i);
        meter->on_pulse(1, epoch, 4, worker, pulses[i]);
      }
    }
  }

  pb::Effort of(int worker) { return meter->efforts().workers(worker); }

  world::World world;
  std::optional<EffortMeter> meter;
  Epoch epoch = 1;
  std::array<double, 4> rates{1e9, 1e9, 1e9, 1e9};
  std::array<pb::solving::Pulse, 4> pulses;
};

TEST_F(Efforts, ShowASlowWorkerAcrossEpochsUntilItIsFastAgain) {
  run([&] {
    rates[2] = 0.25e9;
    pulse_for(Seconds(5));
    ++epoch, pulses = {};
    pulse_for(Seconds(1));
    EXPECT_NEAR(of(2).pace(), 0.25, 0.01);
    EXPECT_NEAR(of(0).pace(), 1, 0.01);
    EXPECT_NEAR(of(0).busy(), 0.5, 0.01);
    rates[2] = 1e9;
    pulse_for(Seconds(30));
    EXPECT_GT(of(2).pace(), 0.95);
    sleep_for(Seconds(11));
    EXPECT_EQ(meter->efforts().workers_size(), 0);
  });
}

TEST_F(Efforts, ShowAWorkersPauseButBlameNobodyForTheCoordinators) {
  run([&] {
    pulse_for(Seconds(2));
    sleep_for(Seconds(2));
    pulse_for(Seconds(2));
    pulse_for(Seconds(2), 1);
    pulse_for(Seconds(1));
    EXPECT_NEAR(of(0).paused_s(), 2, 0.3);
    for (const int other : {1, 2, 3}) EXPECT_EQ(of(other).paused_s(), 0);
  });
}

}  // namespace
}  // namespace farsolve::job
