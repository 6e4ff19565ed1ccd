// Acknowledged jobs on workers that have just the disk or the memory that they need.

#include <gtest/gtest-spi.h>

#include "control/etcd/keys.hpp"
#include "core/api/buckets.hpp"
#include "farsolve/control.pb.h"
#include "job/worker/dense/factors.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/promised_room.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

constexpr Index kOrder = 1024;
constexpr Bytes kMatrixSize = kOrder * kOrder * kNumberBytes, kShare = kMatrixSize / 8;

// Each right-hand side is a multiple of the example's.
System with_right_hand_sides(System system, Index count) {
  const Shape shape{system.submission.shape.n, count};
  const Buffer b = Buffer::allocate(shape.rhs_size());
  for (Index i = 0; i < shape.n * count; ++i)
    b.as<double>()[i] = system.rhs.bytes.as<double>()[i / count] * double(1 + i % count);
  system.rhs = {system.rhs.job_id, shape, 0, sha256(b.view()), b};
  system.submission.shape = shape;
  system.submission.rhs_parts = {system.rhs.digest};
  return system;
}

class TightCluster : public testing::Test {
 protected:
  explicit TightCluster(std::uint64_t seed = 1) : cluster(seed) {}

  world::Drive& drive(const char* name) { return cluster.world.node(name).drive(); }

  // Eight workers with memory to spare need 4.2.
  void resize_disks(double shares) {
    for (const char* name : kWorkers) drive(name).set_capacity(Bytes(shares * kShare));
  }

  void give_just_enough_memory() { cluster.memory = scheduler::memory_needed(kMatrixSize, 8) / 8; }

  // Straight from etcd, so that it does not matter which workers are up.
  pb::Job job(const std::string& id = "job") {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key(id)));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  }

  void submit(const System& system) {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
  }

  // In FP64 on all workers, and slowly.
  void start(Index rhs_count) {
    System system = with_right_hand_sides({"job", kOrder, 1}, rhs_count);
    system.submission.options.set_fp64_only(true);
    system.submission.options.set_panel_width(32);
    submit(system);
    cluster.world.conditions().work_time = Seconds(0.3);
    ASSERT_TRUE(eventually([&] { return job().progress().step() > 0; }));
  }

  // Long enough for repair to do all that it will, while the job hardly moves.
  void hold_the_job_back() {
    sleep_for(Seconds(65));
    ASSERT_EQ(job().progress().phase(), "factoring");
  }

  testing::AssertionResult gets_solved() {
    cluster.world.conditions().work_time = world::Conditions().work_time;
    eventually([&] { return control::has_ended(job().state()); }, Seconds(200));
    if (job().state() == pb::SOLVED) return testing::AssertionSuccess();
    return testing::AssertionFailure() << pb::JobState_Name(job().state()) << ": " << job().reason();
  }

  // Than the coordinator's.
  std::vector<std::string> other_sites() {
    std::vector<std::string> sites{"a", "b", "c", "d"};
    std::erase(sites, job().coordinator().substr(0, 1));
    return sites;
  }

  static constexpr std::array kWorkers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  Cluster cluster;
};

TEST_F(TightCluster, RepairLeavesRoomForTheResult) {
  resize_disks(5.5);  // five shares of A, b and x
  cluster.run([&] {
    start(50);
    cluster.world.partition({other_sites().back()});
    hold_the_job_back();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, RepairLeavesRoomForTilesThatLeaveMemory) {
  resize_disks(4.6);
  give_just_enough_memory();
  cluster.run([&] {
    start(1);
    const std::vector<std::string> sites = other_sites();
    for (const std::string& site : {sites[0], sites[1]}) cluster.world.node(site + "2").crash();
    hold_the_job_back();
    cluster.world.node(sites[2] + "2").crash();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, SnapshotsLeaveRoomForTheResult) {
  resize_disks(4.6);
  cluster.settings.max_lost_work_s = 1;
  cluster.run([&] {
    start(10);
    ASSERT_TRUE(eventually([&] { return job().progress().phase() != "factoring"; }, Seconds(2000)));
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, SnapshotsGiveWayToAVerifiedResultWhenOthersFillTheDisks) {
  resize_disks(8);
  cluster.settings.max_lost_work_s = 1;
  cluster.run([&] {
    start(10);
    ASSERT_TRUE(eventually([&] { return job().progress().step() > 24; }, Seconds(2000)));
    for (const char* name : kWorkers) drive(name).set_capacity(drive(name).used() + 16 * kPageSize);
    EXPECT_TRUE(gets_solved());
  });
}

class LostWork : public TightCluster {
 protected:
  static constexpr double kBudgetS = 10;
  explicit LostWork(std::uint64_t seed = 1) : TightCluster(seed) {
    cluster.settings.max_lost_work_s = kBudgetS;
  }

  void give_the_smallest_disks_that_take_a_long_job() {
    const auto least_shares = [&](Worker& worker) {
      std::vector<Member> workers = worker.members().workers();
      for (double shares = 4.6;; shares += 0.1) {
        for (Member& member : workers) member.disk_total = Bytes(shares * kShare);
        if (check_exposure({kOrder}, pb::FP64, workers, worker.store(), {.max_lost_work_s = 0.002}))
          return Result(shares);
      }
    };
    resize_disks(cluster.at("a1", least_shares).value());
  }

  double after_a_power_cut(Index step, const std::set<std::string>& staying_down = {}) {
    start(1);
    EXPECT_TRUE(eventually([&] { return job().progress().step() > step; }, Seconds(2000)));
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) {
      if (!staying_down.contains(node.name())) node.restart();
    }
    EXPECT_TRUE(gets_solved());
    EXPECT_FALSE(job().recoveries().empty());
    return job().recoveries().empty() ? HUGE_VAL : job().recoveries(0).lost_work_s();
  }

  double after_a_minority_crashes_late() {
    start(1);
    EXPECT_TRUE(eventually([&] { return job().progress().step() > 28; }, Seconds(2000)));
    for (const std::string& site : other_sites()) cluster.world.node(site + "2").crash();
    EXPECT_TRUE(eventually([&] { return !job().recoveries().empty(); }));
    EXPECT_TRUE(gets_solved());
    return job().recoveries().empty() ? 0 : job().recoveries(0).lost_work_s();
  }
};

TEST_F(LostWork, StaysWithinTheBudgetOnDisksWithRoomForSnapshots) {
  resize_disks(12);
  cluster.run([&] { EXPECT_LE(after_a_minority_crashes_late(), kBudgetS); });
}

// A known issue: these workers are far slower than any job is judged by, so it is taken though no snapshot
// fits. It must get its answer all the same.
TEST_F(LostWork, IsExpectedToFailToStayWithinTheBudgetOnTheSmallestDisksToo) {
  resize_disks(4.6);
  cluster.run([&] {
    const double lost_s = after_a_minority_crashes_late();
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_s, kBudgetS), "lost_s");
  });
}

// Real workers would need 9 ms for the job.
TEST_F(LostWork, RefusesAJobWhoseSnapshotsWouldNotFit) {
  cluster.settings.max_lost_work_s = 0.002;
  resize_disks(4.6);
  cluster.run([&] {
    System system("job", kOrder, 1);
    system.submission.options.set_fp64_only(true);
    cluster.upload("a1", system).value();
    const auto committed = cluster.commit("a1", system);
    ASSERT_FALSE(committed);
    EXPECT_EQ(committed.error().code, Code::invalid);
    EXPECT_TRUE(committed.error().message.starts_with("this cluster is too small"))
        << committed.error().message;
  });
}

// A known issue: only its coordinator finds that it needs the dense method.
TEST_F(LostWork, IsExpectedToFailToRefuseOrSolveAJobThatDoesNotCompress) {
  cluster.settings.max_lost_work_s = 0.0005;
  cluster.settings.low_rank_from_n = kOrder;
  resize_disks(4.6);
  cluster.run([&] {
    const System system("job", kOrder, 1);
    cluster.upload("a1", system).value();
    const bool refused_or_solved = !cluster.commit("a1", system) || gets_solved();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused_or_solved), "refused_or_solved");
    EXPECT_TRUE(job().reason().starts_with("this cluster is too small")) << job().reason();
  });
}

TEST_F(LostWork, StaysWithinTheBudgetOnTheSmallestDisksThatTakeALongJob) {
  cluster.run([&] {
    give_the_smallest_disks_that_take_a_long_job();
    EXPECT_LE(after_a_minority_crashes_late(), kBudgetS);
  });
}

TEST_F(LostWork, StaysWithinTheBudgetThroughAPowerCut) {
  cluster.run([&] { EXPECT_LE(after_a_power_cut(28), kBudgetS); });
}

TEST_F(LostWork, StaysWithinTheBudgetThroughAPowerCutAfterWhichAMinorityStaysDown) {
  cluster.run([&] { EXPECT_LE(after_a_power_cut(14, {"b2", "c2", "d2"}), kBudgetS); });
}

TEST_F(LostWork, StaysWithinTheBudgetThroughAPowerCutOnDisksWithRoomForSnapshots) {
  resize_disks(12);
  cluster.run([&] { EXPECT_LE(after_a_power_cut(28), kBudgetS); });
}

// A known issue: they have no room for a tile's new snapshot beside its old one.
TEST_F(LostWork, IsExpectedToFailToStayWithinTheBudgetThroughAPowerCutOnTheSmallestDisks) {
  cluster.run([&] {
    give_the_smallest_disks_that_take_a_long_job();
    const double lost_s = after_a_power_cut(28);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_s, kBudgetS), "lost_s");
  });
}

class RepeatedFaults : public LostWork, public testing::WithParamInterface<int> {
 protected:
  RepeatedFaults() : LostWork(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedFaults, testing::Range(1, 9));

// Each fault may cost the budget. Half as much is left after each, and those three halves would do for a
// step.
TEST_P(RepeatedFaults, LetAJobGetOnIfTheyAreOverABudgetApart) {
  constexpr double kLongBudgetS = 100;  // beside which noticing a fault takes no time
  cluster.settings.max_lost_work_s = kLongBudgetS;
  cluster.run([&] {
    start(1);
    cluster.world.conditions().work_time = Seconds(3);
    ASSERT_TRUE(eventually([&] { return job().progress().step() > 27; }, Seconds(5000)));
    ASSERT_TRUE(eventually([&] { return job().progress().step() > 28; }, Seconds(3 * kLongBudgetS / 2)));
    const Index step = job().progress().step();
    for (const std::string& site : other_sites()) {
      for (const char* number : {"1", "2"}) cluster.world.node(site + number).crash();
      sleep_for(Seconds(kLongBudgetS / 2));
      for (const char* number : {"1", "2"}) cluster.world.node(site + number).restart();
      sleep_for(Seconds(kLongBudgetS));
    }
    EXPECT_GT(job().progress().step(), step);
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, AnUploadGivesWayToAnAcknowledgedJobsResult) {
  resize_disks(12);
  cluster.run([&] {
    start(50);
    cluster.upload("a1", System("later", kOrder, 2)).value();
    for (const char* name : kWorkers) drive(name).set_capacity(drive(name).used() + 16 * kPageSize);
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, AnUploadGivesWayToTilesThatLeaveMemory) {
  resize_disks(12);
  give_just_enough_memory();
  cluster.run([&] {
    start(1);
    cluster.upload("a1", System("later", kOrder, 2)).value();
    for (const char* name : kWorkers) drive(name).set_capacity(drive(name).used() + 16 * kPageSize);
    for (const std::string& site : other_sites()) cluster.world.node(site + "2").crash();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, AJobWhoseInputHasTakenTheRoomOfItsResultIsNotAcknowledged) {
  const System system = with_right_hand_sides({"job", kOrder, 1}, 50);
  resize_disks(6);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    for (const char* name : kWorkers)
      drive(name).set_taken_by_others(drive(name).space().free - 16 * kPageSize);
    sleep_for(Seconds(60));  // until the directory shows it
    const auto committed = cluster.commit("a1", system);
    ASSERT_FALSE(committed);
    EXPECT_EQ(committed.error().code, Code::no_space);
    for (const char* name : kWorkers) drive(name).set_taken_by_others(0);
    cluster.commit("a1", system).value();
    EXPECT_TRUE(gets_solved());
  });
}

// With all that writes to them: snapshots, repair, spilled tiles and x.
class SmallestDisks : public TightCluster, public testing::WithParamInterface<int> {
 protected:
  SmallestDisks() : TightCluster(GetParam()) {}
};

TEST_P(SmallestDisks, AJobEndsThoughAMinorityIsLostOneByOne) {
  const Index rhs_count = GetParam() % 2 == 0 ? 1 : 100;
  give_just_enough_memory();
  cluster.settings.max_lost_work_s = 1;
  cluster.run([&] {
    const auto least = [&](Worker& worker) {
      return Result(disk_per_worker({kOrder, rhs_count}, worker.members().workers(), worker.store()));
    };
    // Claims count neither the last 1/64 of a disk nor the worker's own files.
    const Bytes size = cluster.at("a1", least).value() * 64 / 63 + 16 * kPageSize;
    for (const char* name : kWorkers) drive(name).set_capacity(size);
    start(rhs_count);
    for (const std::string& site : other_sites()) {
      cluster.world.node(site + "2").crash();
      sleep_for(Seconds(20 * GetParam()));
    }
    EXPECT_TRUE(gets_solved());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, SmallestDisks, testing::Range(1, 5));

// The figures of docs/sizing.md.
TEST(FullSize, TheSurvivorsOfAMinoritySpillUnderHalfAShare) {
  constexpr Bytes kLargest = Bytes(250'000) * 250'000 * kNumberBytes;
  const auto shares = [](Bytes memory) {
    return double(spill_after_minority({kLargest}, std::vector(256, Member{.memory = memory}))) * 256 /
           kLargest;
  };
  EXPECT_NEAR(shares(4 * kGiB), 0.47, 0.01);
  EXPECT_NEAR(shares(scheduler::memory_needed(kLargest, 256) / 256), 1.23, 0.01);
}

TEST_F(TightCluster, JobsAreDeletedAndListedWhileAnotherProgramTakesEveryFreeByte) {
  constexpr Index kJobs = 3;
  cluster.run([&] {
    for (Index i = 0; i < kJobs; ++i) {
      submit(System(std::to_string(i), 64, i));
      cluster.result("a1", std::to_string(i)).value();
    }
    sleep_for(Seconds(60));
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    for (Index i = 0; i < kJobs; ++i) {
      const Status erased =
          cluster.once_at("a1", [&](Worker& worker) { return worker.jobs().erase(std::to_string(i)); });
      ASSERT_TRUE(erased) << erased.error().message;
    }
    // The tombstones are on record.
    for (const char* name : kWorkers)
      cluster.world.node(name).lose_power(), cluster.world.node(name).restart();
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
    const auto records = [](Worker& worker) { return worker.store().inventory(bucket_name("record", "0")); };
    EXPECT_EQ(cluster.at("a1", records)->back().id.index, 2);
    const auto list = [](Worker& worker) {
      return worker.jobs().list([](const pb::Job&) { return true; }, "", 100);
    };
    EXPECT_TRUE(cluster.at("a1", list)->views.empty());
  });
}

TEST_F(TightCluster, DeletingAResultFreesDisksThatAreWhollyFull) {
  constexpr Index kSmall = 64, kCount = 2000;
  const auto used = [&] {
    Bytes sum = 0;
    for (const char* name : kWorkers) sum += drive(name).used();
    return sum;
  };
  cluster.settings.cache_retention_s = 0;
  cluster.run([&] {
    submit(with_right_hand_sides({"job", kSmall, 1}, kCount));
    const Bytes result_size = std::ssize(cluster.result("a1", "job").value());
    const auto input_is_gone = [](Worker& worker) {
      return Result(worker.store().inventory(bucket_of(worker, "rhs", "job"))->empty() &&
                    worker.store().inventory(bucket_of(worker, "matrix", "job"))->empty() &&
                    worker.store().inventory(bucket_name("manifest", "job"))->empty());
    };
    do sleep_for(Seconds(60));  // looking puts off the collection
    while (!cluster.at("a1", input_is_gone).value());
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().free);

    const Bytes before = used();
    const auto erase = [](Worker& worker) { return worker.jobs().erase("job"); };
    const Status erased = cluster.once_at("a1", erase);
    eventually([&] { return before - used() >= result_size; }, Seconds(200));
    EXPECT_GE(before - used(), result_size) << (erased ? "" : erased.error().message);
  });
}

TEST_F(TightCluster, AResultCanBeDeletedOnFullDisksAfterManyDeletionsThatFreedNothing) {
  constexpr Index kEmpty = 40;
  const auto erase = [&](const std::string& id) {
    return cluster.once_at("a1", [&](Worker& worker) { return worker.jobs().erase(id); });
  };
  cluster.run([&] {
    submit(with_right_hand_sides({"job", 64, 1}, 2000));
    cluster.result("a1", "job").value();
    for (Index k = 0; k < kEmpty; ++k)
      cluster.at("a1", [&](Worker& w) { return w.uploads().create(std::to_string(k), {8}); }).value();
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    for (Index k = 0; k < kEmpty && erase(std::to_string(k));) ++k;
    const auto list = [](Worker& worker) {
      return worker.jobs().list([](const pb::Job&) { return true; }, "", 100);
    };
    EXPECT_TRUE(cluster.once_at("b1", list));
    const Status erased = erase("job");
    EXPECT_TRUE(erased);
  });
}

TEST_F(TightCluster, JobsAreListedAndDeletedOnFullDisksAfterManyCancellations) {
  constexpr Index kEmpty = 40;
  const auto cancel = [&](const std::string& id) {
    return cluster.once_at("a1", [&](Worker& worker) { return worker.jobs().cancel(id); }).ok();
  };
  const auto list = [](Worker& worker) {
    return worker.jobs().list([](const pb::Job&) { return true; }, "", 100);
  };
  cluster.run([&] {
    submit(with_right_hand_sides({"job", 64, 1}, 2000));
    cluster.result("a1", "job").value();
    for (Index k = 0; k < kEmpty; ++k)
      cluster.at("a1", [&](Worker& w) { return w.uploads().create(std::to_string(k), {8}); }).value();
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    EXPECT_TRUE(cancel("0"));
    for (Index k = 1; k < kEmpty && cancel(std::to_string(k));) ++k;
    EXPECT_TRUE(cancel("0")) << "a repeat needs no room";
    EXPECT_TRUE(cluster.once_at("b1", list));
    EXPECT_TRUE(cluster.once_at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }));
  });
}

TEST_F(TightCluster, AResultCanBeDeletedOnFullDisksAfterAllWorkersHaveEndedEmptyUploadsAtOnce) {
  constexpr Index kEmpty = 40, kOneByOne = 1;
  resize_disks(16);  // which have four spare pages
  const auto end = [&](Index k) {
    std::ignore = cluster.once_at(kWorkers[k % std::size(kWorkers)], [&](Worker& worker) -> Status {
      if (k % 2) return worker.jobs().erase(std::to_string(k));
      return capture([&] { worker.jobs().cancel(std::to_string(k)).value(); });
    });
  };
  cluster.run([&] {
    submit(with_right_hand_sides({"job", 64, 1}, 2000));
    cluster.result("a1", "job").value();
    for (Index k = 0; k < kEmpty; ++k)
      cluster.at("a1", [&](Worker& w) { return w.uploads().create(std::to_string(k), {8}); }).value();
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    for (Index k = 0; k < kOneByOne; ++k) end(k);
    for_each_index(kEmpty - kOneByOne, kEmpty, [&](Index k) { end(kOneByOne + k); }).value();
    const auto list = [](Worker& worker) {
      return worker.jobs().list([](const pb::Job&) { return true; }, "", 100, true);
    };
    const JobPage page = cluster.once_at("b1", list).value();
    EXPECT_FALSE(page.withheld.empty());
    EXPECT_GE(page.views.size() + page.withheld.size(), 21);
    EXPECT_EQ(page.views.at(0).job.id(), "job");
    EXPECT_EQ(page.views.at(0).job.state(), pb::SOLVED);
    EXPECT_TRUE(cluster.once_at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }));
  });
}

TEST_F(TightCluster, AJobThatFailsOnFullDisksIsWithheldFromTheListUntilThereIsRoom) {
  const auto fail = [](pb::Job& job) { return job.set_state(pb::FAILED), Status(); };
  const auto list = [&](bool may_withhold) {
    return cluster.once_at("b1", [&](Worker& worker) {
      return worker.jobs().list([](const pb::Job&) { return true; }, "", 100, may_withhold);
    });
  };
  cluster.run([&] {
    for (const char* id : {"cancelled", "failed"})
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().create(id, {8}); }).value();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("cancelled"); }).value();
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    // So that it fits into no page that has been begun.
    const auto explain = [](pb::Job& job) {
      return job.set_reason(std::string(4 * kPageSize, 'x')), Status();
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("failed", explain); }).value();
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("failed", fail); }).value();

    const JobPage page = list(true).value();
    ASSERT_EQ(page.views.size(), 1);
    EXPECT_EQ(page.views[0].job.state(), pb::CANCELLED);
    EXPECT_EQ(page.withheld, std::vector<std::string>{"failed"});
    const auto whole = list(false);
    EXPECT_TRUE(!whole && whole.error().code == Code::unavailable);

    for (const char* name : kWorkers) drive(name).set_taken_by_others(0);
    ASSERT_TRUE(eventually([&] { return list(true)->withheld.empty(); }));
    EXPECT_EQ(list(false)->views.at(1).job.state(), pb::FAILED);
  });
}

TEST_F(TightCluster, AJobWithALongHistoryCanBeCancelledOnFullDisks) {
  const auto add_history = [](pb::Job& job) -> Status {
    job.add_attempts()->set_detail(std::string(kPageSize, 'x'));
    for (Index k = 0; k < 600; ++k) job.add_allocation(fmt::format("worker{}", k));
    return {};
  };
  cluster.run([&] {
    cluster.at("a1", [](Worker& worker) { return worker.uploads().create("job", {8}); }).value();
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", add_history); }).value();
    for (const char* name : kWorkers) drive(name).set_taken_by_others(drive(name).space().total);
    EXPECT_TRUE(cluster.once_at("a1", [](Worker& worker) { return worker.jobs().cancel("job"); }));
    EXPECT_TRUE(cluster.once_at("b1", [](Worker& worker) {
      return worker.jobs().list([](const pb::Job&) { return true; }, "", 100);
    }));
  });
}

TEST_F(TightCluster, AJobThatCameDuringADrainIsSolvedOnceTheDrainIsUndone) {
  const auto set_draining = [&](bool draining) {
    cluster.at("a1", [&](Worker& worker) { return worker.members().set_draining("d2", draining); }).value();
    const auto knows = [&](Worker& worker) {
      return Result(std::ranges::any_of(worker.members().workers(), &Member::draining) == draining);
    };
    for (const char* name : kWorkers)
      ASSERT_TRUE(eventually([&] { return cluster.at(name, knows).value(); }));
  };
  // Seven workers can hold it only compressed, which gains nothing at a smaller order.
  constexpr Index kLarge = 4000;
  cluster.memory = scheduler::memory_needed(kLarge * kLarge * kNumberBytes, 7) / 7 - 1;
  cluster.settings.max_running_jobs = 1;
  cluster.run([&] {
    System ahead("ahead", 256, 1);
    ahead.submission.options.set_panel_width(1);
    const System system("job", kLarge, 1);
    set_draining(true);
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.1);
    submit(ahead);
    cluster.commit("a1", system).value();
    set_draining(false);
    ASSERT_EQ(job().state(), pb::QUEUED);
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("ahead"); }).value();
    EXPECT_TRUE(gets_solved());
  });
}

// The workers' own count decides, whatever the queue had reserved. Here that is a large job's tiles, of which
// the record says nothing.
TEST_F(TightCluster, LowRankFactorsThatFillTheProcessWhileAMinorityIsDownWaitForIt) {
  System system("job", 3072, 1);
  system.submission.options.set_method(pb::LOW_RANK);
  system.submission.options.set_panel_width(128);
  cluster.memory = scheduler::working_memory(0) + 24 * kMiB;
  bool is_full = true;
  const auto fill = [&](Worker& worker) {
    return worker.services().memory.set_gauge([&](bool) { return is_full ? cluster.memory : 0; }), Status();
  };
  cluster.run([&] {
    for (const char* name : kWorkers) cluster.at(name, fill).value();
    cluster.upload("a1", system).value();
    for (const char* name : {"b2", "c2", "d2"}) cluster.world.node(name).crash();
    sleep_for(Seconds(15));
    cluster.commit("a1", system).value();
    ASSERT_TRUE(
        eventually([&] { return job().has_pause() || control::has_ended(job().state()); }, Seconds(200)));
    ASSERT_EQ(job().state(), pb::QUEUED) << job().reason();
    EXPECT_NE(job().reason().find("outgrew the memory"), std::string::npos) << job().reason();
    for (const char* name : {"b2", "c2", "d2"}) cluster.world.node(name).restart();
    is_full = false;
    EXPECT_TRUE(gets_solved());
  });
}

TEST_F(TightCluster, ALowRankJobThatAnotherCrowdsOutIsSolvedAfterIt) {
  System system("small", 512, 1, "dam");
  system.submission.options.set_method(pb::LOW_RANK);
  system.submission.options.set_panel_width(64);
  cluster.memory = 8 * kGiB;
  cluster.run([&] {
    start(1);
    for (const char* name : kWorkers) {
      cluster
          .at(name,
              [&](Worker& worker) {
                worker.solver().inspect([&](const job::HeldFactors& held, Epoch) {
                  const_cast<job::Factors&>(dynamic_cast<const job::Factors&>(held)).resident_bytes +=
                      6 * kGiB;
                });
                return Status();
              })
          .value();
    }
    submit(system);
    ASSERT_TRUE(eventually(
        [&] { return job("small").crowded_out() > 0 || control::has_ended(job("small").state()); }));
    ASSERT_EQ(job("small").state(), pb::QUEUED) << job("small").reason();
    EXPECT_TRUE(gets_solved());
    EXPECT_TRUE(eventually([&] { return job("small").state() == pb::SOLVED; }, Seconds(600)))
        << job("small").reason();
  });
}

TEST_F(TightCluster, AJobThatMayGoDenseKeepsItsRungWhenAnotherCrowdsItOut) {
  const System system("small", 4000, 1, "dam");
  cluster.memory = 2 * kGiB;
  const auto inflate = [](const job::HeldFactors& held, Epoch) {
    const_cast<job::Factors&>(dynamic_cast<const job::Factors&>(held)).resident_bytes += 3 * kGiB / 2;
  };
  cluster.run([&] {
    cluster.upload("a1", system).value();
    start(1);
    for (const char* name : kWorkers)
      cluster.at(name, [&](Worker& worker) { return worker.solver().inspect(inflate), Status(); }).value();
    cluster.commit("a1", system).value();
    ASSERT_TRUE(eventually([&] { return job("small").crowded_out() > 0; }, Seconds(200)));
    EXPECT_TRUE(gets_solved());
    ASSERT_TRUE(eventually([&] { return job("small").state() == pb::SOLVED; }, Seconds(600)));
    EXPECT_EQ(job("small").attempts_size(), 1);
    EXPECT_EQ(job("small").attempts(0).method(), pb::LOW_RANK);
  });
}

}  // namespace
}  // namespace farsolve::node
