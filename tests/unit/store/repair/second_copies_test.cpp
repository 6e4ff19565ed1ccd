#include "tests/world/second_copies.hpp"

#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

// With no upkeep, so that no scanner reminds anybody.
void in_a_cluster(const std::function<void(Cluster&)>& scenario) {
  for_seeds(3, {2, 2, 2, 2}, Cluster::Upkeep::off, scenario);
}

void put_one_copy(Cluster& cluster, const Block& block) {
  cluster
      .on("w0000",
          [&](Store& store) {
            return store.put(block.id, block.bytes, "site0", "w0000", Redundancy::one_copy);
          })
      .value();
}

std::size_t copies(Cluster& cluster, const std::string& bucket) {
  return cluster.inventory(bucket).at(0).holders.size();
}

void fill_other_sites(Cluster& cluster, bool are_full) {
  for (world::Node& node : cluster.world.nodes()) {
    if (cluster.member(node.name()).site != "site0")
      node.drive().set_taken_by_others(are_full ? node.drive().space().free : 0);
  }
}

TEST(SecondCopies, ThatNobodyTakesAreOwedUntilSomebodyDoes) {
  in_a_cluster([](Cluster& cluster) {
    fill_other_sites(cluster, true);
    put_one_copy(cluster, cluster.block("matrix", 0));
    sleep_for(Seconds(300));
    EXPECT_EQ(copies(cluster, "matrix"), 1u);
    EXPECT_TRUE(cluster.store("w0000")->owes_copies());
    fill_other_sites(cluster, false);
    sleep_for(Seconds(70));
    EXPECT_EQ(copies(cluster, "matrix"), 2u);
    EXPECT_FALSE(cluster.store("w0000")->owes_copies());
  });
}

TEST(SecondCopies, OfABlockThatWasErasedAreOwedNoLonger) {
  in_a_cluster([](Cluster& cluster) {
    fill_other_sites(cluster, true);
    const Block block = cluster.block("matrix", 0);
    put_one_copy(cluster, block);
    sleep_for(Seconds(10));
    cluster.on("w0000", [&](Store& store) { return store.erase(block.id), true; });
    sleep_for(Seconds(70));
    EXPECT_FALSE(cluster.store("w0000")->owes_copies());
    EXPECT_EQ(cluster.bytes_on_disks(), 0);
  });
}

TEST(SecondCopies, GoBeforeAnotherMatrixsParity) {
  in_a_cluster([](Cluster& cluster) {
    const Block earlier = cluster.block("earlier", 0);
    put_one_copy(cluster, earlier);
    sleep_for(Seconds(10));
    cluster.world.links().set_filter(world::PutsOffSecondCopies());
    put_one_copy(cluster, cluster.block("later", 0));
    sleep_for(Seconds(10));
    ASSERT_EQ(copies(cluster, "later"), 1u);
    cluster.on("w0003", [&](Store& store) { return store.protect("earlier", {earlier.id.digest}); }).value();
    EXPECT_EQ(copies(cluster, "later"), 2u);
  });
}

TEST(SecondCopies, OnceMadeLeaveAMatrixsParityToYieldToSolves) {
  in_a_cluster([](Cluster& cluster) {
    std::map<std::string, std::set<int>> classes;  // by bucket, as the envelopes have them
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (const auto order = world::request_in<pb::StoreSendParity>(packet))
        classes[order->blocks(0).id().bucket()].insert(packet.header[0] >> 4);
      return true;
    });
    for (const auto& [bucket, size] :
         {std::pair{"matrix.large", 9 * kMiB}, {"matrix.small", kMiB}, {"result.large", 9 * kMiB}}) {
      std::vector<Digest> digests;
      for (Index index = 0; index < 2; ++index) {
        const Block block = cluster.block(bucket, index, size);
        put_one_copy(cluster, block), digests.push_back(block.id.digest);
      }
      cluster.on("w0003", [&, name = bucket](Store& store) { return store.protect(name, digests); }).value();
    }
    cluster.world.links().set_filter({});
    constexpr int kSolve = 0, kUpload = 2;
    EXPECT_EQ(classes,
              (decltype(classes){
                  {"matrix.large", {kUpload}}, {"matrix.small", {kSolve}}, {"result.large", {kSolve}}}));
  });
}

}  // namespace
}  // namespace farsolve::store
