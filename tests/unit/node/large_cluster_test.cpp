#include <cstdlib>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// Wider than the store's narrow code. FARSOLVE_WORKERS=1000 takes a few minutes.
Index cluster_size() {
  return std::getenv("FARSOLVE_WORKERS") ? std::atoll(std::getenv("FARSOLVE_WORKERS")) : 400;
}

class LargeCluster : public testing::Test {
 protected:
  LargeCluster() {
    cluster.world.conditions().first_packet_delay = Seconds(double(workers) / 250);
    cluster.world.links().set_filter([this](const Address& from, const Address& to, const Packet&) {
      peers[from].insert(to);
      return true;
    });
  }

  // Each part goes to its home worker, as from a client on that machine.
  void upload() {
    const auto create = [&](Worker& worker) {
      return worker.uploads().create("job", system.submission.shape);
    };
    const UploadPlan plan = cluster.at("a1", create).value();
    for_each_index(std::ssize(system.parts), workers, [&](Index p) {
      const std::string& home = plan.endpoints[plan.homes[p % workers]].name;
      cluster.at(home, [&](Worker& worker) { return worker.uploads().put_matrix_part(system.parts[p]); })
          .value();
    }).value();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
  }

  pb::Job job() {
    return cluster.at("a1", [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); })->job;
  }

  const Index workers = cluster_size();
  std::map<Address, std::set<Address>> peers;  // that each has sent to
  Cluster cluster{1, workers / 4};
  System system{"job", 8 * std::llround(std::sqrt(workers)), 1};
};

TEST_F(LargeCluster, WhoseFirstPacketsAreSlowStartsLosesOnlyAKilledWorkerAndFallsQuiet) {
  const Instant began = cluster.world.now();
  auto before = probe_counts();
  system.submission.options.set_panel_width(4);
  cluster.run([&] {
    EXPECT_LT(now() - began, Seconds(60));
    upload();
    cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return job().progress().step() > 4; }, Seconds(300)));
    EXPECT_GE(job().progress().workers(), workers * 9 / 10);
    const std::string victim = job().coordinator() == "b2" ? "c2" : "b2";
    cluster.world.node(victim).lose_power();

    ASSERT_TRUE(world::eventually([&] { return control::has_ended(job().state()); }, Seconds(300)));
    const pb::Job solved = job();
    EXPECT_EQ(solved.state(), pb::SOLVED);
    EXPECT_GE(solved.progress().workers(), workers * 9 / 10);
    ASSERT_EQ(solved.recoveries_size(), 1);
    EXPECT_TRUE(solved.recoveries(0).cause().starts_with(victim + " ")) << solved.recoveries(0).cause();
    EXPECT_EQ(probe_counts()["control.worker_marked_down"], before["control.worker_marked_down"] + 1);

    sleep_for(Seconds(90));
    peers.clear();
    sleep_for(Seconds(30));
    for (const auto& [worker, others] : peers) EXPECT_LE(others.size(), 16) << worker;
  });
}

TEST(ManyWorkers, TheHolderOfTheRoleCoordinatesNoLargeJobAndItsLossCostsNoneAnEpoch) {
  Cluster cluster{1, 9};
  cluster.settings.low_rank_from_n = 100;
  System system("job", 800, 1, "dam");
  system.submission.options.set_method(pb::LOW_RANK);
  const auto job = [&] {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all())[0]).job();
  };
  const auto holder = [&] {
    return cluster.etcd.entries(control::KeyRange::only(control::kCoordinatorKey)).at(0).value;
  };
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.5);
    cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return !job().attempts().empty(); }));
    const std::string first = job().coordinator();
    EXPECT_NE(first, holder());
    cluster.world.node(first).crash();
    ASSERT_TRUE(
        world::eventually([&] { return !job().recoveries().empty() && job().coordinator() != first; }));
    const std::string second = job().coordinator(), deposed = holder();
    EXPECT_NE(second, deposed);
    cluster.world.node(deposed).pause();
    ASSERT_TRUE(world::eventually([&] { return holder() != deposed; }));
    cluster.world.node(deposed).resume();
    ASSERT_EQ(job().state(), pb::RUNNING);
    cluster.world.conditions().work_time = Seconds(0.001);
    ASSERT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }));
    EXPECT_EQ(job().coordinator(), second);
  });
}

}  // namespace
}  // namespace farsolve::node
