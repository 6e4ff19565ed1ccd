// What a restore, an import and an old database each make of pins and of the matrices' records.
#include "control/jobs/matrix_findings.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/retention.hpp"
#include "node/backup/coming_back.hpp"
#include "node/backup/restore.hpp"
#include "node/saving/pinning.hpp"
#include "store/coding/block_name.hpp"
#include "tests/unit/node/faults/histories.hpp"

namespace farsolve::node::histories {
namespace {

struct Backup {
  std::map<std::string, pb::SavedJob> jobs;
  std::map<std::tuple<std::string, Index, std::string>, pb::SavedBlock> names;  // by their content
  std::map<std::string, std::string> bytes;                                     // by name
};

auto key_of(const pb::SavedBlock& block) {
  return std::tuple(block.bucket(), block.index(), std::string(store::content_of(block.name())));
}

class Merges : public Histories {
 protected:
  template <class Body>
  auto at_worker(Body body) {
    return ask([&](Worker& worker) { return capture([&] { return body(worker); }); }).value();
  }

  Backup back_up(bool with_pinned = true) {
    return at_worker([&](Worker& w) {
      Backup backup;
      for (const auto page = save_jobs_after(w.table(), w.records(), "", with_pinned);
           const pb::SavedJob& saved : page.jobs()) {
        backup.jobs[saved.job().id()] = saved;
        auto blocks = saved.blocks();
        if (saved.with_matrix()) blocks.MergeFrom(save_matrix(w.store(), saved.job()).blocks());
        for (const pb::SavedBlock& block : blocks) {
          backup.names[key_of(block)] = block;
          backup.bytes[block.name()] = w.store().get({block.bucket(), block.index(), block.name()})->view();
        }
      }
      return backup;
    });
  }

  // Returns the id that the job has now.
  std::string restore(const Backup& backup, const std::string& id) {
    return at_worker([&](Worker& w) {
      const RestoreServices services{w.table(), w.store(), w.members(), w.records()};
      for (;;) {
        const pb::RestoredJob reply = restore_job(services, backup.jobs.at(id), false);
        if (reply.outcome() != pb::RestoredJob::WANTS_BLOCKS) return reply.id();
        for (const pb::RestoredJob::Wanted& wanted : reply.wanted()) {
          const pb::SavedBlock& block = backup.names.at(key_of(wanted.block()));
          restore_block(services, {wanted.into_bucket(), block.index(), block.name()},
                        Buffer::copy_of(backup.bytes.at(block.name())));
        }
      }
    });
  }

  // Zero gives it up.
  void pin(const std::string& id, double keep_s) {
    at_worker([&](Worker& w) {
      const double until_s = keep_s > 0 ? this_runtime().cluster_time_s() + keep_s : 0;
      const auto change = [&](pb::Job& job) {
        return control::pin_to_change(job).set_until_s(until_s), Status();
      };
      w.table().update(id, change).value();
      w.records().secure_shares(id, [](const pb::Job&) { return true; }).value();
      return true;
    });
  }

  control::Tenure matrix(const std::string& id) {
    return at_worker([&](Worker& w) { return w.jobs().status(id)->matrix.value(); });
  }

  std::vector<store::Holding> blocks_in(const std::string& bucket) {
    return at_worker(
        [&](Worker& w) { return w.store().quorum_inventory(bucket, {}, store::Pin::no).value(); });
  }

  void lose(const std::string& bucket) {
    for (const store::Holding& block : blocks_in(bucket))
      at_worker([&](Worker& w) { return w.store().erase(block.id), true; });
  }

  // After which the coordinator looks at the stored matrices.
  void replace_a_disk() {
    cluster.world.node("c1").wipe(), cluster.world.node("c1").restart(), sleep_for(kTimeToCollect);
  }
};

TEST_P(Merges, AnyOrderAndRepetitionOfBackupsGiveTheSameRecords) {
  cluster.run([&] {
    // The first has a short pin. The next two have its renewal, and only one has the matrix.
    constexpr int kBackups = 4, kOrders = 24;
    const bool ends_pins = GetParam() % 2;
    Names ids;
    std::map<std::string, std::string> x;
    leave_the_few_behind();
    for (int i = 0; i < kOrders; ++i)
      ids.push_back(fmt::format("dam{}", i)), x[ids[i]] = solve(ids[i], 1, 3600);
    std::vector<Backup> backups{back_up()};
    for (const std::string& id : ids) pin(id, kWeekS);
    backups.push_back(back_up(false)), backups.push_back(back_up());
    for (const std::string& id : ends_pins ? ids : Names()) pin(id, 0);
    backups.push_back(back_up(false));
    go_on_with_the_few();

    std::array<int, kBackups> order{0, 1, 2, 3};
    std::map<std::string, std::string> now_called;
    for (int i = 0; i < kOrders; ++i, std::ranges::next_permutation(order)) {
      if (i % 5 == 0) solve(ids[i], 2);
      for (const int backup : order) now_called[ids[i]] = restore(backups[backup], ids[i]);
      const pb::Pin pin = listed(now_called[ids[i]])->pin();
      sleep_for(Seconds(10));
      for (const int backup : order) EXPECT_EQ(restore(backups[backup], ids[i]), now_called[ids[i]]);
      EXPECT_EQ(listed(now_called[ids[i]])->pin().SerializeAsString(), pin.SerializeAsString()) << i;
      EXPECT_EQ(now_called[ids[i]] != ids[i], i % 5 == 0) << i;
    }
    lose_the_voters(), sleep_for(kTimeToCollect);
    for (const auto& [id, called] : now_called) {
      EXPECT_EQ(x_of(called), x[id]);
      const control::Tenure tenure = matrix(called);
      EXPECT_EQ(tenure.pinned && tenure.is_usable(), !ends_pins) << id;
      EXPECT_EQ(blocks_in(listed(called)->matrix().bucket()).empty(), ends_pins) << id;
      if (!ends_pins) {
        EXPECT_NEAR(tenure.kept_until_s.value_or(0) - this_runtime().cluster_time_s(), kWeekS, 2000) << id;
      }
    }
  });
}

TEST_P(Merges, ABackupOfTheSameClusterNeitherLengthensNorRevivesAPin) {
  cluster.run([&] {
    const Names ids{"running", "lapsed", "given-up", "shortened"};
    for (const std::string& id : ids) solve(id, 1, id == "lapsed" ? 100 : kWeekS);
    const Backup backup = back_up();
    pin("given-up", 0), pin("shortened", 1000), sleep_for(kTimeToCollect);
    for (const std::string& id : ids) {
      const control::Tenure before = matrix(id);
      restore(backup, id);
      EXPECT_EQ(matrix(id).kept_until_s, before.kept_until_s) << id;
    }
  });
}

TEST_P(Merges, TheLongerPinWinsWhicheverBackupHasTheMatrix) {
  cluster.run([&] {
    leave_the_few_behind(), solve("renewed", 1, 3600), solve("pinned-again", 1, kWeekS);
    const Backup weekly = back_up();
    pin("renewed", kWeekS);
    const Backup daily = back_up(false);
    go_on_with_the_few();
    restore(weekly, "renewed"), restore(daily, "renewed");
    restore(daily, "pinned-again"), pin("pinned-again", 3600), restore(weekly, "pinned-again");
    for (const char* id : {"renewed", "pinned-again"}) {
      EXPECT_TRUE(matrix(id).is_usable()) << id;
      EXPECT_NEAR(matrix(id).kept_until_s.value_or(0) - this_runtime().cluster_time_s(), kWeekS, 100) << id;
    }
  });
}

TEST_P(Merges, ARenewalThatComesBeforeItsMatrixCountsOnceThatHasComeAndHoldsNothingBefore) {
  cluster.run([&] {
    const Names ids{"renewed", "twice", "given-up", "imported"};
    leave_the_few_behind();
    for (const std::string& id : ids) solve(id, 1, 3600);
    const Backup weekly = back_up();
    pin("twice", 7200);
    const Backup monday = back_up(false);
    for (const std::string& id : ids) pin(id, kWeekS);
    const Backup tuesday = back_up(false);
    go_on_with_the_few(), restore(monday, "twice");
    for (const std::string& id : ids) {
      restore(tuesday, id);
      EXPECT_FALSE(matrix(id).stored) << id;
    }
    pin("given-up", 0), lose_the_voters();
    for (const char* id : {"renewed", "twice", "given-up"}) restore(weekly, id);
    EXPECT_FALSE(matrix("given-up").pinned);
    const auto expect_a_week = [&](const char* id) {
      EXPECT_TRUE(matrix(id).is_usable()) << id;
      EXPECT_NEAR(matrix(id).kept_until_s.value_or(0) - this_runtime().cluster_time_s(), kWeekS, 500) << id;
    };
    expect_a_week("renewed"), expect_a_week("twice");
    import(most), expect_a_week("imported");
    pin("renewed", 0), restore(tuesday, "renewed"), restore(weekly, "renewed"), sleep_for(kTimeToCollect);
    EXPECT_THAT(blocks_in(listed("renewed")->matrix().bucket()), IsEmpty());
  });
}

TEST_P(Merges, ADeletionWinsInEitherOrderAndGivesTheRoomBack) {
  cluster.run([&] {
    const Names ids{"first", "last", "imported", "submitted-again", "pinned-again"};
    leave_the_few_behind();
    for (const std::string& id : ids) solve(id, 1, kWeekS);
    const Backup weekly = back_up();
    for (const std::string& id : ids) erase(id);
    const Backup daily = back_up();
    go_on_with_the_few();
    const std::string x = solve("submitted-again", 1);
    restore(daily, "first");
    for (const char* id : {"first", "last", "imported", "pinned-again"}) restore(weekly, id);
    pin("pinned-again", 2 * kWeekS);
    for (const char* id : {"last", "submitted-again", "pinned-again"}) restore(daily, id);
    EXPECT_EQ(listed("last")->state(), pb::DELETED);
    import(most), restore(weekly, "last"), restore(weekly, "imported");
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      sleep_for(kTimeToCollect);
      for (const char* id : {"first", "last", "imported"}) {
        EXPECT_EQ(listed(id)->state(), pb::DELETED) << id;
        const pb::Job& saved = weekly.jobs.at(id).job();
        EXPECT_THAT(blocks_in(saved.matrix().bucket()), IsEmpty()) << id;
        EXPECT_THAT(blocks_in(saved.result().bucket()), IsEmpty()) << id;
      }
      EXPECT_EQ(x_of("submitted-again"), x);
      EXPECT_EQ(x_of("pinned-again"), x);
    }
  });
}

TEST_P(Merges, AJobThatHadNotEndedRunsOnlyOnceItsOwnerRepeatsIt) {
  cluster.run([&] {
    const Names ids{"repeated", "solved", "cancelled", "unwanted"};
    const auto edit = [&](const std::string& id, const std::function<void(pb::Job&)>& change) {
      at_worker([&](Worker& w) {
        return w.table().update(id, [&](pb::Job& job) { return change(job), Status(); }).value();
      });
    };
    leave_the_few_behind();
    cluster.world.conditions().work_time = Seconds(2);
    for (const std::string& id : ids) submit(System(id, 24, 1)), edit(id, control::put_parity_first);
    cluster.world.conditions().work_time = world::Conditions().work_time;
    const Backup early = back_up();
    at_worker([&](Worker& w) { return w.jobs().cancel("cancelled").value(); });
    edit("solved", control::resume);
    const std::string x = x_of("solved");
    const Backup late = back_up();

    go_on_with_the_few();
    for (const std::string& id : ids) restore(early, id);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      sleep_for(kTimeToCollect);
      for (const std::string& id : ids) EXPECT_EQ(listed(id)->pause().cause(), pb::Pause::RESTORED) << id;
    }
    for (const char* id : {"solved", "cancelled"}) EXPECT_EQ(restore(late, id), id);
    EXPECT_EQ(x_of("solved"), x);
    EXPECT_EQ(listed("cancelled")->state(), pb::CANCELLED);
    EXPECT_EQ(cluster.commit(via, System("repeated", 24, 2)).error().code, Code::conflict);
    EXPECT_TRUE(listed("repeated")->awaits_owner());

    // The voters forget that it was repeated, and the workers do not.
    const Snapshot before = GetParam() % 2 ? cluster.etcd.snapshot() : empty;
    cluster.world.conditions().work_time = Seconds(2);
    cluster.commit(via, System("repeated", 24, 1)).value();
    ASSERT_FALSE(control::has_ended(listed("repeated")->state()));
    cluster.etcd.roll_back(before);
    cluster.world.conditions().work_time = world::Conditions().work_time;
    expect_close(x_of("repeated"), x);

    const std::string bucket = listed("unwanted")->matrix().bucket();
    ASSERT_THAT(blocks_in(bucket), testing::Not(IsEmpty()));
    erase("unwanted"), sleep_for(kTimeToCollect);
    EXPECT_THAT(blocks_in(bucket), IsEmpty());
  });
}

TEST_P(Merges, AJobThatIsSetAsideTakesOnlyItsOwnMatrixAlong) {
  cluster.run([&] {
    leave_the_few_behind(), solve("dam", 1, kWeekS);
    const Backup backup = back_up();
    go_on_with_the_few();
    const std::string x = solve("dam", 2), kept_as = restore(backup, "dam");
    const std::string bucket = listed(kept_as)->matrix().bucket();
    erase(kept_as), sleep_for(kTimeToCollect), replace_a_disk();
    EXPECT_THAT(blocks_in(bucket), IsEmpty());
    EXPECT_TRUE(matrix("dam").is_usable());
    const auto of_manifest = [&](Worker& w) {
      return control::retention_of(bucket_name("manifest", "dam"), w.table().etcd(), cluster.settings);
    };
    EXPECT_EQ(ask(of_manifest).value(), Retention::keep);
    expect_close(solve_load_case("wind", "dam", 2), x);
  });
}

TEST_P(Merges, PinningOneMatrixOfAnIdThatIsGoneLeavesTheOtherAlone) {
  cluster.run([&] {
    leave_the_few_behind(), solve("dam", 1, kWeekS);
    const Backup backup = back_up();
    go_on_with_the_few(), solve("dam", 2);
    const std::string kept_as = restore(backup, "dam");
    lose(listed("dam")->matrix().bucket());
    at_worker([&](Worker& w) {
      const PinServices services{w.table(), w.store(), w.members(), w.records(), w.jobs(), cluster.settings};
      return pin_matrix(services, "dam", {.keep_s = 1000, .can_send = true});
    });
    EXPECT_FALSE(matrix("dam").is_usable());
    EXPECT_TRUE(matrix(kept_as).is_usable());
  });
}

TEST_P(Merges, EitherMatrixOfOneIdShowsItsOwnLoss) {
  cluster.run([&] {
    leave_the_few_behind(), solve("dam", 1, kWeekS);
    const Backup backup = back_up();
    go_on_with_the_few(), solve("dam", 2, kWeekS);
    Names ids{"dam", restore(backup, "dam")};
    if (GetParam() % 2) std::ranges::reverse(ids);
    lose(listed(ids[0])->matrix().bucket()), replace_a_disk();
    EXPECT_FALSE(matrix(ids[0]).is_usable());
    EXPECT_TRUE(matrix(ids[1]).is_usable());
    solve_load_case("wind", ids[1], 3);
    EXPECT_FALSE(matrix(ids[0]).is_usable());
  });
}

TEST_P(Merges, ARestoreGivesBackALostMatrixAndALostRecord) {
  cluster.run([&] {
    const std::string x = solve("dam", 1, kWeekS);
    const Backup backup = back_up();
    lose(listed("dam")->matrix().bucket()), lose(bucket_name(kRecordKind, "dam")), replace_a_disk();
    ASSERT_FALSE(matrix("dam").is_usable());
    restore(backup, "dam");
    EXPECT_TRUE(matrix("dam").is_usable());
    lose_the_voters();
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(Merges, AMatrixThatIsFoundWholeHasNoEvictedPatch) {
  cluster.run([&] {
    solve("dam", 1, kWeekS);
    pb::Job job = listed("dam").value();
    const auto left = at_worker([&](Worker& w) {
      for (std::uint64_t patch = 1; patch <= 100; ++patch) {
        if (patch < 100) job.mutable_matrix()->mutable_patched()->add_patches()->set_number(patch);
        w.table().etcd().commit({.puts = {{control::eviction_key("dam", patch), ""}}}).value();
      }
      control::record_as_whole(w.table().etcd(), job);
      return w.table().matrices().get("dam").evicted_patches;
    });
    EXPECT_THAT(left, ElementsAre(100));
  });
}

TEST_P(Merges, AJobThatAwaitsItsAcknowledgementComesBackWithItsKeepAndWithoutAMatrix) {
  cluster.run([&] {
    leave_the_few_behind(), solve("dam", 1, kWeekS);
    Backup backup = back_up(false);
    backup.jobs["dam"].mutable_job()->mutable_provisional();
    go_on_with_the_few(), restore(backup, "dam");
    EXPECT_FALSE(matrix("dam").is_usable());
    EXPECT_EQ(listed("dam")->options().keep_s(), kWeekS);
  });
}

TEST_P(Merges, ABackupInAnOutageHasThePinnedMatrixAndTheTimeThatItHadLeft) {
  cluster.run([&] {
    solve("over", 1, 10), solve("dam", 1, 300), sleep_for(kUntilAllIsQuiet);
    stop(most), sleep_for(Seconds(1000));
    const auto saved = [&](const char* id) {
      return at_worker([&](Worker& w) { return save_job(w.table(), w.records(), id, true).jobs(0); });
    };
    EXPECT_FALSE(saved("over").with_matrix());
    ASSERT_TRUE(saved("dam").with_matrix());
    EXPECT_NEAR(as_it_comes_back(saved("dam")).pin().until_s() - this_runtime().cluster_time_s(), 270, 30);
  });
}

TEST_P(Merges, AnotherSubmissionOfTheSameNumbersKeepsItsPin) {
  cluster.run([&] {
    leave_the_few_behind();
    const std::string x = solve("dam", 1, kWeekS);
    solve("over", 1, 10), sleep_for(3 * kUntilAllIsQuiet);
    const Backup backup = back_up();
    go_on_with_the_few();
    for (const char* id : {"dam", "over"}) ASSERT_EQ(solve(id, 1), x);
    std::string kept_as;
    if (GetParam() % 2) {
      // Now a root lists the cluster's own job, by an item that fits both.
      cluster.etcd.roll_back(cluster.etcd.snapshot()), sleep_for(kUntilAllIsQuiet);
      const auto conflicts = import(most);
      ASSERT_EQ(conflicts.size(), 1u);
      kept_as = conflicts[0].kept_as.at(0);
    } else {
      EXPECT_EQ(restore(backup, "over"), "over");
      kept_as = restore(backup, "dam");
    }
    erase("dam"), sleep_for(kTimeToCollect);
    EXPECT_TRUE(matrix(kept_as).pinned);
    expect_close(solve_load_case("wind", kept_as, 1), x);
  });
}

TEST_P(Merges, AnImportGivesARestoredJobItsPinAndRevivesNoneThatWasGivenUp) {
  cluster.run([&] {
    solve("common", 1, kWeekS), solve("other", 1, kWeekS), solve("renewed", 1, kWeekS),
        leave_the_few_behind();
    pin("common", 2 * kWeekS), pin("other", 0), pin("renewed", 0);
    const std::string x = solve("dam", 1, kWeekS);
    const Backup backup = back_up(false);
    go_on_with_the_few(), restore(backup, "dam"), pin("common", 0), pin("renewed", kWeekS),
        sleep_for(kUntilAllIsQuiet);
    // The outage has made it longer, which is no renewal.
    ASSERT_GT(listed("other")->pin().changed_at_s(), backup.jobs.at("other").job().pin().changed_at_s());
    import(most);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      sleep_for(kTimeToCollect);
      EXPECT_TRUE(matrix("dam").pinned && matrix("renewed").pinned);
      for (const char* id : {"common", "other"})
        EXPECT_THAT(blocks_in(listed(id)->matrix().bucket()), IsEmpty()) << id;
    }
    expect_close(solve_load_case("wind", "dam", 1), x);
  });
}

TEST_P(Merges, AnEvictionThatAnOldDatabaseRemembersDoesNotOutrankALaterPin) {
  cluster.run([&] {
    const std::string x = solve("dam", 1, 1000);
    sleep_for(kUntilAllIsQuiet);
    const auto set_state = [&](pb::Matrix::State state) {
      at_worker([&](Worker& w) {
        pb::Matrix record = *w.table().matrices().get("dam").record;
        record.set_state(state);
        return w.table()
            .etcd()
            .commit({.puts = {{control::record_key("dam"), control::encode(record)}}})
            .value();
      });
    };
    set_state(pb::Matrix::EVICTED);
    const Snapshot old = cluster.etcd.snapshot();
    set_state(pb::Matrix::WHOLE), pin("dam", kWeekS);
    cluster.etcd.roll_back(old), sleep_for(3 * kUntilAllIsQuiet);
    EXPECT_TRUE(matrix("dam").pinned && matrix("dam").is_usable());
    expect_close(solve_load_case("wind", "dam", 1), x);
  });
}

TEST_P(Merges, TheAgeOfAnOldDatabaseIsNoOutage) {
  cluster.run([&] {
    solve("long", 1, kWeekS), solve("short", 1, 200), sleep_for(kUntilAllIsQuiet);
    const double until_s = matrix("long").kept_until_s.value();
    const Snapshot old = cluster.etcd.snapshot();
    sleep_for(Seconds(1000)), cluster.etcd.roll_back(old), sleep_for(3 * kUntilAllIsQuiet);
    EXPECT_FALSE(matrix("short").pinned);
    EXPECT_NEAR(matrix("long").kept_until_s.value_or(0), until_s, 100);
  });
}

// The voters serve all along, and the workers that are left see that.
TEST_P(Merges, AFoundingDoesNotCutAnOutageShort) {
  cluster.run([&] {
    solve("dam", 1, 300), sleep_for(3 * kUntilAllIsQuiet);
    stop(most), sleep_for(Seconds(1000)), stop(few);
    start({"a2", "b2", "c2"}), sleep_for(3 * kUntilAllIsQuiet), stop({"a2", "b2", "c2"});
    cluster.etcd.roll_back(cluster.etcd.snapshot()), start(all), sleep_for(kUntilAllIsQuiet);
    EXPECT_TRUE(matrix("dam").pinned);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Merges, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
