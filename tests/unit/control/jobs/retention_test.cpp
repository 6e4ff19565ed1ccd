#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

class RetentionPolicy : public testing::Test {
 protected:
  RetentionPolicy() { cluster.settings.cache_retention_s = 100; }

  Retention of(const std::string& kind, const std::string& id, const std::string& at = "b1") {
    return cluster
        .on(at,
            [&](Worker& worker) {
              std::ignore = capture([&] { return worker.jobs.make_matrices_agree(); });
              return retention_of(bucket_name(kind, id), worker.members.history().believed(),
                                  cluster.settings);
            })
        .value();
  }
  Result<pb::Job> create(const pb::Job& job) {
    return cluster.on("b1", [&](Worker& worker) { return worker.jobs.create(job); });
  }
  void set_state(const std::string& id, pb::JobState state) {
    cluster.on("b1", [&](Worker& worker) { return worker.jobs.update(id, become(state)); }).value();
  }
  void solve(const std::string& id) {
    pb::Job job = job_named(id);
    job.set_n(10);
    job.set_input_digest("digest");
    job.mutable_matrix()->set_bucket(bucket_name("matrix", id));
    create(job).value();
    for (const char* kind : {"matrix", "manifest", "rhs", "snapshot", "result"})
      EXPECT_EQ(of(kind, id), Retention::keep);
    ASSERT_TRUE(cluster.reaches("b1", id, pb::SOLVED));
    note_record(id);
  }
  void note_record(const std::string& id) {
    const auto note = [](pb::Job& job) { return job.set_recorded_state(job.state()), Status(); };
    cluster.on("b1", [&](Worker& worker) { return worker.jobs.update(id, note); }).value();
  }
  void erase(const std::string& id) { set_state(id, pb::DELETED), note_record(id); }

  Cluster cluster;
};

TEST_F(RetentionPolicy, KeepsWhatARestoreHoldsUntilItIsReleasedOrLeftAlone) {
  cluster.run([&] {
    const auto kinds = {"matrix", "manifest", "rhs"};
    std::vector<std::string> buckets;
    for (const char* kind : kinds) buckets.push_back(bucket_name(kind, "j"));
    const auto change = [&](auto holds) {
      cluster.on("b1", [&](Worker& worker) { return capture([&] { holds(worker.jobs.etcd(), buckets); }); })
          .value();
    };
    const auto expect = [&](Retention retention) {
      for (const char* kind : kinds) EXPECT_EQ(of(kind, "j"), retention) << kind;
    };
    change(hold_buckets), expect(Retention::keep);
    EXPECT_EQ(of("matrix", "other"), Retention::drop);
    change(release_buckets), expect(Retention::drop);
    cluster.settings.upload_expiry_s = 30;
    change(hold_buckets), sleep_for(Seconds(20)), expect(Retention::keep);
    sleep_for(Seconds(20)), expect(Retention::drop);
  });
}

TEST_F(RetentionPolicy, FollowsAJobThroughItsLife) {
  cluster.run([&] {
    solve("j");
    EXPECT_EQ(of("rhs", "j"), Retention::drop);
    EXPECT_EQ(of("snapshot", "j"), Retention::drop);
    EXPECT_EQ(of("matrix", "j"), Retention::cache);
    sleep_for(Seconds(101));
    EXPECT_EQ(of("matrix", "j"), Retention::drop);
    EXPECT_EQ(of("result", "j"), Retention::keep);
    erase("j");
    EXPECT_EQ(of("result", "j"), Retention::drop);
    EXPECT_EQ(of("record", "j"), Retention::keep);
    EXPECT_EQ(of("matrix", "an expired upload"), Retention::drop);
  });
}

TEST_F(RetentionPolicy, KeepsACachedMatrixAlthoughTheCoordinatorsClockJumpsAhead) {
  cluster.run([&] {
    solve("j");
    const std::string holder = cluster.coordinator(), other = cluster.far_from(holder);
    ASSERT_EQ(of("matrix", "j", other), Retention::cache);
    cluster.world.node(holder).skew_clock(Seconds(2 * 86'400));
    const auto is_dropped = [&] { return of("matrix", "j", other) == Retention::drop; };
    EXPECT_FALSE(eventually(is_dropped, Seconds(40)));
    EXPECT_EQ(of("matrix", "j", holder), Retention::cache);
  });
}

TEST_F(RetentionPolicy, KeepsACachedMatrixAlthoughTheCoordinatorStartedWithItsClockAhead) {
  cluster.run([&] {
    solve("j");
    const std::string first = cluster.coordinator(), other = cluster.far_from(first);
    for (const std::string& name : cluster.names) cluster.world.node(name).crash();
    cluster.world.node(first).skew_clock(Seconds(2 * 86'400));
    cluster.world.node(first).restart();
    sleep_for(Seconds(15));
    for (const std::string& name : cluster.names) {
      if (name != first) cluster.world.node(name).restart();
    }
    sleep_for(Seconds(30));
    ASSERT_EQ(cluster.coordinator(), first);
    EXPECT_EQ(of("matrix", "j", other), Retention::cache);
    sleep_for(Seconds(60));
    EXPECT_EQ(of("matrix", "j", other), Retention::drop);
  });
}

TEST_F(RetentionPolicy, KeepsABorrowedMatrixEvenIfItsOwnerIsDeleted) {
  cluster.run([&] {
    solve("owner");
    pb::Job borrower = job_named("borrower", pb::UPLOADING);
    borrower.set_matrix_of("an earlier borrower");
    borrower.mutable_matrix()->set_bucket(bucket_name("matrix", "owner"));
    create(borrower).value();
    erase("owner");
    EXPECT_EQ(of("matrix", "owner"), Retention::keep);
    EXPECT_EQ(of("manifest", "owner"), Retention::keep);
    set_state("borrower", pb::CANCELLED);
    EXPECT_EQ(of("matrix", "owner"), Retention::drop);
  });
}

// Voters that are rebuilt, or go back in time, would bring the borrower back unfinished.
TEST_F(RetentionPolicy, KeepsABorrowedMatrixUntilTheBorrowersEndingIsOnRecord) {
  cluster.run([&] {
    solve("owner");
    erase("owner");
    pb::Job borrower = job_named("borrower");
    borrower.set_input_digest("digest");
    borrower.mutable_matrix()->set_bucket(bucket_name("matrix", "owner"));
    create(borrower).value();
    ASSERT_TRUE(cluster.reaches("b1", "borrower", pb::SOLVED));
    EXPECT_EQ(of("matrix", "owner"), Retention::keep);
    set_state("borrower", pb::DELETED);
    EXPECT_EQ(of("manifest", "owner"), Retention::keep);
    note_record("borrower");
    EXPECT_EQ(of("matrix", "owner"), Retention::drop);
  });
}

TEST_F(RetentionPolicy, AnEtcdThatStartedAnewIsNotBelievedUntilItIsReconciled) {
  cluster.run([&] {
    const auto refusal_at = [&](const std::string& name) {
      return refusal(cluster.on(name, [&](Worker& worker) {
        return retention_of(bucket_name("matrix", "lost"), worker.members.history().believed(),
                            cluster.settings);
      }));
    };
    bool may_end = false;
    cluster.restore = [&](const Inheritance& inheritance) {
      JobTable(inheritance.etcd).restore(job_named("lost")).value();
      eventually([&] { return may_end; });
    };
    cluster.world.node("d2").crash();
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    EXPECT_EQ(refusal_at("b1"), Code::unavailable);
    cluster.world.node("c1").wipe();
    cluster.world.node("c1").restart();
    sleep_for(Seconds(60));
    EXPECT_TRUE(cluster.members("c1").quorum().recovering);
    EXPECT_EQ(refusal_at("c1"), Code::unavailable);
    EXPECT_EQ(refusal(create(job_named("lost"))), Code::unavailable);
    EXPECT_EQ(refusal(cluster.job("a1", "lost")), Code::unavailable);
    EXPECT_TRUE(cluster.runs.empty());
    may_end = true;
    EXPECT_TRUE(cluster.reaches("a1", "lost", pb::SOLVED));

    cluster.world.node("d2").restart();  // with the old generation on its disk
    ASSERT_TRUE(eventually([&] { return cluster.settled(); }));
    EXPECT_TRUE(create(job_named("new")));
    EXPECT_EQ(of("matrix", "an expired upload", "d2"), Retention::drop);
  });
}

TEST_F(RetentionPolicy, AJobWhoseEndWasLostWithEtcdRunsAgain) {
  cluster.run([&] {
    solve("j");
    const std::string holder = cluster.coordinator();
    for (const std::string& name : cluster.names) {
      if (name != holder) cluster.world.node(name).crash();
    }
    cluster.etcd.rebuild();
    ASSERT_TRUE(eventually([&] { return cluster.members(holder).quorum().recovering; }));
    const auto restore = [](const Inheritance& inheritance) {
      JobTable(inheritance.etcd).restore(job_named("j")).value();
      return std::vector<std::uint64_t>();
    };
    sleep_for(Seconds(5));
    cluster.on(holder, [&](Worker& worker) { return worker.members.found({.force = true}, restore); })
        .value();
    EXPECT_TRUE(cluster.reaches(holder, "j", pb::SOLVED));
  });
}

TEST_F(RetentionPolicy, ADamagedLineageFileDoesNotHoldUpTheCluster) {
  cluster.run([&] {
    Node& node = cluster.world.node("b1");
    node.crash();
    node.drive().flip_bit(kStandingFile, 8 * 17);
    node.restart();
    sleep_for(Seconds(3));
    EXPECT_TRUE(create(job_named("j")));
  });
}

}  // namespace
}  // namespace farsolve::control
