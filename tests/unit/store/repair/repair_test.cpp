#include "tests/unit/store/cluster.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::store {
namespace {

bool becomes_protected(Cluster& cluster, Index blocks, Seconds timeout = Seconds(120)) {
  for (const Instant start = now(); now() - start < timeout; sleep_for(Seconds(2))) {
    if (cluster.count_protected("matrix") == blocks) return true;
  }
  return false;
}

std::vector<Digest> digests(const std::vector<Block>& blocks) {
  std::vector<Digest> result;
  for (const Block& block : blocks) result.push_back(block.id.digest);
  return result;
}

Protection protection_of(Cluster& cluster, const std::string& asker, Index blocks) {
  pb::StoreRequired required;
  required.set_bucket("matrix");
  required.set_count(blocks);
  return cluster.on(asker, [&](Store& store) { return store.protection({required}); });
}

TEST(Repair, LetsOneMinorityAfterAnotherBeLost) {
  for_seeds_with_upkeep(10, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 12);
    cluster.destroy(cluster.some(7, cluster.inventory("matrix").at(0).holders));
    ASSERT_TRUE(becomes_protected(cluster, 12));
    cluster.destroy(cluster.some(4, cluster.inventory("matrix").at(0).holders));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, RefillsDisksThatComeBackEmptyOrOldBeforeAnyoneNotices) {
  for_seeds_with_upkeep(10, [](Cluster& cluster) {
    sleep_for(Seconds(20));
    const auto old = cluster.world.node("w0003").drive().snapshot();
    const auto blocks = cluster.fill("matrix", 12);
    for (const std::string& name : cluster.some(7, {"w0003"})) {
      cluster.world.node(name).wipe();
      if (name == "w0003") cluster.world.node(name).drive().roll_back(old);
      cluster.world.node(name).restart();
    }
    ASSERT_TRUE(becomes_protected(cluster, 12, Seconds(25)));
    cluster.destroy(cluster.some(7, cluster.inventory("matrix").at(0).holders));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, PassesManyHealthyBucketsAtAGlanceAndMendsTheOthers) {
  constexpr Index kOld = 600, kNew = 20;
  Cluster cluster(1, {2, 2, 2, 2}, Cluster::Upkeep::on);
  cluster.run([&] {
    std::vector<pb::StoreRequired> required;
    const auto fill = [&](Index count) {
      for (; count > 0; --count) {
        const std::string bucket = fmt::format("result.{}", required.size());
        cluster.fill(bucket, 1, 100);
        required.emplace_back().set_bucket(bucket), required.back().set_count(1);
      }
      sleep_for(Seconds(30));
    };
    fill(kOld);
    const auto old = cluster.world.node("w0003").drive().snapshot();
    fill(kNew);
    const Probe passed("store.passed_at_a_glance"), repaired("store.block_repaired");
    cluster.world.node("w0003").wipe();
    cluster.world.node("w0003").drive().roll_back(old);
    cluster.world.node("w0003").restart();
    sleep_for(Seconds(60));
    EXPECT_GE(passed.count(), kOld);
    EXPECT_GT(repaired.count(), 0);
    EXPECT_EQ(passed.count() + repaired.count(), kOld + kNew);
    const Protection found = cluster.on("w0000", [&](Store& store) { return store.protection(required); });
    EXPECT_TRUE(found.complete);
    EXPECT_EQ(found.blocks, kOld + kNew);
    EXPECT_EQ(found.under_protected + found.unreadable, 0);
  });
}

TEST(Repair, LeavesAloneAWorkerThatIsBackSoon) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    cluster.fill("matrix", 12);
    sleep_for(Seconds(1));
    const Probe repaired("store.block_repaired");
    cluster.world.node("w0005").crash();
    cluster.member("w0005").live = false;
    sleep_for(Seconds(20));
    cluster.world.node("w0005").restart();
    cluster.member("w0005").live = true;
    sleep_for(Seconds(60));
    EXPECT_EQ(repaired.count(), 0);
  });
}

// From the first block's repair to the last one's.
Seconds time_to_repair(Index lost, bool jobs_run) {
  constexpr Index kBlocks = 64;
  Cluster cluster(1, {4, 4, 4, 4}, Cluster::Upkeep::on);
  Seconds took{};
  cluster.run([&] {
    cluster.fill("matrix", kBlocks, kMiB);
    cluster.destroy(cluster.some(lost));
    std::vector<std::shared_ptr<void>> jobs;
    for (const std::string& name : cluster.names()) {
      if (jobs_run && cluster.member(name).live) jobs.push_back(cluster.store(name)->make_way());
    }
    const Probe repaired("store.block_repaired");
    ASSERT_TRUE(world::eventually([&] { return repaired.count() > 0; }, Seconds(120)));
    const Instant start = now();
    ASSERT_TRUE(world::eventually([&] { return repaired.count() >= kBlocks; }, Seconds(120)));
    took = now() - start;
  });
  return took;
}

TEST(Repair, YieldsToRunningJobsUnlessProtectionIsLow) {
  EXPECT_GT(time_to_repair(3, true), 1.5 * time_to_repair(3, false));
  EXPECT_LT(time_to_repair(7, true), 1.1 * time_to_repair(7, false));
}

TEST(Repair, SendsNothingForABlockThatIsStillBeingPut) {
  for_seeds(3, {2, 2, 2, 2}, Cluster::Upkeep::on, [](Cluster& cluster) {
    Index of_the_put = 0, of_repairs = 0;
    // The pieces seem to lie in a long queue.
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      constexpr int kUpload = 2;
      if (from == to || !world::request_in<pb::StoreWrite>(packet)) return true;
      ++(packet.header[0] >> 4 == kUpload ? of_the_put : of_repairs);
      return false;
    });
    const Probe left("store.repair_left_to_put");
    const Block block = cluster.block("matrix", 0);
    cluster
        .on("w0000",
            [&](Store& store) {
              const InClass in_class(TrafficClass::upload);
              return race({[&] { store.put(block.id, block.bytes, "site0", "w0000").value(); },
                           [] { sleep_for(Seconds(60)); }});
            })
        .value();
    cluster.world.links().set_filter({});
    EXPECT_GT(of_the_put, 0);
    EXPECT_GT(left.count(), 0);
    EXPECT_EQ(of_repairs, 0);
  });
}

TEST(Repair, WidensTheCoverAsTheClusterGrows) {
  for_seeds(5, {1, 1, 1, 1}, Cluster::Upkeep::on, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 8);
    for (Index i = 0; i < 12; ++i) cluster.add_worker(fmt::format("site{}", i % 4));
    ASSERT_TRUE(becomes_protected(cluster, 8));
    cluster.destroy(cluster.some(7, {"w0000", "w0001", "w0002", "w0003"}));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, EmptiesDrainingWorkers) {
  for_seeds_with_upkeep(5, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 12);
    const Names leaving = cluster.some(3, cluster.inventory("matrix").at(0).holders);
    for (const std::string& name : leaving) cluster.member(name).draining = true;
    const auto is_safe = [&] {
      return cluster
          .on(cluster.any(),
              [&](Store& store) {
                return Result(std::ranges::count(store.drained_workers(), leaving[0]) > 0);
              })
          .value();
    };
    EXPECT_FALSE(is_safe());
    ASSERT_TRUE(world::eventually(is_safe, Seconds(60)));
    cluster.destroy(leaving);
    cluster.destroy(cluster.some(6, cluster.inventory("matrix").at(0).holders));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, ReplacesWhatScrubbingFindsRotten) {
  for_seeds_with_upkeep(2, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 6);
    const Names rotten = cluster.some(7);
    for (const std::string& name : rotten) {
      for (int i = 0; i < 50; ++i) cluster.world.node(name).drive().flip_random_bit();
    }
    sleep_for(Seconds(400));
    Names sound = cluster.some(14, rotten);
    sound.erase(sound.begin(), sound.begin() + 7);
    cluster.destroy(sound);
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Repair, ShowsInTheClustersProtection) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    const auto protection = [&] { return protection_of(cluster, cluster.any(), 12); };
    cluster.fill("matrix", 12);
    cluster.destroy(cluster.names("site0"));
    ASSERT_TRUE(world::eventually([&] { return protection().under_protected == 12; }, Seconds(15)));
    EXPECT_LT(protection().tolerance, protection().wanted_tolerance);
    ASSERT_TRUE(becomes_protected(cluster, 12));
    sleep_for(Seconds(5));
    const Protection after = protection();
    EXPECT_TRUE(after.complete);
    EXPECT_EQ(after.blocks, 12);
    EXPECT_EQ(after.under_protected, 0);
    EXPECT_GE(after.tolerance, 7);
  });
}

TEST(Repair, RaisesNoAlarmForACutThatHasHealed) {
  for_seeds_with_upkeep(3, [](Cluster& cluster) {
    cluster.fill("matrix", 12);
    sleep_for(Seconds(20));  // the put's own alerts are over
    ASSERT_TRUE(protection_of(cluster, "w0000", 12).complete);
    cluster.world.partition({"site2", "site3"});
    const Names sides{"w0000", "w0015"};
    for (const std::string& name : sides)
      cluster.on(name, [](Store& s) { return s.reconsider("matrix"), true; });
    const auto is_alarmed = [&](const std::string& name) {
      return protection_of(cluster, name, 12).under_protected > 0;
    };
    ASSERT_TRUE(world::eventually([&] { return std::ranges::any_of(sides, is_alarmed); }));
    cluster.world.heal();
    EXPECT_TRUE(
        world::eventually([&] { return protection_of(cluster, "w0000", 12).tolerance >= 7; }, Seconds(10)));
  });
}

TEST(Repair, IsNotReportedDoneByWipedWorkersThatHaveYetToReadTheDirectory) {
  for_seeds(3, {2, 2, 2, 2}, Cluster::Upkeep::on, [](Cluster& cluster) {
    const Names workers = cluster.some(4);
    const auto protection = [&] { return protection_of(cluster, workers[3], 12); };
    cluster.fill("matrix", 12);
    ASSERT_TRUE(world::eventually([&] { return protection().complete && protection().blocks == 12; }));

    cluster.uninformed = {workers[0], workers[1], workers[2]};
    for (const std::string& name : cluster.uninformed) {
      cluster.world.node(name).wipe();
      cluster.world.node(name).restart();
    }
    EXPECT_FALSE(world::eventually([&] { return protection().complete; }, Seconds(3)));
    cluster.uninformed.clear();
    EXPECT_TRUE(world::eventually([&] { return protection().complete; }));
  });
}

TEST(Protect, RestoresACacheThatLostItsSparesOrSaysThatItIsGone) {
  for_seeds_with_upkeep(5, [](Cluster& cluster) {
    const auto blocks = cluster.fill("matrix", 32);
    const auto protect = [&] {
      return cluster.on(cluster.any(),
                        [&](Store& store) { return store.protect("matrix", digests(blocks)); });
    };
    cluster.retention = [](const std::string&) { return Retention::cache; };
    for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(node.drive().used() * 3 / 2);
    sleep_for(Seconds(10));
    ASSERT_EQ(cluster.count_protected("matrix"), 0);

    cluster.retention = [](const std::string&) { return Retention::keep; };
    const Instant start = now();
    protect().value();
    EXPECT_LT(now() - start, Seconds(2));
    sleep_for(Seconds(20));
    cluster.destroy(cluster.some(7));
    EXPECT_TRUE(cluster.can_read(blocks));

    const auto other = [](Store& store) { return store.protect("matrix", {sha256("never put")}); };
    EXPECT_EQ(cluster.on(cluster.any(), other).error().code, Code::not_found);
  });
}

TEST(Protect, HasATwinSendTheParityOfAHolderThatCrawls) {
  for_seeds(3, [](Cluster& cluster) {
    const std::string bucket = bucket_name("matrix", "job");
    const Names names = cluster.names();
    std::vector<Block> blocks;
    for (Index i = 0; i < 8 * std::ssize(names); ++i) {
      const Block& block = blocks.emplace_back(cluster.block(bucket, i));
      const auto put = [&](Store& store) {
        return store.put(block.id, block.bytes, {}, {}, Redundancy::one_copy);
      };
      cluster.on(names[i % names.size()], put).value();
    }
    const auto protect = [&](Redundancy redundancy) {
      cluster.on("w0000", [&](Store& store) { return store.protect(bucket, digests(blocks), redundancy); })
          .value();
    };
    protect(Redundancy::two_copies);
    // It answers pings, and would read its blocks for over a minute.
    cluster.world.node("w0005").drive().set_cap(10e3);
    const Probe by_twin("store.parity_sent_by_twin");
    protect(Redundancy::full);
    EXPECT_GT(by_twin.count(), 0);
    EXPECT_EQ(cluster.count_protected(bucket), std::ssize(blocks));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

TEST(Protect, SendsDeferredParityOnceAndInBatchesWhileWorkersPause) {
  for_seeds_with_upkeep(5, [](Cluster& cluster) {
    cluster.retention = [](const std::string&) { return Retention::keep_copies; };
    std::vector<Block> blocks;
    for (Index i = 0; i < 64; ++i) {
      const Block& block = blocks.emplace_back(cluster.block("matrix", i));
      cluster
          .on(cluster.any(),
              [&](Store& store) { return store.put(block.id, block.bytes, {}, {}, Redundancy::two_copies); })
          .value();
    }
    const auto pieces = [&] {
      Index sum = 0;
      for (const std::string& name : cluster.names()) sum += cluster.store(name)->usage().pieces;
      return sum;
    };
    sleep_for(Seconds(60));
    ASSERT_EQ(pieces(), 2 * 64) << "repair makes no parity";

    const Probe batches("store.parity_sent_in_batch"), repaired("store.block_repaired");
    const Names three = cluster.some(3);
    const auto pause_two = [&] {
      sleep_for(Seconds(0.1));
      for (const auto& name : {three[1], three[2]}) cluster.world.node(name).pause();
      sleep_for(Seconds(2));
      for (const auto& name : {three[1], three[2]}) cluster.world.node(name).resume();
    };
    side_by_side(pause_two, [&] {
      cluster.on(three[0], [&](Store& store) { return store.protect("matrix", digests(blocks)); }).value();
    });
    EXPECT_LE(batches.count(), 16);
    EXPECT_EQ(repaired.count(), 0);
    EXPECT_EQ(pieces(), 16 * 64);
    cluster.destroy(cluster.some(7));
    EXPECT_TRUE(cluster.can_read(blocks));
  });
}

}  // namespace
}  // namespace farsolve::store
