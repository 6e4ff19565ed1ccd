// Of many workers that each pause for 2 s in 30, more are paused at any moment than a code has slack.

#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kPause{2}, kPeriod{30};
constexpr Index kBlocks = 30;
constexpr Bytes kBlockSize = kMiB;

// Puts a block every second, so that the puts meet every phase.
void put_while_all_pause(Cluster& cluster, Scope& scope) {
  for (world::Node& node : cluster.world.nodes()) {
    scope.spawn([&node, phase = kPeriod * (double(cluster.world.timeline().below(1000)) / 1000)] {
      for (sleep_for(phase);; sleep_for(kPeriod - kPause)) {
        node.pause();
        sleep_for(kPause);
        node.resume();
      }
    });
  }
  for_each_index(kBlocks, kBlocks, [&](Index i) {
    sleep_for(kPause + Seconds(i));
    cluster.put("w0020", cluster.block("matrix", i, kBlockSize)).value();
  }).value();
}

TEST(Stragglers, CostNoSecondCodeAndMakeNoBlockSeemUnprotected) {
  for_seeds(1, {32, 32, 32, 32}, Cluster::Upkeep::on, [](Cluster& cluster) {
    const Probe repaired("store.block_repaired");
    Scope pauses;
    put_while_all_pause(cluster, pauses);
    EXPECT_LT(cluster.bytes_on_disks(), 5 * kBlocks * kBlockSize);
    for (int look = 0; look < 10; ++look) {
      EXPECT_EQ(cluster.count_protected("matrix"), kBlocks);
      sleep_for(Seconds(5));
    }
    EXPECT_EQ(repaired.count(), 0);
    for (world::Node& node : cluster.world.nodes()) node.resume();
  });
}

}  // namespace
}  // namespace farsolve::store
