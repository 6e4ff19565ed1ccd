#include <gmock/gmock.h>

#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

TEST(Put, KeepsAHomeCopyHereAndASecondAtAnotherSite) {
  for_seeds(3, [](Cluster& cluster) {
    const Block block = cluster.block("matrix", 5);
    const Receipt receipt = cluster.put("w0005", block).value();
    EXPECT_THAT(receipt.sites, testing::AllOf(SizeIs(2), testing::Contains("site1")));
    EXPECT_GE(receipt.tolerance, 7);
    const auto held = cluster.inventory("matrix");
    ASSERT_THAT(held, SizeIs(1));
    EXPECT_TRUE(held[0].protected_fully);
    EXPECT_EQ(held[0].size, block.bytes.size());
    EXPECT_EQ(held[0].wan_bytes, receipt.wan_bytes);
    EXPECT_EQ(cluster.member(held[0].holders.at(0)).site, "site1");
  });
}

TEST(Put, OfAnySizeOutlivesAnyMinorityOfAnyCluster) {
  const std::vector<std::vector<Index>> layouts = {{1, 0, 1},    {2, 1},       {1, 1},       {1, 0, 1, 1},
                                                   {1, 1, 1, 1}, {2, 1, 1, 1}, {0, 5, 1},    {9, 1, 0, 2},
                                                   {2, 2, 2, 1}, {4, 4, 4, 4}, {10, 9, 8, 7}};
  for (const auto& layout : layouts) {
    for_seeds(4, layout, Cluster::Upkeep::off, [](Cluster& cluster) {
      std::vector<Block> blocks;
      for (const Bytes size : {300'007, 0, 1, 4096, 4097, 65'536}) {
        blocks.push_back(cluster.block("matrix", std::ssize(blocks), size));
        cluster.put(cluster.any(), blocks.back()).value();
      }
      const Index minority = (std::ssize(cluster.names()) - 1) / 2;
      Names holders = cluster.inventory("matrix").at(0).holders;
      holders.resize(std::min<Index>(std::ssize(holders), minority));
      cluster.destroy(cluster.some(minority, holders));
      EXPECT_TRUE(cluster.can_read(blocks));
      EXPECT_THAT(cluster.inventory("matrix"), SizeIs(blocks.size()));
    });
  }
}

TEST(Put, IsRefusedInAClusterOfOneSiteAndSaysWhy) {
  for (const std::vector<Index>& layout : {std::vector<Index>{1}, {2}, {0, 6}}) {
    for_seeds(1, layout, Cluster::Upkeep::off, [](Cluster& cluster) {
      const Block block = cluster.block("matrix", 0);
      for (const Redundancy redundancy : {Redundancy::full, Redundancy::two_copies}) {
        const auto put = cluster.on(cluster.any(), [&](Store& store) {
          return store.put(block.id, block.bytes, {}, {}, redundancy);
        });
        ASSERT_FALSE(put);
        EXPECT_EQ(put.error().code, Code::unavailable);
        EXPECT_THAT(put.error().message, testing::HasSubstr("must be at two sites"));
      }
    });
  }
}

TEST(Put, OutlivesPowerLostEverywhereTheMomentItReturnsAndThenAMinority) {
  for_seeds(40, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 6);
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) node.restart();
    for (const std::string& name : cluster.names())
      cluster.on(name, [](Store& store) { return store.usage(); });
    const auto held = cluster.inventory("matrix");
    ASSERT_THAT(held, SizeIs(6));
    cluster.destroy(cluster.some(7, held.back().holders));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Put, OutlivesTheLossOfTheSiteWithMostWorkers) {
  for_seeds(5, {9, 1, 0, 2}, Cluster::Upkeep::off, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 12);
    cluster.destroy(cluster.names("site0"));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Put, OutlivesSevenMoreWhenASiteIsCutButStillListed) {
  for_seeds(20, [](Cluster& cluster) {
    cluster.world.partition({"site3"});
    const Instant start = now();
    std::vector<Block> blocks;
    for (Index i = 0; i < 8; ++i) {
      blocks.push_back(cluster.block("matrix", i));
      cluster.put("w0000", blocks.back()).value();
    }
    EXPECT_LT(now() - start, Seconds(4)) << "the silence is noticed once, not once a block";
    cluster.world.heal();
    for (const std::string& name : cluster.names("site3")) cluster.member(name).live = false;
    cluster.destroy(cluster.some(7, cluster.inventory("matrix").at(0).holders));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Put, OutlivesSevenMoreHoweverManyWorkersMissedIt) {
  for (Index absent = 1; absent <= 7; ++absent) {
    for_seeds(3, [absent](Cluster& cluster) {
      for (const std::string& name : cluster.some(absent)) cluster.world.node(name).lose_power();
      const auto blocks = cluster.fill("matrix", 1);
      cluster.destroy(cluster.some(7, cluster.inventory("matrix").at(0).holders));
      EXPECT_TRUE(cluster.can_read(blocks)) << absent << " absent";
    });
  }
}

TEST(Put, OutlivesAMinorityOfAllWorkersHoweverFewAreListedAsLive) {
  for (const auto& [per_site, down] : {std::pair(4, 4), {4, 7}, {4, 8}, {16, 16}, {16, 31}}) {
    const std::vector<Index> sites(4, per_site);
    for_seeds(3, sites, Cluster::Upkeep::off, [&, down = down](Cluster& cluster) {
      const Names absent = cluster.some(down);
      cluster.destroy(absent);
      const auto blocks = cluster.fill("matrix", 1, 1'000'000);
      const Index minority = (std::ssize(cluster.names()) - 1) / 2;
      cluster.destroy(cluster.some(minority, cluster.inventory("matrix").at(0).holders));
      for (const std::string& name : absent)
        cluster.world.node(name).restart(), cluster.member(name).live = true;
      EXPECT_TRUE(cluster.can_read(blocks)) << down << " down";
    });
  }
}

TEST(Put, CountsDrainingWorkersAmongAll) {
  for_seeds(3, [](Cluster& cluster) {
    for (const std::string& name : cluster.names("site3")) cluster.member(name).draining = true;
    EXPECT_GE(cluster.put("w0000", cluster.block("matrix", 0))->tolerance, 7);
  });
}

TEST(Put, ForTheWholeClusterReachesASecondSiteThatThisWorkerHasNotHeardOf) {
  for_seeds(3, {1, 1}, Cluster::Upkeep::off, [](Cluster& cluster) {
    const Block block = cluster.block("result", 0);
    cluster.uninformed = {"w0000"};
    const auto put = [&](Store& store) {
      return store.for_whole_cluster([&] { store.put(block.id, block.bytes).value(); });
    };
    cluster.on("w0000", put).value();
    cluster.destroy({"w0000"});
    EXPECT_TRUE(cluster.can_read({block}));
  });
}

TEST(Put, ForTheWholeClusterCountsWorkersThatThisOneHasNotHeardOf) {
  for_seeds(3, [](Cluster& cluster) {
    const Block block = cluster.block("result", 0);
    cluster.uninformed = {"w0000"};
    cluster
        .on("w0000",
            [&](Store& store) {
              return store.for_whole_cluster([&] { store.put(block.id, block.bytes).value(); });
            })
        .value();
    cluster.destroy(cluster.some(7, {"w0000"}));
    EXPECT_TRUE(cluster.can_read({block}));
  });
}

TEST(Get, DoesNotCallABlockLostBeforeItHasHeardOfTheOtherWorkers) {
  for_seeds(3, [](Cluster& cluster) {
    const Block block = cluster.fill("panel", 1).at(0);
    cluster.uninformed = {"w0000"};
    cluster.world.node("w0000").wipe();
    cluster.world.node("w0000").restart();
    sleep_for(Seconds(1));
    EXPECT_EQ(cluster.on("w0000", [&](Store& store) { return store.get(block.id); })->view(),
              block.bytes.view());
  });
}

TEST(Put, SaysHowManyWorkersItTakesWhenTooFewAreLive) {
  for_seeds(3, [](Cluster& cluster) {
    cluster.destroy(cluster.some(9));
    const Error refusal = cluster.put(cluster.any(), cluster.block("matrix", 0)).error();
    EXPECT_EQ(refusal.code, Code::unavailable);
    EXPECT_THAT(refusal.message, testing::ContainsRegex("only 7 of the 16 workers .* it takes 8 "));
  });
}

TEST(Put, DoesNotWaitForAPausedWorker) {
  const Probe outvoted("store.holder_outvoted"), substituted("store.holder_substituted");
  for_seeds(10, [](Cluster& cluster) {
    cluster.world.node(cluster.any()).pause();
    const Instant start = now();
    cluster.fill("matrix", 32);
    EXPECT_LT(now() - start, Seconds(3));
    EXPECT_EQ(cluster.count_protected("matrix"), 32);
  });
  EXPECT_GT(outvoted.count(), 0);
  EXPECT_GT(substituted.count(), 0);
}

TEST(Put, ReplacesAHolderThatAnswersPingsButNeverFinishes) {
  for_seeds(3, [](Cluster& cluster) {
    cluster.world.links().set_filter([](const Address&, const Address& to, const Packet& packet) {
      return to != "w0006" || packet.payload.empty();
    });
    const Instant start = now();
    cluster.fill("matrix", 32);
    EXPECT_LT(now() - start, Seconds(6));
    EXPECT_EQ(cluster.count_protected("matrix"), 32);
  });
}

TEST(Put, IsUnavailableWithoutASecondSiteOrAMajority) {
  for_seeds(2, {6, 1}, Cluster::Upkeep::off, [](Cluster& cluster) {
    cluster.destroy(cluster.names("site1"));
    EXPECT_EQ(cluster.put("w0000", cluster.block("matrix", 0)).error().code, Code::unavailable);
  });
  for_seeds(2, [](Cluster& cluster) {
    cluster.world.partition({"site0", "site1"});
    EXPECT_EQ(cluster.put("w0000", cluster.block("matrix", 0)).error().code, Code::unavailable);
  });
}

TEST(Put, IsNotFooledWhenTheDirectoryGivesUpMostWorkersAtOnce) {
  for_seeds(3, [](Cluster& cluster) {
    for (const std::string& name : cluster.names())
      cluster.member(name).live = name == "w0000" || name == "w0004";
    EXPECT_GE(cluster.put("w0000", cluster.block("matrix", 0))->tolerance, 7);
  });
}

TEST(Put, StoresNothingMoreWhenRepeatedThroughTheSameSite) {
  for_seeds(3, [](Cluster& cluster) {
    const Block block = cluster.block("matrix", 3);
    cluster.put("w0000", block).value();
    sleep_for(Seconds(5));
    const Bytes before = cluster.bytes_on_disks();
    cluster.put("w0001", block).value();
    sleep_for(Seconds(5));
    EXPECT_EQ(cluster.bytes_on_disks(), before);
  });
}

TEST(Put, CostsWhatAdmissionExpects) {
  for_seeds(1, [](Cluster& cluster) {
    constexpr Bytes kSize = 512 * kKiB;
    constexpr Index kBlocks = 128;
    for (Index i = 0; i < kBlocks; ++i) {
      cluster.put(cluster.names()[i % 4 * 4], cluster.block("matrix", i, kSize)).value();
    }
    EXPECT_LT(double(cluster.world.links().wan_bytes()), 2.25 * kBlocks * kSize);
    const Bytes expected = cluster.store("w0000")->bytes_per_worker(kBlocks * kSize);
    EXPECT_NEAR(double(cluster.bytes_on_disks()) / 16, double(expected), 0.05 * double(expected));
  });
}

TEST(Put, CostsWhatAClaimExpectsWhileASiteIsDown) {
  for_seeds(1, [](Cluster& cluster) {
    constexpr Bytes kSize = 512 * kKiB;
    constexpr Index kBlocks = 96;
    const Bytes usual = cluster.store("w0000")->bytes_per_worker(kBlocks * kSize);
    cluster.destroy(cluster.names("site3"));
    for (Index i = 0; i < kBlocks; ++i)
      cluster.put(cluster.names()[i % 3 * 4], cluster.block("matrix", i, kSize)).value();
    const Bytes expected = cluster.store("w0000")->bytes_per_worker(kBlocks * kSize);
    EXPECT_NEAR(double(cluster.bytes_on_disks()) / 12, double(expected), 0.05 * double(expected));
    EXPECT_EQ(cluster.store("w0000")->bytes_per_worker_with_all_live(kBlocks * kSize), usual);
  });
}

TEST(Put, SendsAFragmentItselfWhenTheCopyToCutItFromDoesNotArrive) {
  const Probe sent_itself("store.neighbour_did_not_deliver");
  for_seeds(3, [](Cluster& cluster) {
    cluster.world.node("w0009").pause();
    std::vector<Block> blocks;
    for (Index i = 0; i < 32; ++i) blocks.push_back(cluster.block("matrix", i, 256 * kKiB));
    for_each_index(32, 32, [&](Index i) {
      EXPECT_GE(cluster.put("w0000", blocks[i])->tolerance, 7);
    }).value();
    cluster.destroy(cluster.some(7, {"w0009"}));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
  EXPECT_GT(sent_itself.count(), 0);
}

// Each of its neighbours would make the holder of a whole copy read the block again.
TEST(Put, OfAWideCodeAsksNoHolderToCutFragments) {
  for_seeds(1, {16, 16, 16, 16}, Cluster::Upkeep::off, [](Cluster& cluster) {
    std::set<Address> senders;
    cluster.world.links().set_filter([&](const Address& from, const Address&, const Packet& packet) {
      if (!packet.payload.empty()) senders.insert(from);
      return true;
    });
    cluster.put("w0000", cluster.block("matrix", 0, 2 * kMiB)).value();
    cluster.world.links().set_filter({});
    EXPECT_THAT(senders, ElementsAre("w0000"));
  });
}

TEST(Put, HasAtMostThreeOfTheLargestBlocksInFlight) {
  for_seeds(1, {1, 1}, Cluster::Upkeep::off, [](Cluster& cluster) {
    const Block block = cluster.block("matrix", 0, 16 * kMiB);
    Index sent = 0;
    cluster.world.links().set_filter([&](const Address&, const Address& to, const Packet& packet) {
      const bool is_copy = to == "w0001" && !packet.payload.empty();
      sent += is_copy;
      return !is_copy;
    });
    Scope puts;
    for (Index i = 0; i < 6; ++i)
      puts.spawn([&, i] {
        std::ignore = cluster.put("w0000", {{"matrix", i, block.id.digest}, block.bytes});
      });
    sleep_for(Seconds(2));
    cluster.world.links().set_filter({});
    EXPECT_EQ(sent, 3);
    puts.join();
  });
}

TEST(Put, AvoidsAFullDiskAndSaysSoWhenMostAreFull) {
  for_seeds(10, [](Cluster& cluster) {
    for (const std::string& name : cluster.some(3)) cluster.world.node(name).drive().set_capacity(60 * kKiB);
    auto blocks = cluster.fill("matrix", 12);
    EXPECT_EQ(cluster.count_protected("matrix"), 12);

    for (world::Node& node : cluster.world.nodes())
      node.drive().set_capacity(node.drive().used() + 300 * kKiB);
    for (Index i = 12;; ++i) {
      const Block block = cluster.block("matrix", i);
      const auto receipt = cluster.put(cluster.any(), block);
      if (!receipt) {
        EXPECT_EQ(receipt.error().code, Code::no_space);
        break;
      }
      blocks.push_back(block);
    }
    cluster.destroy(cluster.some(7));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Put, ReportsTheToleranceReachedPastTheWidthOfTheNarrowCode) {
  Cluster cluster(1, {80, 80, 80, 80});
  cluster.run([&] {
    const Block block = cluster.block("matrix", 0, 600'000);
    const Index tolerance = cluster.put("w0000", block)->tolerance;
    EXPECT_GE(tolerance, 159);
    Names victims = cluster.inventory("matrix").at(0).holders;
    for (const std::string& name : cluster.names()) {
      const bool holds = cluster.store(name)->usage().pieces > 0 && std::ranges::count(victims, name) == 0;
      if (holds && std::ssize(victims) < tolerance) victims.push_back(name);
    }
    cluster.destroy(victims);
    EXPECT_TRUE(cluster.can_read({block}));
  });
}

TEST(Put, OutlivesASiteOfAThousandWorkers) {
  Cluster cluster(1, {250, 250, 250, 250});
  cluster.run([&] {
    const auto blocks = cluster.fill("matrix", 4, 600'000);
    EXPECT_EQ(cluster.count_protected("matrix"), 4);
    cluster.destroy(cluster.names("site0"));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Put, OutlivesAMinorityOfAThousandWorkers) {
  Cluster cluster(1, {250, 250, 250, 250});
  cluster.run([&] {
    const auto blocks = cluster.fill("matrix", 1, 2'000'000);
    Names victims = cluster.inventory("matrix").at(0).holders;
    for (const std::string& name : cluster.names()) {
      const bool holds = cluster.store(name)->usage().pieces > 0 && std::ranges::count(victims, name) == 0;
      if (holds && victims.size() < 499) victims.push_back(name);
    }
    cluster.destroy(victims);
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Get, PassesOverSilentHoldersQuickly) {
  for_seeds(10, [](Cluster& cluster) {
    const Block block = cluster.fill("matrix", 1).at(0);
    const Names holders = cluster.inventory("matrix").at(0).holders;
    for (const std::string& name : holders) cluster.world.node(name).lose_power();
    const std::string reader = cluster.any();
    for (const Seconds limit : {Seconds(3.5), Seconds(0.6)}) {
      const Instant start = now();
      EXPECT_EQ(cluster.on(reader, [&](Store& s) { return s.get(block.id, holders); })->view(),
                block.bytes.view());
      EXPECT_LT(now() - start, limit);
    }
  });
}

TEST(Get, TellsAMissingBlockFromOneOutOfReach) {
  for_seeds(3, [](Cluster& cluster) {
    const auto get = [&](Store& store) { return store.get(cluster.block("matrix", 0).id); };
    EXPECT_EQ(cluster.on("w0000", get).error().code, Code::not_found);
    cluster.world.partition({"site0"});
    EXPECT_EQ(cluster.on("w0000", get).error().code, Code::unavailable);
  });
}

TEST(Get, NeverReturnsDamagedBytes) {
  const Probe forgotten("store.damaged_piece_forgotten");
  for_seeds(20, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 6);
    for (const std::string& name : cluster.some(7)) {
      for (int i = 0; i < 20; ++i) cluster.world.node(name).drive().flip_random_bit();
    }
    for (const std::string& name : cluster.names()) EXPECT_TRUE(cluster.can_read(blocks, name));
  });
  EXPECT_GT(forgotten.count(), 0);
}

TEST(Scan, EndsWithTheTrueBytesWhateverIsDamaged) {
  const Probe failed("store.scan_failed");
  for_seeds(10, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 6);
    for (const std::string& name : cluster.some(7)) {
      for (int i = 0; i < 20; ++i) cluster.world.node(name).drive().flip_random_bit();
    }
    for (const std::string& name : cluster.names()) {
      for (const auto& block : blocks) {
        std::string seen(block.bytes.size(), '?');
        const Scanner note = [&](Bytes at, const Buffer& stretch) {
          seen.replace(at, stretch.size(), stretch.view());
        };
        EXPECT_TRUE(cluster.on(name, [&](Store& store) { return store.scan(block.id, {}, 100, note); }));
        EXPECT_TRUE(seen == block.bytes.view());
      }
    }
  });
  EXPECT_GT(failed.count(), 0);
}

TEST(Blob, ComesBackWhateverItsSize) {
  for_seeds(1, {2, 1, 1, 1}, Cluster::Upkeep::off, [](Cluster& cluster) {
    for (const Bytes size : {Bytes(0), Bytes(3), kBlobBlockSize + 5}) {
      const Buffer bytes = cluster.block("result", 0, size).bytes;
      const pb::Blob blob =
          cluster.on("w0000", [&](Store& s) { return s.put_blob("result", bytes); }).value();
      EXPECT_TRUE(cluster.on("w0003", [&](Store& s) { return s.get_blob(blob); })->view() == bytes.view());
    }
  });
}

TEST(Blob, ManyOfOneBucketLieOnManyWorkers) {
  for_seeds(1, {2, 2, 2, 2}, Cluster::Upkeep::off, [](Cluster& cluster) {
    for (Index number = 0; number < 16; ++number) {
      const Buffer bytes = cluster.block("panel", number, 100'000).bytes;
      const auto put = [&](Store& s) {
        return s.put_blob("panel", bytes, nullptr, Precedence::usual, Redundancy::full, number);
      };
      const pb::Blob blob = cluster.on("w0000", put).value();
      EXPECT_TRUE(cluster.on("w0003", [&](Store& s) { return s.get_blob(blob); })->view() == bytes.view());
    }
    std::set<std::string> holders;
    for (const Holding& holding : cluster.on("w0000", [](Store& s) { return s.inventory("panel"); }).value())
      holders.insert(holding.holders.begin(), holding.holders.end());
    EXPECT_GE(holders.size(), 6u);
  });
}

TEST(Buckets, AreListedByPrefixFromAnyMajority) {
  for_seeds(3, [](Cluster& cluster) {
    for (const char* bucket : {"record.01", "record.02", "result.01"}) cluster.fill(bucket, 1, 50);
    cluster.destroy(cluster.some(7));
    EXPECT_THAT(cluster.on(cluster.any(), [](Store& store) { return store.buckets("record."); }).value(),
                ElementsAre("record.01", "record.02"));
  });
}

}  // namespace
}  // namespace farsolve::store
