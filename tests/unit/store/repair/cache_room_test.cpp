#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

constexpr Index kBlocks = 64;
constexpr Bytes kSize = kBlocks * kMiB;

// A cache of which all blocks but two have their parity. With all of it, the disks are 40 MiB over half free.
void with_most_parity(const std::function<void(Cluster&)>& scenario) {
  for_seeds(1, {2, 2, 2, 2}, Cluster::Upkeep::on, [&](Cluster& cluster) {
    cluster.retention = [](const std::string&) { return Retention::keep_copies; };
    const std::string bucket = bucket_name("matrix", "job");
    cluster.fill(bucket, kBlocks - 2, kMiB);
    for (const Index index : {kBlocks - 2, kBlocks - 1}) {
      const Block block = cluster.block(bucket, index, kMiB);
      cluster
          .on("w0000",
              [&](Store& store) { return store.put(block.id, block.bytes, {}, {}, Redundancy::two_copies); })
          .value();
    }
    for (world::Node& node : cluster.world.nodes()) {
      constexpr Bytes kReserve = kGiB / 64;
      node.drive().set_capacity(kGiB), cluster.member(node.name()).disk_total = kGiB;
      node.drive().set_taken_by_others(kGiB / 2 - kReserve - 41 * kMiB - node.drive().used());
    }
    scenario(cluster);
  });
}

TEST(RoomForParity, CountsWhatACacheHasAlreadyOnce) {
  with_most_parity([](Cluster& cluster) {
    const auto has_room = [&](const std::string& bucket) {
      return cluster.on("w0000",
                        [&](Store& store) { return store.has_room_for_parity_of_cache(kSize, bucket); });
    };
    EXPECT_TRUE(has_room(bucket_name("matrix", "job")));
    EXPECT_FALSE(has_room(bucket_name("matrix", "another")));
  });
}

TEST(RoomForParity, LetsRepairAddTheRest) {
  with_most_parity([](Cluster& cluster) {
    cluster.retention = [](const std::string&) { return Retention::cache; };
    sleep_for(Seconds(700));
    EXPECT_EQ(cluster.count_protected(bucket_name("matrix", "job")), kBlocks);
  });
}

}  // namespace
}  // namespace farsolve::store
