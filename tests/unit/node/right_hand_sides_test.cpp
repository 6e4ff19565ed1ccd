#include <gmock/gmock.h>

#include <random>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

constexpr Index kOrder = 64;

// Random right-hand sides, in one part, for the matrix of the job "owner".
struct LoadCases {
  LoadCases(const std::string& id, Index count, Dtype dtype = pb::FLOAT64) {
    const Shape shape{kOrder, count, dtype, pb::FLOAT64};
    const Buffer b = Buffer::allocate(shape.rhs_size());
    std::mt19937_64 random(count);
    for (double& number : b.as<double>()) number = double(std::int64_t(random())) * 0x1p-63;
    rhs = {id, shape, 0, sha256(b.view()), b};
    submission = {.job_id = id, .shape = shape, .matrix_of = "owner", .rhs_parts = {rhs.digest}};
  }

  Part rhs;
  Submission submission;
};

class RightHandSides : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    owner.submission.options.set_panel_width(16);
    cluster.memory = 400 * kMiB;
    cluster.run([&] {
      cluster.upload("a1", owner).value();
      cluster.commit("a1", owner).value();
      cluster.result("a1", "owner").value();
      body();
    });
  }

  Status create(const LoadCases& cases) {
    return cluster.at("a1", [&](Worker& worker) {
      return capture([&] { worker.uploads().create(cases.rhs.job_id, cases.rhs.shape, "owner").value(); });
    });
  }

  Status submit(const LoadCases& cases) {
    if (const Status created = create(cases); !created) return created;
    return cluster.at("a1", [&](Worker& worker) {
      return capture([&] {
        worker.uploads().put_rhs_part(cases.rhs).value();
        worker.uploads().commit(cases.submission).value();
      });
    });
  }

  pb::Job job(const std::string& id) {
    return cluster.at("a1", [&](Worker& worker) { return worker.jobs().confirmed(id); }).value();
  }

  void leave_free(Bytes size) {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(drive.used() + size);
    }
  }

  // And waits until a1's directory says so.
  void leave_free_and_announce(Bytes size) {
    leave_free(size);
    const auto knows = [&](Worker& worker) -> Result<bool> {
      return std::ranges::max(worker.members().workers(), {}, &Member::disk_total).disk_total < 16 * kMiB;
    };
    ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", knows).value(); }));
  }

  // max |b − Ax|
  double residual(const LoadCases& cases) {
    const Buffer x = Buffer::copy_of(cluster.result("a1", cases.rhs.job_id).value());
    std::vector<Buffer> rows;
    for (const Part& part : owner.parts) rows.push_back(part.bytes);
    const Buffer a = concatenate(rows);
    const auto b = cases.rhs.bytes.as<const double>();
    std::vector<double> r(b.begin(), b.end());
    const Index width = std::ssize(r) / kOrder;
    for (Index i = 0; i < kOrder * kOrder; ++i) {
      for (Index k = 0; k < width; ++k)
        r[i / kOrder * width + k] -= a.as<double>()[i] * x.as<double>()[i % kOrder * width + k];
    }
    return std::abs(std::ranges::max(r, {}, [](double number) { return std::abs(number); }));
  }

  System owner{"owner", kOrder, 1};
  Cluster cluster{1};
};

TEST_F(RightHandSides, BatchesThatAreSolvedStaySolvedWhenAWorkerCrashes) {
  const LoadCases cases("many", 7000, pb::COMPLEX128);
  const Index spilled = probe_counts()["solve.spilled_right_hand_sides"];
  run([&] {
    submit(cases).value();
    const auto solved = [&] { return job("many").progress().solved_rhs_count(); };
    ASSERT_TRUE(world::eventually([&] { return solved() > 0; }));
    const Index before = solved();
    ASSERT_LT(before, 7000);
    cluster.world.node(job("many").coordinator() == "d2" ? "d1" : "d2").crash();
    ASSERT_TRUE(world::eventually([&] {
      EXPECT_GE(solved(), before);
      return job("many").state() == pb::SOLVED;
    }));
    EXPECT_FALSE(job("many").recoveries().empty());
    EXPECT_LT(residual(cases), 1e-11);
  });
  EXPECT_EQ(probe_counts()["solve.spilled_right_hand_sides"], spilled + 1);
}

TEST_F(RightHandSides, BatchesThatWereSolvedLongAgoStaySolvedWhenTheCoordinatorCrashes) {
  const LoadCases cases("many", 7000, pb::COMPLEX128);
  cluster.settings.max_lost_work_s = 5;
  run([&] {
    submit(cases).value();
    cluster.world.conditions().work_time = Seconds(0.5);
    const auto look = [&] {
      const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key("many")));
      return control::decode<pb::JobRecord>(entries.at(0)).job();
    };
    const auto solved = [&] { return look().progress().solved_rhs_count(); };
    ASSERT_TRUE(world::eventually([&] { return solved() > 0; }));
    const Index long_ago = solved();
    sleep_for(Seconds(2 * cluster.settings.max_lost_work_s));
    ASSERT_LT(solved(), 7000);
    cluster.world.node(look().coordinator()).crash();
    cluster.world.conditions().work_time = Seconds(0.05);
    Index least = long_ago;
    ASSERT_TRUE(world::eventually([&] {
      least = std::min(least, solved());
      return look().state() == pb::SOLVED;
    }));
    EXPECT_EQ(least, long_ago);
  });
}

// A job whose batches take seconds each, and are saved one by one.
class SavedRightHandSides : public RightHandSides {
 protected:
  SavedRightHandSides() { cluster.settings.max_lost_work_s = 5; }

  // Straight from etcd, so that it does not matter which workers are up.
  pb::Job look() {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key("many")));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  }

  // Returns for how long it had been refining when it had solved so many.
  double solve_some(Index least) {
    submit(cases).value();
    cluster.world.conditions().work_time = Seconds(0.5);
    EXPECT_TRUE(world::eventually([&] { return look().progress().triangular_solves() > 0; }));
    const Instant began = now();
    EXPECT_TRUE(world::eventually([&] { return look().progress().solved_rhs_count() >= least; }));
    return (now() - began).count();
  }

  void wait_for_saved(int batches) {
    ASSERT_TRUE(world::eventually([&] { return look().progress().saved_batches_size() >= batches; }));
  }

  // Returns the work that the job says it has lost.
  double crash_coordinator_and_finish() {
    EXPECT_EQ(look().state(), pb::RUNNING);
    world::Node& coordinator = cluster.world.node(look().coordinator());
    coordinator.crash();
    cluster.world.conditions().work_time = Seconds(0.05);
    EXPECT_TRUE(world::eventually([&] { return look().state() == pb::SOLVED; }));
    coordinator.restart();
    EXPECT_LT(residual(cases), 1e-11);
    double lost_s = 0;
    for (const pb::Job ended = look(); const pb::Recovery& recovery : ended.recoveries())
      lost_s += recovery.lost_work_s();
    return lost_s;
  }

  std::vector<store::Holding> blocks() {
    const auto list = [](Worker& worker) {
      return worker.store().inventory(bucket_name("batch", "many"), store::Redundancy::full, store::Pin::no);
    };
    return cluster.at("a1", list).value();
  }

  Index counted(const std::string& name) { return probe_counts()[name] - before[name]; }

  const LoadCases cases{"many", 8000, pb::COMPLEX128};  // in four batches
  std::remove_cvref_t<decltype(probe_counts())> before = probe_counts();
};

TEST_F(SavedRightHandSides, BecomePartOfTheRightResultAndAreThenCollected) {
  run([&] {
    solve_some(1);
    wait_for_saved(2);
    EXPECT_LE(crash_coordinator_and_finish(), cluster.settings.max_lost_work_s);
    EXPECT_THAT(look().progress().saved_batches(), testing::IsEmpty());
    EXPECT_TRUE(world::eventually([&] { return sleep_for(Seconds(5)), blocks().empty(); }));
  });
  EXPECT_EQ(counted("solve.restored_batch"), 2);
  EXPECT_EQ(counted("solve.saved_batch_was_lost"), 0);
}

TEST_F(SavedRightHandSides, WhatWasNotYetDueToBeSavedIsReportedAsLost) {
  cluster.settings.max_lost_work_s = 6000;
  run([&] {
    const double worked_s = solve_some(4000);
    ASSERT_GT(worked_s, 3 * cluster.settings.failure_timeout_s);
    EXPECT_NEAR(crash_coordinator_and_finish(), worked_s, cluster.settings.failure_timeout_s + 1);
  });
  EXPECT_EQ(counted("solve.saved_batch"), 0);
}

TEST_F(SavedRightHandSides, ThatTheStoreHasLostAreSolvedAgainAndReportedAsLost) {
  run([&] {
    const double worked_s = solve_some(4000);
    wait_for_saved(2);
    for (const store::Holding& block : blocks())
      cluster.at("a1", [&](Worker& worker) { return worker.store().erase(block.id), Status(); }).value();
    ASSERT_TRUE(world::eventually([&] { return blocks().empty(); }));
    EXPECT_GE(crash_coordinator_and_finish(), worked_s);
  });
  EXPECT_EQ(counted("solve.saved_batch_was_lost"), 2);
}

TEST_F(SavedRightHandSides, ThatWereSolvedForADamagedBAreNotRestored) {
  constexpr std::size_t kInThirdBatch = 5000;
  run([&] {
    solve_some(1);
    cluster.world.node(look().coordinator()).drive().spills().at(0).as<double>()[2 * kInThirdBatch * kOrder] =
        3;
    wait_for_saved(3);
    crash_coordinator_and_finish();
  });
  EXPECT_EQ(counted("solve.saved_batch_was_lost"), 1);
  EXPECT_EQ(counted("solve.restored_batch"), 2);
}

TEST_F(SavedRightHandSides, GiveWayToTheResultOnFullDisks) {
  run([&] {
    solve_some(1);
    wait_for_saved(3);
    cluster.world.conditions().work_time = Seconds(0.05);
    // Too little for a whole copy of x, also once the job has erased its earlier batches' replies.
    for (; counted("solve.result_waits_for_disk") == 0 && look().state() == pb::RUNNING;
         sleep_for(Seconds(0.01))) {
      for (world::Node& node : cluster.world.nodes()) {
        world::Drive& drive = node.drive();
        if (drive.space().free > 7500 * kKiB) drive.set_capacity(drive.used() + 7500 * kKiB);
      }
    }
    EXPECT_TRUE(world::eventually([&] { return look().state() == pb::SOLVED; })) << look().reason();
    EXPECT_LT(residual(cases), 1e-11);
  });
  EXPECT_GT(counted("solve.result_waits_for_disk"), 0);
}

TEST_F(RightHandSides, DamageToThePagedOutBOrXNeitherReachesTheResultNorFailsTheJob) {
  run([&] {
    constexpr Index kCount = 14'000, kInX = 0, kInB = kCount - 1;
    for (const auto& [column, damage] : {std::pair(kInX, 3.0), {kInB, 3.0}, {kInB, HUGE_VAL}}) {
      const std::string id = fmt::format("{}-{}", column, damage);
      const LoadCases cases(id, kCount);
      submit(cases).value();
      ASSERT_TRUE(world::eventually([&] { return job(id).progress().solved_rhs_count() > 0; }));
      cluster.world.node(job(id).coordinator()).drive().spills().at(0).as<double>()[column] = damage;
      EXPECT_LT(residual(cases), 1e-11) << id;
    }
  });
}

TEST_F(RightHandSides, LoadCasesWaitUntilTheDisksHaveRoomForTheirResult) {
  const LoadCases cases("waits", 2000);
  run([&] {
    for (int i = 0; i < 3; ++i) submit(LoadCases(fmt::format("kept{}", i), 2000)).value();
    cluster.result("a1", "kept2").value();
    sleep_for(Seconds(60));               // for their b to be collected
    leave_free_and_announce(700 * kKiB);  // enough for b, and not for x as well
    const Status refused = create(cases);
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code, Code::no_space) << refused.error().message;
    EXPECT_THAT(job("waits").reason(), HasSubstr("short of space"));

    for (const char* id : {"kept0", "kept1", "kept2"})
      cluster.at("a1", [&](Worker& worker) { return worker.jobs().erase(id); }).value();
    ASSERT_TRUE(world::eventually([&] { return submit(cases).ok(); }));
    EXPECT_LT(residual(cases), 1e-11);
  });
}

TEST_F(RightHandSides, AMinorityOfFullDisksHoldsNoUploadUp) {
  const LoadCases cases("fits", 2000);
  run([&] {
    for (const char* name : {"a2", "b2", "c2"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(drive.space().free);
    }
    sleep_for(Seconds(60));  // for the directory to say so
    const Status submitted = submit(cases);
    ASSERT_TRUE(submitted) << submitted.error().message;
    EXPECT_LT(residual(cases), 1e-11);
  });
}

TEST_F(RightHandSides, MoreThanTheDisksCouldEverHoldAreRefusedAtOnce) {
  run([&] {
    leave_free_and_announce(kMiB);
    const Status refused = create(LoadCases("huge", 14'000));
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code, Code::invalid);
    EXPECT_THAT(refused.error().message, HasSubstr("fewer than 14000 right-hand sides"));
  });
}

TEST_F(RightHandSides, LoadCasesThatComeTogetherAreNotPromisedTheSameRoom) {
  run([&] {
    leave_free_and_announce(1700 * kKiB);
    Index granted = 0;
    for_each_index(4, 4, [&](Index i) {
      granted += create(LoadCases(fmt::format("case{}", i), 2000)).ok();
    }).value();
    EXPECT_EQ(granted, 1);
  });
}

TEST_F(RightHandSides, AnUploadDoesNotGetRoomForMoreOfThemByHavingAskedForOne) {
  const LoadCases grown("grows", 2000);
  run([&] {
    for (int i = 0; i < 2; ++i) submit(LoadCases(fmt::format("kept{}", i), 2000)).value();
    cluster.result("a1", "kept1").value();
    sleep_for(Seconds(60));
    leave_free_and_announce(700 * kKiB);
    create(LoadCases("grows", 1)).value();
    const Status refused = create(grown);
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code, Code::no_space) << refused.error().message;
    EXPECT_TRUE(control::holds_room(job("grows").claim()));
  });
}

TEST_F(RightHandSides, AnXThatTheDisksHaveNoRoomForWaitsAndIsNotSolvedAgain) {
  const LoadCases cases("full", 2000);
  run([&] {
    submit(cases).value();
    leave_free(100 * kKiB);
    ASSERT_TRUE(
        world::eventually([&] { return job("full").reason().find("room for") != std::string::npos; }));
    const pb::Job waiting = job("full");
    sleep_for(Seconds(1800));
    EXPECT_EQ(job("full").epoch(), waiting.epoch());
    EXPECT_THAT(job("full").reason(), HasSubstr("x is verified"));
    leave_free(kGiB);
    EXPECT_LT(residual(cases), 1e-11);
    EXPECT_THAT(job("full").recoveries(), testing::IsEmpty());
  });
}

TEST_F(RightHandSides, AnXThatWaitsForRoomHoldsUpNoOtherLoadCaseOfItsMatrix) {
  const LoadCases large("full", 14'000), small("small", 1);
  run([&] {
    submit(large).value();
    submit(small).value();
    leave_free(2 * kMiB);
    ASSERT_FALSE(control::may_share_passes(job("full")));
    ASSERT_NE(job("small").state(), pb::SOLVED);
    EXPECT_TRUE(world::eventually([&] { return job("small").state() == pb::SOLVED; }));
    EXPECT_THAT(job("full").reason(), HasSubstr("x is verified"));
    leave_free(kGiB);
    EXPECT_LT(residual(large), 1e-11);
    EXPECT_LT(residual(small), 1e-11);
  });
}

}  // namespace
}  // namespace farsolve::node
