#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class FrequentFaults : public testing::TestWithParam<int> {
 protected:
  pb::Job job() {
    return cluster.at("a1", [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); })->job;
  }

  // On all workers, and slowly.
  void start_and_reach(const std::string& phase) {
    system.submission.options.set_panel_width(4);
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.2);
    cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return job().progress().phase() == phase; }, Seconds(300)));
  }

  world::Node& victim() { return cluster.world.node(job().coordinator() == "b2" ? "c2" : "b2"); }

  void pause_victim(Seconds length) {
    world::Node& node = victim();
    node.pause();
    sleep_for(length);
    node.resume();
  }

  void wait_until_solved() {
    ASSERT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }, Seconds(600)));
  }

  Cluster cluster{std::uint64_t(GetParam())};
  System system{"job", 96, 1};
};

TEST_P(FrequentFaults, RefinementGoesOnFromWhereACrashStoppedIt) {
  cluster.run([&] {
    const auto recalled = probe_counts()["solve.recalled_reply"];
    Index passes = 0;
    start_and_reach("refining");
    cluster.world.links().set_filter([&](const Address&, const Address& to, const Packet& packet) {
      passes +=
          to == cluster.world.node("d1").address() && packet.header.find("InputPass") != std::string::npos;
      return true;
    });
    ASSERT_TRUE(world::eventually([&] { return passes >= 2; }, Seconds(300)));
    victim().crash();
    wait_until_solved();
    cluster.world.links().set_filter({});
    EXPECT_EQ(job().recoveries_size(), 1);
    EXPECT_GE(probe_counts()["solve.recalled_reply"], recalled + 2);
  });
}

TEST_P(FrequentFaults, AJobThatHasSeenAPauseWaitsOutALongerOne) {
  cluster.run([&] {
    start_and_reach("factoring");
    pause_victim(Seconds(2.5));
    sleep_for(Seconds(1));
    pause_victim(Seconds(5));
    ASSERT_EQ(job().state(), pb::RUNNING);
    wait_until_solved();
    EXPECT_EQ(job().recoveries_size(), 0);
  });
}

TEST_P(FrequentFaults, AJobThatHasSeenNoPauseGivesUpAWorkerAfterTheFailureTimeout) {
  cluster.run([&] {
    start_and_reach("factoring");
    pause_victim(Seconds(5));
    wait_until_solved();
    EXPECT_EQ(job().recoveries_size(), 1);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrequentFaults, testing::Range(1, 4));

}  // namespace
}  // namespace farsolve::node
