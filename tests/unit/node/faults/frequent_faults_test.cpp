#include "core/probe.hpp"
#include "job/protocol/timeline.hpp"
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

  Index residuals_measured() {
    const auto collect = [](Worker& worker) -> Result<std::vector<job::wire::Timeline>> {
      return job::collect_timelines(worker.services(), "job");
    };
    const auto timelines = cluster.at("a1", collect).value();
    return std::ranges::count(timelines.at(0).spans(), "residual", &job::wire::Span::name);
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
    start_and_reach("refining");
    ASSERT_TRUE(world::eventually([&] { return residuals_measured() > 0; }, Seconds(300)));
    ASSERT_EQ(job().state(), pb::RUNNING);
    victim().crash();
    wait_until_solved();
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
