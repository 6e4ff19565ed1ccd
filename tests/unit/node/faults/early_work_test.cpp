// What a fault costs a low-rank job that takes far longer than its budget to come to its first panels.

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "job/coordinator/low_rank/plan.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr double kBudgetS = 20;

class EarlyWork : public testing::TestWithParam<int> {
 protected:
  EarlyWork() {
    cluster.settings.sketch_from_n = cluster.settings.skeleton_from_n = 1;
    cluster.settings.fine_copy = 2;
    cluster.settings.twins = 0;
    cluster.settings.max_lost_work_s = kBudgetS;
    system.submission.options.set_method(pb::LOW_RANK);
    system.submission.options.set_panel_width(16);
  }

  pb::Job job() {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all())[0]).job();
  }

  void run_until(const std::function<bool(const pb::EarlyTimes&)>& is_due) {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.2);
    while (!is_due(job().progress().early())) {
      ASSERT_FALSE(control::has_ended(job().state()));
      sleep_for(Seconds(0.1));
    }
  }

  // The coordinator and two others, which is the largest minority.
  pb::Job lose_three_and_finish() {
    std::set<std::string> victims{job().coordinator()};
    for (const char* name : {"b2", "c2", "d2"}) {
      if (victims.size() < 3) victims.insert(name);
    }
    for (const std::string& name : victims) cluster.world.node(name).restart();
    cluster.world.conditions().work_time = Seconds(0.001);
    EXPECT_TRUE(world::eventually([&] { return control::has_ended(job().state()); }));
    EXPECT_EQ(job().state(), pb::SOLVED);
    return job();
  }

  Index passes(const std::string& path) { return probe_counts()[path] - before[path]; }

  Cluster cluster{std::uint64_t(GetParam())};
  System system{"job", 1200, 1, "dam"};
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_P(EarlyWork, StripsAreSavedAndAFaultCostsLessThanTheBudget) {
  cluster.run([&] {
    run_until([](const pb::EarlyTimes& times) { return times.strips() >= 60; });
    ASSERT_GT(job().timing().load_s(), 4 * kBudgetS);
    const pb::Job ended = lose_three_and_finish();
    ASSERT_FALSE(ended.recoveries().empty());
    for (const pb::Recovery& recovery : ended.recoveries()) EXPECT_LT(recovery.lost_work_s(), kBudgetS);
    EXPECT_GE(passes("low_rank.restored_strip"), 15);
  });
}

TEST_P(EarlyWork, OutcomesOfSkeletonTasksAreSavedAndNotMadeAgain) {
  const auto options = system.submission.options;
  system = System("job", 1200, 1, "parter");
  system.submission.options = options;
  cluster.run([&] {
    run_until([&](const pb::EarlyTimes&) { return passes("rounds.saved_outcome") > 0; });
    sleep_for(Seconds(1));
    lose_three_and_finish();
    EXPECT_GT(passes("rounds.restored_outcome"), 0);
    EXPECT_EQ(passes("rounds.twins_disagreed"), 0);
  });
}

TEST_P(EarlyWork, AShortJobSavesNone) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    EXPECT_EQ(passes("low_rank.saved_strip"), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyWork, testing::Values(1));

TEST(Laggards, AreTheFarSlowerOfManyWorkersAndAtMostAQuarter) {
  using job::low_rank::laggards;
  std::vector<double> paces(32, 100);
  paces[3] = 60, paces[5] = 80, paces[7] = 0, paces[9] = 20;
  EXPECT_EQ(laggards(paces), (std::vector<Index>{9, 3}));
  EXPECT_TRUE(laggards(std::span(paces).first(16)).empty());
  std::fill_n(paces.begin(), 12, 10);
  EXPECT_EQ(laggards(paces).size(), 8u);
}

}  // namespace
}  // namespace farsolve::node
