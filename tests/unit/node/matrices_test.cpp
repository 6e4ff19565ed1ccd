// What a matrix's record says is what the disks hold.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/etcd/keys.hpp"
#include "node/saving/pinning.hpp"
#include "tests/unit/node/cluster.hpp"
#include "tests/unit/node/load_case_at_work.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

class Matrices : public testing::Test {
 protected:
  void SetUp() override {
    cluster.settings.defer_parity_from_n = 0;
    cluster.settings.cache_retention_s = 1000;
  }

  // Unless it pins its matrix, it ends before that has parity.
  pb::Job solve(const std::string& id, std::optional<double> keep_s = {}, const std::string& matrix_of = {}) {
    System system{id, 160, 1, "dam"};
    system.submission.rereadable = true;
    system.submission.options.set_method(pb::LOW_RANK);
    if (keep_s) system.submission.options.set_keep_s(*keep_s);
    if (!matrix_of.empty()) system.parts.clear(), system.submission.matrix_parts.reset();
    system.submission.matrix_of = matrix_of;
    const auto send = [&](Worker& w) {
      return capture([&] {
        w.uploads().create(id, system.submission.shape, matrix_of, {}, {}, {true}).value();
        w.uploads().put_rhs_part(system.rhs).value();
        for (const Part& part : system.parts) w.uploads().put_matrix_part(part).value();
      });
    };
    cluster.at("a1", send).value();
    bucket = cluster.commit("a1", system)->matrix().bucket();
    cluster.result("a1", id).value();
    EXPECT_TRUE(eventually([&] { return status(id).is_acknowledged(); }));
    return status(id).job;
  }

  // It doubles some rows of the dam, and `bucket` becomes the patch's.
  void patch(const std::string& id, const std::string& base, const std::vector<Index>& rows,
             const std::function<void(const System&)>& after_commit = {}) {
    System system{id, 160, 1, "dam"};
    Submission& submission = system.submission;
    submission.matrix_parts.reset(), submission.matrix_of = base, submission.rereadable = true;
    submission.options = options_of_patches;
    submission.patch.rows = rows, submission.shape.patch_rows = std::ssize(rows);
    const Buffer entries = Buffer::allocate(std::ssize(rows) * kX);
    for (auto to = entries.as<double>().begin(); const Index row : rows) {
      for (const double entry : system.parts[row / 5].bytes.as<double>().subspan(row % 5 * 160, 160))
        *to++ = 2 * entry;
    }
    submission.patch_parts = {sha256(entries.view())};
    const auto send = [&](Worker& w) {
      return capture([&] {
        w.uploads().create(id, submission.shape, base, {}, {}, {true}).value();
        w.uploads().put_rhs_part(system.rhs).value();
        w.uploads().put_patch_part({id, submission.shape, 0, submission.patch_parts[0], entries}).value();
      });
    };
    cluster.at("a1", send).value();
    // The reply may come only after the acknowledgement, which `after_commit` has to precede.
    Result<pb::Job> committed = pb::Job();
    Scope commit;
    commit.spawn([&] { committed = cluster.commit("a1", system); });
    pb::Job job;
    while (after_commit && committed && job.state() == pb::UPLOADING) {
      sleep_for(Seconds(0.002));
      job = cluster.at("a1", [&](Worker& w) { return w.table().peek(id); }).value();
    }
    if (!after_commit || !committed) commit.join(), job = committed.value();
    const pb::StoredMatrix patched = job.matrix();
    bucket = patch_bucket(patched, patched.patched().patches().rbegin()->number());
    if (after_commit) after_commit(system);
    commit.join();
    cluster.result("a1", id).value();
    EXPECT_TRUE(eventually([&] { return status(id).is_acknowledged(); }));
  }

  Result<pb::Job> pin(const PinOrder& order, const std::string& id = "job") {
    return cluster.at("a1", [&](Worker& w) {
      const PinServices services{w.table(), w.store(), w.members(), w.records(), w.jobs(), cluster.settings};
      return capture([&] { return pin_matrix(services, id, order); });
    });
  }
  JobView status(const std::string& id) {
    return cluster.at("a1", [&](Worker& w) { return w.jobs().status(id); }).value();
  }
  control::Tenure matrix(const std::string& id = "job") { return status(id).matrix.value(); }
  std::vector<store::Holding> parts() {
    const auto look = [&](Worker& w) { return w.store().quorum_inventory(bucket, {}, store::Pin::no); };
    return cluster.at("a1", look).value();
  }
  // Not a1, which is asked.
  std::vector<std::string> holders_of_a_part() {
    std::vector<store::Holding> all = parts();
    std::erase_if(all, [](const store::Holding& part) { return std::ranges::count(part.holders, "a1") > 0; });
    return all.at(0).holders;
  }
  bool parts_go() {
    return eventually([&] { return sleep_for(Seconds(1)), parts().empty(); }, Seconds(200));
  }
  Bytes charged() {
    return cluster.at("a1", [](Worker& w) { return w.table().usage("admin"); })->stored_bytes();
  }
  void erase(const std::string& id) {
    cluster.at("a1", [&](Worker& w) { return w.jobs().erase(id); }).value();
  }
  void fill_for_a_while(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(drive.space().free);
    }
    sleep_for(Seconds(100));
    for (const std::string& name : names) cluster.world.node(name).drive().set_taken_by_others(0);
  }
  void wipe(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
  }

  store::Protection figures() {
    store::Protection shown;
    const auto count = [](Worker& w) { return Result(w.required_data().protection()); };
    EXPECT_TRUE(eventually([&] { return (shown = cluster.at("a1", count).value()).complete; }));
    return shown;
  }
  bool gets_the_all_clear() {
    const auto is_clear = [](const store::Protection& shown) {
      return shown.tolerance >= 3 && shown.under_protected + shown.unreadable == 0;
    };
    return eventually([&] { return is_clear(figures()); }, Seconds(100));
  }

  static constexpr std::array kWorkers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  static constexpr std::size_t kParts = 32;
  static constexpr Bytes kX = 160 * kNumberBytes, kA = 160 * kX;
  Cluster cluster{1};
  std::string bucket;
  pb::JobOptions options_of_patches;
};

TEST_F(Matrices, ACacheIsShownAsStoredUntilItsTimeIsOver) {
  cluster.run([&] {
    const pb::Job job = solve("job");
    EXPECT_TRUE(matrix().stored);
    EXPECT_FALSE(matrix().pinned);
    EXPECT_EQ(matrix().kept_until_s, job.timing().ended_at_s() + 1000);
    EXPECT_EQ(charged(), kX);
    sleep_for(Seconds(1001));
    EXPECT_FALSE(matrix().stored);
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, ACacheOutlivesAMinorityFromItsAcknowledgementOnAndThenAnother) {
  cluster.run([&] {
    solve("job");
    for (const store::Holding& part : parts()) ASSERT_TRUE(part.protected_fully);
    wipe({"b1", "c1", "d1"});
    sleep_for(Seconds(100));
    for (const store::Holding& part : parts()) ASSERT_TRUE(part.protected_fully);
    wipe({"a2", "b2", "c2"});
    EXPECT_EQ(solve("case", {}, "job").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, TheAllClearWaitsForTheParityOfACache) {
  cluster.run([&] {
    solve("job");
    wipe({"b1", "c1", "d1"});
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
    const store::Protection shown = figures();
    const Index weak = std::ranges::count(parts(), false, &store::Holding::protected_fully);
    ASSERT_GT(weak, 0);
    EXPECT_GE(shown.under_protected, weak);
    ASSERT_TRUE(gets_the_all_clear());
    wipe({"a2", "b2", "c2"});
    EXPECT_EQ(solve("case", {}, "job").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, TheAllClearWaitsForACacheOnlyWhileTheDisksHaveRoomForItsParity) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    sleep_for(Seconds(100));
    EXPECT_TRUE(gets_the_all_clear());
    EXPECT_EQ(figures().weak_caches, 1);
    for (const char* name : kWorkers) cluster.world.node(name).drive().set_capacity(kGiB);
    EXPECT_EQ(figures().tolerance, 1);
    ASSERT_TRUE(gets_the_all_clear());
    EXPECT_TRUE(std::ranges::all_of(parts(), &store::Holding::protected_fully));
    EXPECT_EQ(figures().weak_caches, 0);
  });
}

TEST_F(Matrices, ACacheThatHasKeptItsParityOnShortDisksIsRepaired) {
  cluster.run([&] {
    solve("job");
    cluster.leave_no_room_for_parity_of_caches();
    wipe({"b1", "c1", "d1"});
    sleep_for(Seconds(100));
    ASSERT_TRUE(gets_the_all_clear());
    EXPECT_EQ(figures().weak_caches, 0);
    wipe({"a2", "b2", "c2"});
    EXPECT_EQ(solve("case", {}, "job").state(), pb::SOLVED);
  });
}

// Repair leaves it alone, since the absent workers are a part of the minority that it must outlive.
TEST_F(Matrices, WhileWorkersAreDownTheFiguresPromiseNoMoreThanACacheCanSpare) {
  cluster.run([&] {
    solve("job");
    for (const char* name : {"b1", "c1"}) cluster.world.node(name).crash();
    sleep_for(Seconds(200));
    const store::Protection shown = figures();
    EXPECT_EQ(shown.under_protected, 0);
    EXPECT_EQ(shown.tolerance, std::ranges::min(parts(), {}, &store::Holding::tolerance).tolerance);
  });
}

TEST_F(Matrices, ThousandsOfEvictedCachesAreCountedByTheSecondReading) {
  cluster.run([&] {
    std::vector<pb::StoreRequired> evicted(4000);
    for (std::size_t i = 0; i < evicted.size(); ++i)
      evicted[i].set_bucket(bucket_name("matrix", fmt::format("job{}", i), 1));
    const auto count = [&](Worker& w) {
      return Result(w.store().protection(evicted, store::RollCall::call));
    };
    sleep_for(Seconds(30)), cluster.at("a1", count).value(), sleep_for(Seconds(10));
    EXPECT_TRUE(cluster.at("a1", count)->complete);
  });
}

TEST_F(Matrices, ACacheThatIsEvictedOrExpiredDoesNotHoldBackTheAllClear) {
  cluster.run([&] {
    solve("job");
    fill_for_a_while({kWorkers.begin(), kWorkers.end()});
    ASSERT_FALSE(matrix().stored);
    EXPECT_TRUE(gets_the_all_clear());
    solve("later");
    sleep_for(Seconds(1001));
    wipe({"b1", "c1", "d1"});
    EXPECT_TRUE(gets_the_all_clear());
  });
}

TEST_F(Matrices, ALargeCacheIsAcknowledgedWithParityIfThatLeavesTheDisksHalfFree) {
  for (const char* name : kWorkers) cluster.world.node(name).drive().set_capacity(10 * kGiB);
  cluster.run([&] {
    const auto has_room_for = [&](Bytes size) {
      return cluster.at("a1", [&](Worker& w) { return Result(w.store().has_room_for_parity_of_cache(size)); })
          .value();
    };
    EXPECT_TRUE(has_room_for(10 * kGiB));
    EXPECT_FALSE(has_room_for(30 * kGiB));
  });
}

TEST_F(Matrices, ACacheIsExpectedToFailToGetParityOnTinyDisksThatAreAlmostEmpty) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    const bool has_parity = parts().at(0).protected_fully;
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_parity), "has_parity");
  });
}

TEST_F(Matrices, ACacheGetsItsParityOnceTheDisksHaveRoomAndNoSooner) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    sleep_for(Seconds(100));
    EXPECT_TRUE(std::ranges::none_of(parts(), &store::Holding::protected_fully));
    for (const char* name : kWorkers) cluster.world.node(name).drive().set_capacity(kGiB);
    sleep_for(Seconds(700));
    EXPECT_EQ(std::ranges::count(parts(), true, &store::Holding::protected_fully), Index(kParts));
  });
}

TEST_F(Matrices, APatchGivesItsRootParityAndKeepsItUntilTheLastUserGoes) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    const std::string root = solve("job").matrix().bucket();
    EXPECT_FALSE(std::ranges::all_of(parts(), &store::Holding::protected_fully));
    patch("patched", "job", {3});
    const std::string of_patch = std::exchange(bucket, root);
    EXPECT_TRUE(std::ranges::all_of(parts(), &store::Holding::protected_fully));
    erase("job");
    sleep_for(Seconds(200));
    EXPECT_EQ(parts().size(), kParts);
    erase("patched");
    EXPECT_TRUE(parts_go());
    bucket = of_patch;
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, ADeletedJobsPatchStaysUntilItIsOverwritten) {
  cluster.run([&] {
    solve("job");
    patch("first", "job", {3, 4});
    const std::string of_first = bucket;
    patch("second", "first", {4});
    patch("third", "second", {3, 9});
    erase("first");
    sleep_for(Seconds(200));
    bucket = of_first;
    EXPECT_EQ(parts().size(), 2u);
    erase("second");
    EXPECT_TRUE(parts_go());
    patch("fourth", "third", {20});
  });
}

TEST_F(Matrices, OneFullDiskEvictsNoPatchThatTheOthersHaveRoomFor) {
  cluster.run([&] {
    solve("job", 5000);
    patch("patched", "job", {3});
    const std::string home = parts().at(0).holders.at(0);
    fill_for_a_while({home});
    EXPECT_TRUE(matrix("patched").stored);
    EXPECT_EQ(parts().size(), 2u);
    sleep_for(Seconds(1000));
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, TheEvictionOfAPatchIsRecordedAndSparesAPinnedRoot) {
  cluster.run([&] {
    solve("job", 5000);
    patch("patched", "job", {3});
    EXPECT_TRUE(matrix("patched").stored);
    EXPECT_FALSE(matrix("patched").pinned);
    fill_for_a_while({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    EXPECT_FALSE(matrix("patched").stored);
    EXPECT_TRUE(parts_go());
    EXPECT_TRUE(matrix().stored);
  });
}

TEST_F(Matrices, APatchedMatrixIsNotShownAsStoredOnceAnEarlierPatchHasGone) {
  cluster.run([&] {
    solve("job");
    patch("first", "job", {3});
    patch("second", "first", {4});
    options_of_patches.set_keep_s(5000);
    patch("third", "second", {3});
    sleep_for(Seconds(1001));
    EXPECT_FALSE(matrix("second").stored || matrix("second").pinned);
    EXPECT_TRUE(matrix("third").pinned);
  });
}

TEST_F(Matrices, APatchedMatrixIsNotShownAsUsableOnceItsPatchIsLost) {
  cluster.run([&] {
    solve("job", 5000);
    patch("patched", "job", {3});
    sleep_for(Seconds(20));
    const store::BlockId lost = parts().at(0).id;
    cluster.at("a1", [&](Worker& w) { return w.store().erase(lost), Status(); }).value();
    wipe({"d2"});
    EXPECT_TRUE(eventually([&] { return !matrix("patched").is_usable(); }, Seconds(100)));
    EXPECT_TRUE(matrix().is_usable());
  });
}

TEST_F(Matrices, APinnedPatchThatIsLostIsShownSoAndTakenAgainFromItsJob) {
  options_of_patches.set_keep_s(5000);
  cluster.run([&] {
    solve("job", 5000);
    patch("patched", "job", {3});
    sleep_for(Seconds(20));
    const store::BlockId lost = parts().at(0).id;
    cluster.at("a1", [&](Worker& w) { return w.store().erase(lost), Status(); }).value();
    wipe({"d2"});
    EXPECT_TRUE(eventually([&] { return !matrix("patched").is_usable(); }, Seconds(100)));
    patch("patched", "job", {3});
    EXPECT_TRUE(matrix("patched").is_usable());
    EXPECT_EQ(solve("case", {}, "patched").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, OneFullDiskEvictsNoMatrixButASecondDoes) {
  cluster.run([&] {
    solve("job");
    fill_for_a_while({"b1"});
    EXPECT_TRUE(matrix().stored);
    EXPECT_EQ(parts().size(), kParts);
    fill_for_a_while({"c1"});
    EXPECT_FALSE(matrix().stored);
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, TheLossOfACacheIsRecordedOnlyOnceEveryWorkerHasAnswered) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    const std::vector<std::string> lost{"b1", "b2", "c1", "c2", "d1"};
    cluster.world.node("d2").crash();
    wipe(lost);
    sleep_for(Seconds(100));
    ASSERT_LT(parts().size(), kParts);
    EXPECT_TRUE(matrix().stored);
    wipe({"d2"});
    EXPECT_TRUE(eventually([&] { return !matrix().stored; }, Seconds(100)));
  });
}

TEST_F(Matrices, ACacheIsNotShownAsUsableWhileBothCopiesOfAPartAreAway) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    const std::vector<std::string> holders = holders_of_a_part();
    for (const std::string& name : holders) cluster.world.node(name).crash();
    const auto is_usable = [&] { return matrix().is_usable(); };
    EXPECT_TRUE(eventually(std::not_fn(is_usable), Seconds(60)));
    for (const std::string& name : holders) cluster.world.node(name).restart();
    EXPECT_TRUE(eventually(is_usable, Seconds(60)));
  });
}

TEST_F(Matrices, APatchWhoseRootIsLostIsAcknowledgedOnceTheRootsJobIsSubmittedAgain) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    const pb::Job root = solve("job");
    const std::vector<std::string> holders = holders_of_a_part();
    patch("patched", "job", {3}, [&](const System& patched) {
      wipe(holders);
      ASSERT_TRUE(
          eventually([&] { return !matrix().is_usable() && status("patched").job.takes_parts_again(); }));
      EXPECT_THAT(cluster.commit("a1", patched).error().message, testing::HasSubstr("submit job job again"));
      EXPECT_EQ(solve("job").result_sha256(), root.result_sha256());
    });
    EXPECT_TRUE(matrix().is_usable());
    EXPECT_FALSE(status("job").job.takes_parts_again());
  });
}

TEST_F(Matrices, LoadCasesThatWaitForTheRoomOfEachOthersMatricesDoNotWaitForEver) {
  cluster.settings.cache_retention_s = 10'000;
  cluster.run([&] {
    const auto open = [&](const std::string& on) {
      return cluster.at("a1", [&](Worker& w) { return w.uploads().create(on + "-case", {640, 100}, on); });
    };
    for (const char* id : {"one", "two"}) {
      const System system(id, 640, 1);
      cluster.upload("a1", system).value(), cluster.commit("a1", system).value();
      cluster.result("a1", id).value();
      open(id).value();
      const auto take_back = [](pb::Job& job) {
        return job.mutable_claim()->set_state(pb::Claim::WAITING), Status();
      };
      cluster.at("a1", [&](Worker& w) { return w.table().update(id + std::string("-case"), take_back); })
          .value();
    }
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(drive.used() * 21 / 20);
    }
    sleep_for(Seconds(70));  // until the workers' listed figures say so
    ASSERT_FALSE(open("one"));
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(2)), open("one") || open("two"); }, Seconds(100)));
    EXPECT_NE(matrix("one").stored, matrix("two").stored);
  });
}

TEST_F(Matrices, TheParityOfAPatchThatHasEndedKeepsItsRoomUntilItIsStored) {
  cluster.leave_no_room_for_parity_of_caches();
  options_of_patches.set_method(pb::LOW_RANK);
  cluster.run([&] {
    const std::string root = solve("job").matrix().bucket();
    const auto owed = [&] {
      return cluster.at("a1", [](Worker& w) { return w.table().disk_demand(control::Freshness::hint); })
          ->owed_parity;
    };
    patch("patched", "job", {3}, [&](const System&) {
      ASSERT_TRUE(eventually([&] { return !owed().empty(); }));
      EXPECT_THAT(owed(), testing::ElementsAre(std::pair(root, kA)));
    });
    EXPECT_TRUE(eventually([&] { return owed().empty(); }));
  });
}

TEST_F(Matrices, APatchOutlivesTheDeletionOfItsManyLoadCasesAndGoesWithItsOwn) {
  cluster.settings.cache_retention_s = 86400;
  cluster.run([&] {
    constexpr int kLoadCases = 70;
    solve("job");
    patch("patched", "job", {3});
    const std::string of_patch = bucket;
    for (int i = 0; i < kLoadCases; ++i) solve(fmt::format("case{}", i), {}, "patched");
    sleep_for(Seconds(130));
    const auto read = [](Worker& w) { return capture([&] { return w.table().matrices().get("job"); }); };
    EXPECT_LT(std::ssize(cluster.at("a1", read)->uses), kLoadCases);
    for (int i = 0; i < kLoadCases; ++i) erase(fmt::format("case{}", i));
    bucket = of_patch;
    ASSERT_FALSE(parts_go());
    solve("later", {}, "patched");
    erase("later"), erase("patched");
    bucket = of_patch;
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, KeepNoneFreesItOnceTheJobHasEndedAndIsAcknowledged) {
  cluster.run([&] {
    solve("job", 0);
    EXPECT_FALSE(matrix().stored);
    EXPECT_TRUE(eventually([&] { return parts().empty(); }, Seconds(15)));
    EXPECT_TRUE(cluster.result("b1", "job"));
  });
}

TEST_F(Matrices, APinOutlivesAMinorityAtItsAcknowledgementAndThenFullDisks) {
  cluster.run([&] {
    const pb::Job job = solve("job", 3000);
    wipe({"b1", "c1", "d1"});
    sleep_for(Seconds(1100));
    for (const store::Holding& part : parts()) EXPECT_TRUE(part.protected_fully);
    fill_for_a_while({"a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_TRUE(matrix().pinned);
    EXPECT_EQ(matrix().kept_until_s, job.timing().ended_at_s() + 3000);
    EXPECT_EQ(charged(), kA + kX);
    const auto count = [](Worker& w) { return Result<Index>(w.required_data().protection().blocks); };
    EXPECT_TRUE(eventually([&] { return cluster.at("a1", count).value() > Index(kParts); }));
    sleep_for(Seconds(2000));
    EXPECT_EQ(charged(), kX);
    EXPECT_FALSE(matrix().stored);
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, AnOutageRunsNoPinDown) {
  cluster.run([&] {
    solve("over", 50);
    const double until_s = solve("job", 300).timing().ended_at_s() + 300;
    sleep_for(Seconds(100));
    for (const char* name : kWorkers) cluster.world.node(name).crash();
    sleep_for(Seconds(2000));
    for (const char* name : kWorkers) cluster.world.node(name).restart();
    sleep_for(Seconds(150));
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_TRUE(matrix().pinned);
    EXPECT_NEAR(matrix().kept_until_s.value_or(0), until_s + 2000, 30);
    EXPECT_EQ(charged(), kA + 2 * kX);
    EXPECT_FALSE(matrix("over").stored);
    sleep_for(Seconds(80));
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, NeitherARequestNorASweepDuringAnOutageMakesItCountAgainstAPin) {
  cluster.run([&] {
    const double until_s = solve("job", 300).timing().ended_at_s() + 300;
    solve("swept", 300);
    const std::span others(kWorkers.begin() + 1, kWorkers.end());
    for (const char* name : others) cluster.world.node(name).crash();
    sleep_for(Seconds(2000));
    EXPECT_FALSE(pin({.held = false}));
    const auto sweep = [&](Worker& w) {
      return capture([&] {
        EXPECT_TRUE(w.table().get("job")->has_pin());
        w.table().matrices().forget_spent_uses("swept", cluster.settings);
      });
    };
    cluster.at("a1", sweep).value();
    for (const char* name : others) cluster.world.node(name).restart();
    sleep_for(Seconds(150));
    for (const char* id : {"job", "swept"}) {
      EXPECT_TRUE(matrix(id).pinned) << id;
      EXPECT_GT(matrix(id).kept_until_s.value_or(0), until_s + 1950) << id;
    }
  });
}

TEST_F(Matrices, ALoadCasesCacheDoesNotPassForALongerPin) {
  cluster.run([&] {
    const double until_s = solve("job", 300).timing().ended_at_s() + 300;
    solve("case", {}, "job");
    EXPECT_NEAR(matrix().kept_until_s.value_or(0), until_s, 30);
    sleep_for(Seconds(400));
    EXPECT_TRUE(!matrix().pinned && matrix().kept_until_s > until_s + 600);
  });
}

TEST_F(Matrices, NoHolderEndsTheJobsOwnPin) {
  const std::vector<PinOrder> first_orders{{.keep_s = 0, .holder = "program"},
                                           {.held = true, .holder = "program"},
                                           {.keep_s = 5000, .holder = "program"},
                                           {.keep_s = 9000, .holder = "program"}};
  cluster.run([&] {
    for (int number = 0; const PinOrder& first : first_orders) {
      const std::string id = fmt::format("job{}", number++);
      const double until_s = solve(id, 5000).timing().ended_at_s() + 5000;
      pin(first, id).value(), pin({.keep_s = 0, .holder = "program"}, id).value();
      EXPECT_TRUE(matrix(id).pinned) << id;
      EXPECT_NEAR(matrix(id).kept_until_s.value_or(0), until_s, 1) << id;
      pin({.keep_s = 0}, id).value();
      EXPECT_FALSE(matrix(id).pinned) << id;
    }
  });
}

TEST_F(Matrices, OneFastClockLengthensNoPin) {
  cluster.run([&] {
    const double until_s = solve("job", 600).timing().ended_at_s() + 600;
    for (const char* name : kWorkers) cluster.world.node(name).crash();
    cluster.world.node(*std::begin(kWorkers)).skew_clock(Seconds(864'000));
    for (const char* name : kWorkers) cluster.world.node(name).restart(), sleep_for(Seconds(30));
    EXPECT_TRUE(matrix().pinned);
    EXPECT_NEAR(matrix().kept_until_s.value_or(0), until_s, 300);
  });
}

TEST_F(Matrices, AProgramsLapsedPinIsACacheThatGetsItsParityBackWithTheNext) {
  cluster.run([&] {
    solve("job", 100);
    pin({.keep_s = 100, .held = true}).value();
    sleep_for(Seconds(1500));
    EXPECT_TRUE(matrix().stored && !matrix().pinned);
    EXPECT_EQ(charged(), kX);
    wipe({"b1", "c1"});
    sleep_for(Seconds(60));
    pin({.keep_s = 1000}).value();
    EXPECT_TRUE(std::ranges::all_of(parts(), &store::Holding::protected_fully));
    EXPECT_EQ(charged(), kA + kX);
    fill_for_a_while({kWorkers.begin(), kWorkers.end()});
    EXPECT_EQ(parts().size(), kParts);
    pin({.keep_s = 0}).value();
    fill_for_a_while({kWorkers.begin(), kWorkers.end()});
    EXPECT_EQ(pin({.keep_s = 1000}).error().code, Code::not_found);
    EXPECT_FALSE(matrix().stored);
    EXPECT_EQ(charged(), kX);
  });
}

TEST_F(Matrices, ALoadCaseKeepsItsMatrixAsACacheForItsOwnTime) {
  cluster.run([&] {
    solve("job");
    sleep_for(Seconds(600));
    const pb::Job load_case = solve("case", {}, "job");
    erase("job");
    sleep_for(Seconds(700));
    EXPECT_EQ(matrix("case").kept_until_s, load_case.timing().ended_at_s() + 1000);
    EXPECT_EQ(parts().size(), kParts);
    sleep_for(Seconds(300));
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, AllLeaveTheDisksSoonAfterTheirTime) {
  cluster.run([&] {
    std::vector<std::string> buckets;
    for (const char* id : {"a", "b", "c", "d", "e", "f", "g", "h"})
      buckets.push_back(solve(id).matrix().bucket());
    sleep_for(Seconds(1000 + 135));
    for (const std::string& each : buckets) {
      bucket = each;
      EXPECT_TRUE(parts().empty()) << each;
    }
  });
}

TEST_F(Matrices, ALoadCasePinsACacheWithParityAndItCountsOnce) {
  cluster.run([&] {
    solve("job");
    solve("one", 3000, "job");
    for (const store::Holding& part : parts()) EXPECT_TRUE(part.protected_fully);
    solve("two", 2000, "job");
    EXPECT_EQ(charged(), kA + 3 * kX);
    EXPECT_TRUE(matrix("job").pinned);
    for (const char* id : {"job", "one"}) erase(id);
    sleep_for(Seconds(100));
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_EQ(charged(), kA + kX);
    erase("two");
    EXPECT_EQ(charged(), 0);
    EXPECT_TRUE(eventually([&] { return parts().empty(); }, Seconds(15)));
  });
}

TEST_F(Matrices, AnOpenLoadCaseDoesNotKeepACacheFromGettingItsParityBack) {
  cluster.run([&] {
    solve("job");
    cluster.at("a1", [](Worker& w) { return w.uploads().create("open", {160}, "job", {}, {}, {true}); })
        .value();
    wipe({"b1", "c1", "d1"});
    sleep_for(Seconds(100));
    for (const store::Holding& part : parts()) ASSERT_TRUE(part.protected_fully);
    wipe({"a2", "b2", "c2"});
    EXPECT_EQ(solve("case", {}, "job").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, ACacheWithAnOpenLoadCaseGetsItsParityOnceTheDisksHaveRoomAndNoSooner) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    solve("job");
    cluster.at("a1", [](Worker& w) { return w.uploads().create("open", {160}, "job", {}, {}, {true}); })
        .value();
    wipe({"b1"});
    sleep_for(Seconds(100));
    ASSERT_EQ(parts().size(), kParts);
    for (const store::Holding& part : parts()) EXPECT_TRUE(part.has_its_copies && !part.protected_fully);
    for (const char* name : kWorkers) cluster.world.node(name).drive().set_capacity(kGiB);
    sleep_for(Seconds(700));
    EXPECT_EQ(status("open").job.state(), pb::UPLOADING);
    EXPECT_EQ(std::ranges::count(parts(), true, &store::Holding::protected_fully), Index(kParts));
  });
}

TEST_F(Matrices, ACacheWithAnIdleLoadCaseIsEvictedAndCanBeSentAgainForIt) {
  cluster.run([&] {
    solve("job");
    cluster.at("a1", [](Worker& w) { return w.uploads().create("open", {160}, "job", {}, {}, {true}); })
        .value();
    fill_for_a_while({kWorkers.begin(), kWorkers.end()});
    EXPECT_FALSE(matrix().stored);
    EXPECT_THAT(parts(), testing::IsEmpty());
    sleep_for(Seconds(20)), solve("job");
    EXPECT_EQ(solve("open", {}, "job").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, ACacheStaysOnFullDisksWhileALoadCaseIsAtWork) {
  cluster.run([&] {
    solve("job");
    const auto at_work = keep_load_case_at_work(cluster, "open", {160}, "job");
    fill_for_a_while({kWorkers.begin(), kWorkers.end()});
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_EQ(solve("open", {}, "job").state(), pb::SOLVED);
  });
}

TEST_F(Matrices, AnIdleLoadCaseGoesOnIfNobodyHasNeededTheRoom) {
  cluster.settings.cache_retention_s = 100;
  cluster.run([&] {
    solve("job");
    cluster.at("a1", [](Worker& w) { return w.uploads().create("case", {160}, "job"); }).value();
    sleep_for(Seconds(1000));
    EXPECT_EQ(status("case").job.claim().state(), pb::Claim::LAPSED);
    EXPECT_EQ(solve("case", {}, "job").state(), pb::SOLVED);
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, ALoadCaseThatExpiresLetsGoOfIt) {
  cluster.settings.upload_expiry_s = 100;
  cluster.run([&] {
    solve("job");
    cluster.at("a1", [](Worker& w) { return w.uploads().create("case", {160}, "job"); }).value();
    erase("job");
    sleep_for(Seconds(50));
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_TRUE(parts_go());
  });
}

TEST_F(Matrices, RecordsAreMadeToAgreeWithTheJobsBeforeAnyIsCollected) {
  cluster.run([&] {
    solve("job", 3000);
    control::Transaction forget{
        .erasures = {control::keys_of_matrix("job"), control::KeyRange::only(control::kMatricesAgreeKey)}};
    control::put_use("other", "a job that is gone", {}, forget);
    sleep_for(Seconds(10));
    cluster.at("a1", [&](Worker& w) { return w.etcd().commit(forget); }).value();
    cluster.at("a1", [&](Worker& w) { return w.store().reconsider(bucket), Status(); }).value();
    sleep_for(Seconds(1100));
    EXPECT_EQ(parts().size(), kParts);
    EXPECT_EQ(control::matrix_in(cluster.etcd.entries(control::keys_of_matrix("job"))).record->durability(),
              pb::PARITY);
    EXPECT_THAT(cluster.etcd.entries(control::keys_of_matrix("other")), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace farsolve::node
