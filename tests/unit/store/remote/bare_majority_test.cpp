#include "store/coding/plan.hpp"
#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

TEST(BareMajority, HasAPlanForTheLargestBlockInAClusterOfAnySize) {
  for (const Index count : {69, 255, 256, 1000}) {
    const Index minority = (count - 1) / 2;
    std::vector<Member> workers;
    for (Index i = 0; i < count; ++i)
      workers.push_back(
          {.name = fmt::format("w{:04}", i), .site = std::to_string(i % 4), .live = i >= minority});
    const ClusterMap cluster_map(workers);
    EXPECT_TRUE(check_enough_live(cluster_map)) << count;
    EXPECT_TRUE(plan({.size = 16 * kMiB, .usable = [](const Member&) { return true; }}, {}, cluster_map))
        << count;
  }
}

// The least cluster in which the fragments of one part come to over 512 MiB.
TEST(BareMajority, StoresTheLargestBlockSoThatAnotherMinorityMayBeLost) {
  Cluster cluster(1, {18, 17, 17, 17});
  cluster.run([&] {
    cluster.destroy(cluster.some(34));
    const Block block = cluster.block("matrix", 0, 16 * kMiB);
    const Probe in_turn("store.fragments_made_in_turn");
    const auto receipt = cluster.put(cluster.any(), block);
    ASSERT_TRUE(receipt) << receipt.error().message;
    EXPECT_GT(in_turn.count(), 0);
    cluster.destroy(cluster.some(34, cluster.inventory("matrix").at(0).holders));
    EXPECT_TRUE(cluster.can_read({block}));
  });
}

}  // namespace
}  // namespace farsolve::store
