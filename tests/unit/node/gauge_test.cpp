#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(Gauge, ACoordinatorThatTakesOverABusyClusterKeepsTheBandwidthOfTheIdleOne) {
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
          .at(name, [](Worker& worker) { return Result<solve::Hardware>(worker.gauge().hardware()); })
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

}  // namespace
}  // namespace farsolve::node
