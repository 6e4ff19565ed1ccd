#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

TEST(Collection, GivesAFinishedJobsSpaceBackWithinSeconds) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    cluster.fill("matrix", 8, kMiB);
    sleep_for(Seconds(100));
    cluster.retention = [](const std::string&) { return Retention::drop; };
    EXPECT_TRUE(world::eventually([&] { return cluster.bytes_on_disks() == 0; }, Seconds(20)));
  });
}

TEST(Collection, KeepsEverythingWhileTheJobTableCannotBeAsked) {
  for_seeds_with_upkeep(1, [](Cluster& cluster) {
    cluster.retention = [](const std::string&) { return error(Code::unavailable, "no quorum"); };
    cluster.fill("matrix", 8);
    for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used());
    sleep_for(Seconds(100));
    EXPECT_EQ(cluster.count_protected("matrix"), 8);
  });
}

TEST(Collection, LosesNothingOnAHint) {
  for (const Retention hint : {Retention::cache, Retention::drop}) {
    for_seeds_with_upkeep(1, [&](Cluster& cluster) {
      cluster.stale_hint = hint;
      cluster.fill("matrix", 8);
      for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used());
      sleep_for(Seconds(100));
      EXPECT_EQ(cluster.count_protected("matrix"), 8);
    });
  }
}

TEST(Collection, DoesNotActOnAnAnswerThatAPutOrAnInventoryHasOvertaken) {
  for (const bool by_put : {true, false}) {
    for_seeds_with_upkeep(3, [by_put](Cluster& cluster) {
      const auto blocks = cluster.fill("matrix", 1);
      const auto asked = std::make_shared<Index>(0);
      cluster.retention = [asked](const std::string&) {
        ++*asked;
        sleep_for(Seconds(20));
        return Retention::drop;
      };
      ASSERT_TRUE(world::eventually([&] { return *asked >= 16; }));
      const auto stale = std::exchange(cluster.retention, [](const std::string&) { return Retention::keep; });
      if (by_put) {
        cluster.put(cluster.any(), blocks[0]).value();
      } else {
        cluster.inventory("matrix");
      }
      sleep_for(Seconds(30));
      cluster.destroy(cluster.some(7));
      EXPECT_TRUE(cluster.can_read(blocks));
    });
  }
}

TEST(Collection, EvictsSparesFirstThenTheOldestCacheAndNeverWhatIsKept) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    std::map<std::string, std::vector<Block>> blocks;
    cluster.retention = [](const std::string& bucket) {
      return bucket == "kept" ? Retention::keep : Retention::cache;
    };
    for (const char* bucket : {"kept", "old", "new"}) {
      for (Index i = 0; i < 64; ++i) {
        blocks[bucket].push_back(cluster.block(bucket, i, 70'000));
        cluster.put(cluster.names()[i % 4 * 4], blocks[bucket].back()).value();
      }
    }
    sleep_for(Seconds(20));
    EXPECT_EQ(cluster.count_protected("old"), 64);
    EXPECT_GT(cluster.store("w0000")->usage().evictable, 0);

    const auto ask_for_more_room = [&](Bytes more) {
      for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used() + kGiB);
      cluster.world.node("w0000").run([&] { cluster.store("w0000")->make_room(kGiB + more); });
      sleep_for(Seconds(40));
    };
    ask_for_more_room(1200 * kKiB);
    EXPECT_EQ(cluster.count_protected("old") + cluster.count_protected("new"), 0);
    EXPECT_TRUE(cluster.can_read(blocks["old"]));

    ask_for_more_room(kKiB);
    EXPECT_TRUE(cluster.can_read(blocks["new"]));
    EXPECT_FALSE(cluster.can_read(blocks["old"]));

    ask_for_more_room(kGiB);
    EXPECT_TRUE(cluster.inventory("new").empty());
    EXPECT_EQ(cluster.count_protected("kept"), 64);
  });
}

// Each question takes as long as a few rounds to the voters.
void fill_with_small_caches(Cluster& cluster, const Retention& of_large) {
  cluster.retention = [&](const std::string& bucket) {
    sleep_for(Seconds(0.2));
    return bucket == "large" ? of_large : Retention::cache;
  };
  for (Index i = 0; i < 400; ++i) cluster.fill(fmt::format("small{}", i), 1, 512);
  cluster.fill("large", 64, 500'000);
  sleep_for(Seconds(3000));
}

TEST(Collection, FreesWhatIsDeletedWhileItEvictsHundredsOfSmallCaches) {
  Retention of_large = Retention::keep;
  for_seeds_with_upkeep(1, [&](Cluster& cluster) {
    fill_with_small_caches(cluster, of_large);
    const Bytes before = cluster.bytes_on_disks();
    for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used());
    sleep_for(Seconds(10));
    of_large = Retention::drop;
    cluster.world.node("w0000").run([&] { cluster.store("w0000")->reconsider("large"); });
    EXPECT_TRUE(world::eventually([&] { return cluster.bytes_on_disks() < before / 2; }, Seconds(15)));
  });
}

TEST(Collection, EvictsALargeCacheThatMustGoBeforeHundredsOfOlderSmallOnes) {
  const Retention of_large = Retention::cache;
  for_seeds_with_upkeep(1, [&](Cluster& cluster) {
    fill_with_small_caches(cluster, of_large);
    const Bytes before = cluster.bytes_on_disks();
    for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used() + kGiB);
    cluster.world.node("w0000").run([&] { cluster.store("w0000")->make_room(kGiB + before / 16 / 2); });
    EXPECT_TRUE(world::eventually([&] { return cluster.bytes_on_disks() < before * 2 / 3; }, Seconds(15)));
  });
}

TEST(Collection, KeepsWhatStandsInForAHomeThatIsAwayAndEvictsItWhenThatIsBack) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    cluster.retention = [](const std::string&) { return Retention::cache; };
    const auto blocks = cluster.fill("matrix", 32, 70'000);
    const Names away = cluster.inventory("matrix").front().holders;  // it has only fragments left
    for (const std::string& name : away) cluster.world.node(name).crash(), cluster.member(name).live = false;
    for (world::Node& node : cluster.world.nodes()) {
      node.drive().set_capacity(kGiB), node.drive().set_taken_by_others(600 * kMiB);
      cluster.member(node.name()).disk_total = kGiB;
    }
    const Bytes before = cluster.bytes_on_disks();
    sleep_for(Seconds(100));
    EXPECT_TRUE(cluster.can_read(blocks));
    EXPECT_LT(cluster.bytes_on_disks(), before * 3 / 4);

    for (const std::string& name : away) cluster.world.node(name).restart(), cluster.member(name).live = true;
    sleep_for(Seconds(600));
    EXPECT_TRUE(cluster.can_read(blocks));
    EXPECT_LT(cluster.bytes_on_disks(), before / 3);
    cluster.retention = [](const std::string&) { return Retention::drop; };
    EXPECT_TRUE(world::eventually([&] { return cluster.bytes_on_disks() == 0; }, Seconds(600)));
  });
}

TEST(Collection, AsksNoMoreOftenInALargerCluster) {
  std::vector<Index> asks;
  for (const Index per_site : {4, 32}) {
    for_seeds(1, std::vector(4, per_site), Cluster::Upkeep::on, [&](Cluster& cluster) {
      for (Index i = 0; i < 5; ++i) cluster.fill(fmt::format("result{}", i), 1, 10);
      sleep_for(Seconds(900));
      const auto count = std::make_shared<Index>(0);
      cluster.retention = [count](const std::string&) { return ++*count, Retention::keep; };
      sleep_for(Seconds(300));
      asks.push_back(*count);
    });
  }
  EXPECT_LT(std::ranges::max(asks), 300) << "fewer than one a second, cluster-wide";
}

TEST(Erase, FreesTheSpaceUnlessTheBlockIsPutAgain) {
  for_seeds(5, [](Cluster& cluster) {
    const auto blocks = cluster.fill("snapshot", 8);
    const auto erase_all = [&] {
      sleep_for(Seconds(1));
      cluster.world.node("w0000").run([&] {
        for (const Block& block : blocks) cluster.store("w0000")->erase(block.id);
      });
    };
    erase_all();
    cluster.put("w0000", blocks[3]).value();
    sleep_for(Seconds(1));
    EXPECT_EQ(cluster.inventory("snapshot").size(), 1);
    EXPECT_EQ(cluster.count_protected("snapshot"), 1);
    erase_all();
    EXPECT_TRUE(world::eventually([&] { return cluster.bytes_on_disks() == 0; }, Seconds(5)));
  });
}

}  // namespace
}  // namespace farsolve::store
