// The room that a fault took comes back after it.

#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

constexpr Bytes kBlockSize = 256 * kKiB;

Names take_down(Cluster& cluster, Index count) {
  const Names absent = cluster.some(count);
  for (const std::string& name : absent) cluster.world.node(name).crash(), cluster.member(name).live = false;
  return absent;
}

void bring_back(Cluster& cluster, const Names& absent) {
  for (const std::string& name : absent) cluster.world.node(name).restart(), cluster.member(name).live = true;
}

void expect_to_outlive_a_minority(Cluster& cluster, const std::vector<Block>& blocks) {
  EXPECT_EQ(cluster.count_protected("matrix"), std::ssize(blocks));
  cluster.destroy(cluster.some(7, cluster.inventory("matrix").at(0).holders));
  EXPECT_TRUE(cluster.can_read(blocks));
}

TEST(Trimming, GivesTheDisksBackWhatRepairTook) {
  for (const auto& [count, are_wiped] : {std::pair(2, false), {4, false}, {7, false}, {7, true}}) {
    for_seeds_with_upkeep(2, [count, are_wiped](Cluster& cluster) {
      const auto blocks = cluster.fill("matrix", 24, kBlockSize);
      sleep_for(Seconds(60));
      const Bytes before = cluster.bytes_on_disks();
      const Names absent = take_down(cluster, count);
      if (are_wiped) cluster.destroy(absent);
      sleep_for(Seconds(120));
      ASSERT_TRUE(are_wiped || cluster.bytes_on_disks() > before * 1.2);
      bring_back(cluster, absent);
      sleep_for(Seconds(60));
      EXPECT_LE(cluster.bytes_on_disks(), before * 1.1) << count << " were down";
      expect_to_outlive_a_minority(cluster, blocks);
    });
  }
}

TEST(Trimming, MakesLeanWhatWasStoredDuringAFault) {
  for_seeds_with_upkeep(2, [](Cluster& cluster) {
    const Names absent = take_down(cluster, 7);
    const auto blocks = cluster.fill("matrix", 24, kBlockSize);
    ASSERT_GT(cluster.bytes_on_disks(), 5.5 * 24 * kBlockSize);
    bring_back(cluster, absent);
    sleep_for(Seconds(60));
    EXPECT_LT(cluster.bytes_on_disks(), 4.4 * 24 * kBlockSize);
    expect_to_outlive_a_minority(cluster, blocks);
  });
}

TEST(Trimming, CountsOnNoPieceThatHasRottedWhileItsWorkerWasAway) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 4, kBlockSize);
    sleep_for(Seconds(5));
    const Names absent = take_down(cluster, 7);
    for (const std::string& name : absent) {
      world::Drive& drive = cluster.world.node(name).drive();
      for (const Disk::Entry& file : drive.list("store").value()) {
        for (Bytes at = 10'000; at < file.size; at += 20'000) drive.flip_bit("store/" + file.name, 8 * at);
      }
    }
    sleep_for(Seconds(60));
    bring_back(cluster, absent);
    sleep_for(Seconds(60));
    expect_to_outlive_a_minority(cluster, blocks);
  });
}

TEST(Trimming, MayMeetAPowerCutAndTheLossOfAMinorityAtAnyMoment) {
  for_seeds_with_upkeep(12, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 24, kBlockSize);
    const Names absent = take_down(cluster, 4);
    sleep_for(Seconds(60));
    const Probe trimmed("store.block_trimmed");
    bring_back(cluster, absent);
    ASSERT_TRUE(world::eventually([&] { return trimmed.count() > 0; }));
    sleep_for(Seconds(std::pow(this_runtime().random_fraction(), 3) * 7));
    for (world::Node& node : cluster.world.nodes()) node.lose_power(), node.restart();
    cluster.destroy(cluster.some(7));
    sleep_for(Seconds(2));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, LeavesRoomForNewJobsWhileALargeMinorityIsDown) {
  for_seeds_with_upkeep(2, [](Cluster& cluster) {
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_capacity(cluster.member(node.name()).disk_total =
                                    cluster.member(node.name()).disk_free = 4 * kMiB);
    cluster.fill("matrix", 40, kBlockSize);
    take_down(cluster, 7);
    const Probe repaired("store.block_repaired");
    sleep_for(Seconds(120));
    EXPECT_GT(repaired.count(), 0);
    const auto receipt = cluster.put(cluster.any(), cluster.block("rhs", 0, kBlockSize));
    EXPECT_TRUE(receipt) << receipt.error().message;
  });
}

TEST(Scrubbing, ComesToTheLastPieceThoughItsWorkerKeepsRestarting) {
  for_seeds(1, {1, 1}, Cluster::Upkeep::on, [](Cluster& cluster) {
    cluster.fill("early", 2000, 100);  // for a hundred seconds
    cluster.fill("late", 1, 100'000);
    sleep_for(Seconds(5));
    world::Node& node = cluster.world.node("w0000");
    node.drive().flip_bit("store/" + node.drive().list("store")->back().name, 8 * 50'000);
    const Probe found("store.damaged_piece_forgotten");
    for (int start = 0; start < 4; ++start) node.restart(), sleep_for(Seconds(345));
    EXPECT_EQ(found.count(), 1);
  });
}

TEST(Scrubbing, BeginsOnAWorkerThatNeverRunsForFiveMinutes) {
  for_seeds(1, {1, 1}, Cluster::Upkeep::on, [](Cluster& cluster) {
    cluster.fill("only", 1, 100'000);
    sleep_for(Seconds(5));
    world::Node& node = cluster.world.node("w0000");
    node.drive().flip_bit("store/" + node.drive().list("store")->back().name, 8 * 50'000);
    const Probe found("store.damaged_piece_forgotten");
    for (int start = 0; start < 4; ++start) node.restart(), sleep_for(Seconds(240));
    EXPECT_EQ(found.count(), 1);
  });
}

}  // namespace
}  // namespace farsolve::store
