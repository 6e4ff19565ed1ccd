#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"
#include "node/api/documents/stopping.hpp"
#include "tests/unit/node/cluster.hpp"
#include "tests/unit/node/load_case_at_work.hpp"

namespace farsolve::node {
namespace {

TEST(ALoadCaseWhoseMatrixIsGone, IsRefusedAndDoesNotCountAgainstTheQuota) {
  Cluster cluster(1);
  cluster.settings.cache_retention_s = 1;
  const System owner("owner", 32, 1);
  System load_case("case", 32, 1);
  load_case.parts.clear();
  load_case.submission.matrix_parts.reset();
  load_case.submission.matrix_of = "owner";
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    ASSERT_TRUE(world::eventually([&] {
      sleep_for(Seconds(5));
      return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "owner")); })
          ->empty();
    }));

    const Status submitted = cluster.at("a1", [&](Worker& worker) {
      return capture([&] {
        worker.uploads().create("case", load_case.submission.shape, "owner").value();
        worker.uploads().put_rhs_part(load_case.rhs).value();
        worker.uploads().commit(load_case.submission).value();
      });
    });
    ASSERT_FALSE(submitted);
    const auto usage = cluster.at("a1", [](Worker& worker) {
      return capture([&] { return control::usage_of(worker.etcd(), owner_of("case")); });
    });
    const Index unfinished = usage->unfinished_jobs();
    EXPECT_EQ(unfinished, 0) << "after: " << submitted.error().message;

    const System with_its_matrix("case", 32, 1);
    cluster.upload("a1", with_its_matrix).value();
    cluster.commit("a1", with_its_matrix).value();
    EXPECT_TRUE(cluster.result("a1", "case"));
  });
}

// Or rebuilt voters would give the owner's id to other data, whose commit would erase the matrix.
TEST(ALoadCase, IsOpenedOnlyOnceTheJobWhoseMatrixItSharesIsOnRecord) {
  Cluster cluster(1);
  const System owner("owner", 32, 1);
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    const auto open_case = [&](Worker& worker) {
      return capture([&] {
        // An acknowledgement of which no client has heard yet.
        pb::Job unseen = worker.table().get("owner").value();
        unseen.set_id("unseen");
        unseen.clear_recorded_state();
        worker.table().restore_all({unseen}).value();
        worker.uploads().create("case", owner.submission.shape, "unseen").value();
        return worker.store().inventory(bucket_name("record", "unseen")).value();
      });
    };
    EXPECT_FALSE(cluster.at("a1", open_case)->empty());
  });
}

TEST(ACachedMatrix, OutlivesDisksThatAreReplacedOneByOne) {
  Cluster cluster(1);
  const System owner("owner", 200, 1);
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    const auto parts = [&] {
      return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "owner")); })
          ->size();
    };
    const std::size_t all = parts();
    ASSERT_GT(all, 0u);
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      sleep_for(Seconds(60));
      cluster.world.node(name).wipe();
      cluster.world.node(name).restart();
      ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    }
    const std::size_t left = parts();
    EXPECT_EQ(left, all);
  });
}

// Repair gives a cache no parity back, so that wears away.
TEST(ACachedMatrix, OutlivesDisksThatAreReplacedThreeAtATime) {
  Cluster cluster(1);
  const System owner("owner", 640, 1);
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    const std::array workers{"a1", "b1", "c1", "d1", "a2", "b2", "c2", "d2"};
    for (std::size_t first = 0; first < 24; first += 3) {
      const std::set<std::string> names{workers[first % 8], workers[(first + 1) % 8],
                                        workers[(first + 2) % 8]};
      const auto ask = [&](Worker& w) { return capture([&] { return objection_to_stopping(names, w); }); };
      ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", ask)->empty(); }));
      for (const std::string& name : names) cluster.world.node(name).wipe();
      for (const std::string& name : names) cluster.world.node(name).restart();
      ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    }
    const auto look = [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "owner")); };
    const std::size_t left = cluster.at("a1", look)->size();
    EXPECT_EQ(left, owner.parts.size());
  });
}

// On short disks, a job that is acknowledged by its outcome leaves a matrix without parity.
class ACacheOfTwoCopies : public testing::TestWithParam<int> {
 protected:
  void solve(Index n = 160) {
    System owner("owner", n, 1, "dam");
    owner.submission.rereadable = true;
    owner.submission.options.set_method(pb::LOW_RANK);
    const auto create = [&](Worker& w) {
      return w.uploads().create("owner", owner.submission.shape, "", {}, {}, {true});
    };
    cluster.at("a1", create).value();
    const auto send = [&](Worker& w) {
      return capture([&] {
        w.uploads().put_rhs_part(owner.rhs).value();
        for (const Part& part : owner.parts) w.uploads().put_matrix_part(part).value();
      });
    };
    cluster.at("a1", send).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    sleep_for(Seconds(30));
    all = owner.parts.size();
    ASSERT_EQ(parts().size(), all);
    ASSERT_EQ(parts().front().tolerance, 1);
  }

  std::vector<store::Holding> parts() {
    const auto look = [](Worker& w) {
      return w.store().inventory(bucket_of(w, "matrix", "owner"), store::Redundancy::two_copies,
                                 store::Pin::no);
    };
    return cluster.at("a1", look).value();
  }

  void fill_disks(double share) {
    for (const char* name : workers) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(Bytes(share * double(drive.space().total)));
    }
    sleep_for(Seconds(300));
  }

  void retire(const std::vector<std::string>& names) {
    for (const std::string& name : names)
      cluster.at("a1", [&](Worker& w) { return w.members().set_draining(name, true); }).value();
    const auto drained = [](Worker& w) { return Result(w.store().drained_workers()); };
    ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", drained)->size() == names.size(); }));
    for (const std::string& name : names) cluster.world.node(name).wipe();
    sleep_for(Seconds(10));
  }

  void replace_disk(const std::string& name) {
    const auto ask = [&](Worker& w) { return capture([&] { return objection_to_stopping({name}, w); }); };
    ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", ask)->empty(); }));
    cluster.world.node(name).wipe();
    cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  std::set<std::string> holders_of_first_part() {
    const std::vector<std::string> holders = parts().front().holders;
    return {holders.begin(), holders.end()};
  }

  bool may_stop(const std::set<std::string>& names) {
    const auto ask = [&](Worker& w) { return capture([&] { return objection_to_stopping(names, w); }); };
    return world::eventually([&] { return cluster.at("a1", ask)->empty(); });
  }

  void replace_disks(const std::set<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe();
    for (const std::string& name : names) cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  void SetUp() override {
    cluster.settings.defer_parity_from_n = 0;
    cluster.leave_no_room_for_parity_of_caches();
  }

  static constexpr std::array workers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  Cluster cluster{std::uint64_t(GetParam())};
  std::size_t all = 0;
};

TEST_P(ACacheOfTwoCopies, OutlivesDisksThatAreReplacedAsSoonAsThatIsAllowed) {
  cluster.run([&] {
    solve();
    for (const char* name : workers) replace_disk(name);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, OutlivesDisksThatAreReplacedInPairsAsSoonAsThatIsAllowed) {
  cluster.run([&] {
    solve();
    for (std::size_t i = 0; i < workers.size() && parts().size() == all; ++i) {
      for (std::size_t j = 0; j < i && parts().size() == all; ++j) {
        const auto ask = [&](Worker& w) {
          return capture([&] { return objection_to_stopping({workers[i], workers[j]}, w); });
        };
        if (!world::eventually([&] { return cluster.at("a1", ask)->empty(); })) continue;
        for (const char* name : {workers[i], workers[j]}) cluster.world.node(name).wipe();
        for (const char* name : {workers[i], workers[j]}) cluster.world.node(name).restart();
        ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
        sleep_for(Seconds(30));
      }
    }
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, OutlivesThreeDisksThatAreReplacedAtOnceThoughAnotherIsHalfFull) {
  cluster.run([&] {
    solve(640);
    std::set<std::string> names = holders_of_first_part();
    const auto is_other = [&](const char* name) { return !names.contains(name); };
    names.insert(*std::ranges::find_if(workers, is_other));
    world::Drive& drive = cluster.world.node(*std::ranges::find_if(workers, is_other)).drive();
    drive.set_taken_by_others(Bytes(0.6 * double(drive.space().total)));
    sleep_for(Seconds(60));
    ASSERT_TRUE(may_stop(names));
    sleep_for(Seconds(60));
    replace_disks(names);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, OutlivesBothDisksWhileALoadCaseIsOpen) {
  cluster.run([&] {
    solve();
    const std::set<std::string> names = holders_of_first_part();
    const Shape shape = System("case", 160, 1, "dam").submission.shape;
    cluster.at("a1", [&](Worker& w) { return w.uploads().create("case", shape, "owner", {}, {}, {true}); })
        .value();
    ASSERT_TRUE(may_stop(names));
    replace_disks(names);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, OutlivesDisksThatAreReplacedInTurnWhileALoadCaseIsOpen) {
  cluster.run([&] {
    solve();
    const Shape shape = System("case", 160, 1, "dam").submission.shape;
    cluster.at("a1", [&](Worker& w) { return w.uploads().create("case", shape, "owner", {}, {}, {true}); })
        .value();
    for (const char* name : workers) replace_disk(name);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, HoldsItsLastHolderUpForALoadCaseJustWhileThereIsNoRoomForTheSecond) {
  cluster.run([&] {
    solve();
    const Shape shape = System("case", 160, 1, "dam").submission.shape;
    const auto at_work = keep_load_case_at_work(cluster, "case", shape, "owner");
    const std::vector<std::string> holders = parts().front().holders;
    replace_disk(holders.at(1));
    for (const char* name : workers) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(drive.space().free);
    }
    EXPECT_FALSE(may_stop({holders.at(0)}));
    fill_disks(0.6);
    replace_disk(holders.at(0));
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, GetsAThirdOnlyOnceAndOnlyWhereBothAreToStop) {
  cluster.run([&] {
    solve(640);
    const std::set<std::string> names = holders_of_first_part();
    std::vector<std::size_t> expected, copies;
    for (const store::Holding& part : parts())
      expected.push_back(std::set(part.holders.begin(), part.holders.end()) == names ? 3 : 2);
    for (int ask = 0; ask < 3; ++ask) ASSERT_TRUE(may_stop(names));
    ASSERT_TRUE(may_stop({"b1", "b2"}));
    for (const store::Holding& part : parts()) copies.push_back(part.holders.size());
    EXPECT_EQ(copies, expected);
  });
}

TEST_P(ACacheOfTwoCopies, IsAtTwoSitesAgainWhenTheOddOneOfThreeIsLost) {
  cluster.run([&] {
    solve();
    const std::string home = parts().front().holders.at(0), away = parts().front().holders.at(1);
    // So the third goes to the home's site.
    for (const char* name : workers) {
      world::Drive& drive = cluster.world.node(name).drive();
      if (name[0] != home[0] && name != away)
        drive.set_taken_by_others(Bytes(0.6 * double(drive.space().total)));
    }
    ASSERT_TRUE(may_stop({home, away}));
    ASSERT_EQ(parts().front().holders.size(), 3u);
    fill_disks(0);
    replace_disks({away});
    sleep_for(Seconds(60));
    EXPECT_TRUE(parts().front().has_its_copies);
  });
}

TEST_P(ACacheOfTwoCopies, HoldsNoPairUpAndOutlivesItWhereThereIsNoRoomForSpares) {
  cluster.run([&] {
    solve();
    const std::set<std::string> names = holders_of_first_part();
    fill_disks(0.6);
    ASSERT_EQ(parts().front().holders.size(), 1u);
    EXPECT_TRUE(may_stop(names));
    sleep_for(Seconds(60));
    EXPECT_EQ(parts().front().holders.size(), 2u);
    replace_disks(names);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, LeavesWorkersThatDrainAndOutlivesTheEvictionOfItsSparesAfterwards) {
  cluster.run([&] {
    solve();
    retire({"b1", "c1", "d1"});
    EXPECT_EQ(parts().size(), all);
    fill_disks(0.6);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, LeavesThemOnHalfFullDisksTooAndThenRests) {
  cluster.run([&] {
    solve();
    fill_disks(0.6);
    ASSERT_EQ(parts().front().tolerance, 0);
    retire({"b1", "c1"});
    sleep_for(Seconds(300));
    const Index repairs = probe_counts()["store.block_repaired"];
    sleep_for(Seconds(900));
    EXPECT_EQ(probe_counts()["store.block_repaired"], repairs);
    EXPECT_EQ(parts().size(), all);
  });
}

TEST_P(ACacheOfTwoCopies, RestsHoweverFarOneWorkerHasEvictedItsSpares) {
  cluster.run([&] {
    solve(640);  // so that the spares outweigh the store's reserve
    for (const char* name : {"a1", "b1", "c1"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      const Index evictions = probe_counts()["store.spares_evicted"];
      const Bytes capacity = drive.space().total;
      // One part over half full, so that the eviction leaves room for most of the spares, but not for all.
      drive.set_capacity(2 * (drive.used() - MatrixParts{640}.size(0)));
      sleep_for(Seconds(60));
      ASSERT_GT(probe_counts()["store.spares_evicted"], evictions) << name;
      const Index repairs = probe_counts()["store.block_repaired"];
      sleep_for(Seconds(60));
      EXPECT_EQ(probe_counts()["store.block_repaired"], repairs) << name;
      drive.set_capacity(capacity);
    }
  });
}

TEST_P(ACacheOfTwoCopies, HoldsNobodyUpWhereThereIsNoRoomForBoth) {
  cluster.run([&] {
    solve();
    fill_disks(0.6);
    for (const char* name : {"b1", "c1"}) replace_disk(name);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ACacheOfTwoCopies, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
