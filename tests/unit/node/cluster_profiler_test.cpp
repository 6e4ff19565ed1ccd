#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(ClusterProfiler, ACoordinatorThatTakesOverABusyClusterKeepsTheBandwidthOfTheIdleOne) {
  Cluster cluster(1);
  cluster.run([&] {
    const double capacity = cluster.world.conditions().node_bytes_per_s;
    const auto coordinator = [&](const std::string& asked) {
      return cluster
          .at(asked, [](Worker& worker) { return Result<control::Quorum>(worker.members().quorum()); })
          ->coordinator;
    };
    const auto believed_by = [&](const std::string& name) {
      return cluster
          .at(name,
              [](Worker& worker) {
                return Result<scheduler::Hardware>(worker.cluster_profiler().hardware());
              })
          ->worker_bytes_per_s;
    };
    sleep_for(Seconds(20));
    const std::string first = coordinator("a1"), witness = first == "a1" ? "b1" : "a1";
    EXPECT_NEAR(believed_by(first), capacity, capacity / 4);

    cluster.world.conditions().node_bytes_per_s = capacity / 20;
    cluster.world.node(first).crash();
    sleep_for(Seconds(60));
    ASSERT_NE(coordinator(witness), first);
    EXPECT_NEAR(believed_by(coordinator(witness)), capacity, capacity / 4);
  });
}

TEST(ClusterProfiler, SeesItsWorkersPausesAndHowFarTheUploadsHaveCome) {
  Cluster cluster(1);
  const System system("job", 640, 1);
  cluster.run([&] {
    const auto background = [&] {
      const auto read = [](Worker& worker) -> Result<scheduler::Background> {
        return worker.cluster_profiler().background(worker.table());
      };
      return cluster.at("a1", read).value();
    };
    for (Index round = 0; round < 3; ++round) {
      cluster.world.node("a1").pause(), sleep_for(Seconds(2));
      cluster.world.node("a1").resume(), sleep_for(Seconds(28));
    }
    EXPECT_NEAR(background().pauses.length.count(), 2, 0.3);
    EXPECT_NEAR(background().pauses.share, 2.0 / 30, 0.02);

    // It is sent a quarter of its share in ten seconds.
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().create("job", {640}); }).value();
    for (Index second = 0; second < 10; ++second, sleep_for(Seconds(1))) {
      const auto note = [](Worker& worker) -> Status {
        return worker.cluster_profiler().meter().note_part("job", 640 * 640 * kNumberBytes / 8 / 40),
               Status();
      };
      cluster.at("a1", note).value();
    }
    ASSERT_EQ(background().uploads.size(), 1);
    EXPECT_NEAR(background().uploads[0].ends.count(), 30, 6);

    sleep_for(Seconds(100));
    EXPECT_TRUE(background().uploads.empty());
    EXPECT_EQ(background().pauses.share, 0);
    cluster.upload("a1", system).value();
    EXPECT_EQ(background().uploads.at(0).ends, Seconds(0));
  });
}

}  // namespace
}  // namespace farsolve::node
