// A job that is shorter than its budget cannot lose more than that, however long faults make it wait.
#include <random>

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr double kBudgetS = 15;

class Waiting : public testing::TestWithParam<int> {
 protected:
  Waiting() { cluster.settings.max_lost_work_s = kBudgetS; }

  pb::Job job() {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all())[0]).job();
  }

  void submit() {
    System system("job", 320, 1, "dam");
    system.submission.options.set_method(GetParam() % 2 ? pb::DENSE : pb::LOW_RANK);
    system.submission.options.set_panel_width(16);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.004);
  }

  void expect_the_budget_to_be_kept() {
    ASSERT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }, Seconds(2000)));
    for (const pb::Job ended = job(); const pb::Recovery& one : ended.recoveries())
      EXPECT_LE(one.lost_work_s(), kBudgetS) << one.ShortDebugString();
  }

  Seconds up_to(double most_s) { return Seconds(most_s * double(random() % 1000) / 1000); }

  std::set<std::string> some_workers() {
    std::set<std::string> names;
    for (auto draws = random() % 2 ? 3 : 20; draws > 0; --draws) {
      const auto number = random() % 8;
      names.insert({char('a' + number / 2), char('1' + number % 2)});
    }
    return names;
  }

  void strike() {
    const std::set<std::string> names = some_workers();
    const auto kind = random() % 4;
    if (kind == 0) {
      for (const std::string& name : names) cluster.world.node(name).restart();
    } else if (kind == 1) {
      cluster.world.partition({names.begin()->substr(0, 1)});
      sleep_for(up_to(30));
      cluster.world.heal();
    } else {
      for (const std::string& name : names) cluster.world.node(name).pause();
      sleep_for(up_to(kind == 2 ? 3 : 30));
      for (const std::string& name : names) cluster.world.node(name).resume();
    }
  }

  Cluster cluster{std::uint64_t(GetParam())};
  std::mt19937_64 random{std::uint64_t(GetParam())};
};

TEST_P(Waiting, IsNotCountedAsLostWorkWhenFaultsFollowEachOther) {
  cluster.run([&] {
    submit();
    for_each_index(2, 2, [&](Index) {
      for (int faults = 0; faults < 20 && !control::has_ended(job().state()); ++faults)
        sleep_for(up_to(faults % 2 ? 10 : 3)), strike();
    }).value();
    expect_the_budget_to_be_kept();
  });
}

// As when the machine of a local cluster is suspended, or starved.
TEST_P(Waiting, IsNotCountedAsLostWorkWhenAllWorkersHaveStoodStill) {
  cluster.run([&] {
    submit();
    const auto each_node = [&](void (world::Node::*act)()) {
      for (world::Node& node : cluster.world.nodes()) (node.*act)();
    };
    while (job().attempts().empty()) sleep_for(Seconds(0.01));
    sleep_for(up_to(2));
    each_node(&world::Node::pause);
    sleep_for(Seconds(40));
    each_node(&world::Node::resume);
    sleep_for(up_to(1.5));
    each_node(&world::Node::restart);
    expect_the_budget_to_be_kept();
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Waiting, testing::Range(1, 21));

}  // namespace
}  // namespace farsolve::node
