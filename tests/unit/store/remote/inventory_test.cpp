#include "store/remote/inventory.hpp"

#include <gmock/gmock.h>

#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

using testing::SizeIs;

// An inventory through a worker of our own, since the store chooses its digest budget itself.
std::map<BlockId, Index> tolerances(Cluster& cluster, Index digest_budget) {
  std::map<BlockId, Index> result;
  world::Node& node = cluster.world.node(cluster.any());
  node.run([&] {
    const Cluster::View view(cluster, node.name());
    Peers peers(node.runtime(), node.rpc(), view, Settings{});
    const Inventory found = take_inventory(peers, "matrix", {.digest_budget = digest_budget});
    for (const auto& [id, health] : found.block_health) result[id] = health.tolerance();
  });
  return result;
}

TEST(Inventory, FindsTheSameFromFingerprintsAsFromDigests) {
  for_seeds(10, [](Cluster& cluster) {
    cluster.fill("matrix", 40, 40'000);
    sleep_for(Seconds(1));
    const Probe second_round("store.inventory_asked_for_digests");
    EXPECT_EQ(tolerances(cluster, 0), tolerances(cluster, 1'000'000));
    EXPECT_EQ(second_round.count(), 0);

    // Rivals for some indices, one of them cut short; gaps; and blocks with only parity left.
    for (const Index index : {3, 4, 17, 1000, -5})
      cluster.put(cluster.any(), cluster.block("matrix", index)).value();
    cluster.world.partition({"site0", "site1"});
    EXPECT_FALSE(cluster.put("w0000", cluster.block("matrix", 9)));
    cluster.world.heal();
    cluster.destroy(cluster.some(7));
    EXPECT_EQ(tolerances(cluster, 0), tolerances(cluster, 1'000'000));
    EXPECT_GT(second_round.count(), 0);
  });
}

TEST(Inventory, StaysSmallWithManyWorkersAndBlocks) {
  Cluster cluster(1, {16, 16, 16, 16});
  cluster.run([&] {
    constexpr Index kBlocks = 1000;
    cluster.fill("matrix", kBlocks, 10);
    sleep_for(Seconds(1));
    Bytes bytes = 0;
    cluster.world.links().set_filter([&](const Address&, const Address&, const Packet& packet) {
      bytes += std::ssize(packet.header) + packet.payload.size();
      return true;
    });
    EXPECT_EQ(cluster.count_protected("matrix"), kBlocks);
    EXPECT_LT(bytes, 200 * kBlocks) << "every fragment's digest would be ten times that";
  });
}

TEST(Inventory, CountsOnlyWorkersThatAnswerNow) {
  for_seeds(5, [](Cluster& cluster) {
    cluster.fill("matrix", 8);
    for (const std::string& name : cluster.some(2)) cluster.world.node(name).lose_power();
    EXPECT_THAT(cluster.inventory("matrix"), SizeIs(8));
    EXPECT_EQ(cluster.count_protected("matrix"), 0);
  });
}

TEST(Inventory, OfNamedWorkersTakesOneRoundTripAndRidesOutAPause) {
  for_seeds(5, [](Cluster& cluster) {
    cluster.fill("matrix", 8);
    Names survivors = cluster.names();
    cluster.world.node(survivors.back()).lose_power();
    survivors.pop_back();
    const auto ask = [&](Store& store) { return store.inventory("matrix", survivors); };
    const Instant start = now();
    const auto prompt = cluster.on("w0000", ask).value();
    EXPECT_LT(now() - start, Seconds(0.15));

    cluster.world.node("w0005").pause();
    cluster.world.runtime().after(Seconds(2.5), [&] { cluster.world.node("w0005").resume(); });
    const auto delayed = cluster.on("w0000", ask).value();
    ASSERT_THAT(delayed, SizeIs(8));
    for (std::size_t i = 0; i < delayed.size(); ++i) EXPECT_EQ(delayed[i].tolerance, prompt[i].tolerance);
  });
}

}  // namespace
}  // namespace farsolve::store
