#include "job/coordinator/record/utilisation_meter.hpp"

#include <gtest/gtest.h>

#include "job/protocol/peers.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Four workers that compute half of the time.
class Utilisations : public testing::Test {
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

  void poll_reply_for(Seconds time, Index first_worker = 0) {
    for (const Instant end = now() + time; now() < end;) {
      sleep_for(kLeastPollInterval);
      for (Index i = first_worker; i < 4; ++i) {
        const double computing_s = kLeastPollInterval.count() / 2;
        poll_replies[i].set_timed_s(poll_replies[i].timed_s() + computing_s);
        poll_replies[i].set_timed_flops(poll_replies[i].timed_flops() + rates[i] * computing_s);
        Member worker;
        worker.name = std::to_string(i);
        meter->on_poll_reply(1, epoch, 4, worker, poll_replies[i]);
      }
    }
  }

  pb::Utilisation of(int worker) { return meter->utilisations().workers(worker); }

  world::World world;
  std::optional<UtilisationMeter> meter;
  Epoch epoch = 1;
  std::array<double, 4> rates{1e9, 1e9, 1e9, 1e9};
  std::array<pb::solving::PollReply, 4> poll_replies;
};

TEST_F(Utilisations, ShowASlowWorkerAcrossEpochsUntilItIsFastAgain) {
  run([&] {
    rates[2] = 0.25e9;
    poll_reply_for(Seconds(5));
    ++epoch, poll_replies = {};
    poll_reply_for(Seconds(1));
    EXPECT_NEAR(of(2).pace(), 0.25, 0.01);
    EXPECT_NEAR(of(0).pace(), 1, 0.01);
    EXPECT_NEAR(of(0).busy(), 0.5, 0.01);
    rates[2] = 1e9;
    poll_reply_for(Seconds(30));
    EXPECT_GT(of(2).pace(), 0.95);
    sleep_for(Seconds(11));
    EXPECT_EQ(meter->utilisations().workers_size(), 0);
  });
}

TEST_F(Utilisations, ShowAWorkersPauseButBlameNobodyForTheCoordinators) {
  run([&] {
    poll_reply_for(Seconds(2));
    sleep_for(Seconds(2));
    poll_reply_for(Seconds(2));
    poll_reply_for(Seconds(2), 1);
    poll_reply_for(Seconds(1));
    EXPECT_NEAR(of(0).paused_s(), 2, 0.3);
    for (const int other : {1, 2, 3}) EXPECT_EQ(of(other).paused_s(), 0);
  });
}

}  // namespace
}  // namespace farsolve::job
