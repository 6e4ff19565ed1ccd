#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "node/saving/acknowledger.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// As a client does: waits for room, and sends again what has been lost. Any other refusal fails the test.
void submit(Cluster& cluster, const std::string& via, const System& system) {
  for (;; sleep_for(Seconds(2))) {
    const Status sent =
        capture([&] { cluster.upload(via, system).value(), cluster.commit(via, system).value(); });
    if (sent) return;
    if (sent.error().code != Code::no_space && sent.error().code != Code::corrupt) sent.value();
  }
}

void resize_disks(Cluster& cluster, Index workers_per_site, Bytes size) {
  for (Index i = 0; i < 4 * workers_per_site; ++i)
    cluster.world.node(fmt::format("{}{}", char('a' + i % 4), 1 + i / 4)).drive().set_capacity(size);
}

pb::Job job_of(Cluster& cluster, const std::string& id) {
  return cluster.at("a1", [&](Worker& worker) { return worker.jobs().status(id, Seconds(0)); })->job;
}

class Burst : public testing::TestWithParam<int> {
 protected:
  Burst() { cluster.settings.low_rank_from_n = 300; }

  void solve_all(const std::vector<System>& systems) {
    for_each_index(std::ssize(systems), std::ssize(systems), [&](Index i) {
      const std::string via = fmt::format("{}1", char('a' + i % 4));
      submit(cluster, via, systems[i]);
      cluster.result(via, systems[i].submission.job_id).value();
    }).value();
  }

  Cluster cluster{std::uint64_t(GetParam())};
};

// Orders of 150,000 to 250,000 on 256 disks of 25 GB, which hold 12.8 times the largest matrix.
TEST_P(Burst, TwoOfSixJobsEachGoThroughDisksThatHoldThree) {
  constexpr Index kLargest = 1000;
  resize_disks(cluster, 2, Bytes(12.8 * kLargest * kLargest * kNumberBytes / 8));
  auto before = probe_counts();
  cluster.run([&] {
    for (const std::string burst : {"first", "second"}) {
      std::vector<System> systems;
      for (Index i = 0; i < 6; ++i) {
        systems.emplace_back(fmt::format("{}{}", burst, i), kLargest - 80 * i, i, "dam");
        systems.back().submission.user = fmt::format("user{}", i);
      }
      const Instant began = now();
      solve_all(systems);
      // A claim lapses only after two minutes, so no wait ended that way.
      EXPECT_LT(now() - began, Seconds(120));
    }
  });
  for (const char* path : {"node.upload_waits_its_turn", "store.bucket_evicted"})
    EXPECT_GT(probe_counts()[path], before[path]) << path;
}

TEST_P(Burst, JobsThatLeaveLowRankTogetherAllReserveAgainAndCountNoRecovery) {
  cluster.world.conditions().work_time = Seconds(0.01);
  const std::vector<System> systems{
      {"dam", 600, 1, "dam"}, {"one", 600, 2}, {"two", 600, 3}, {"three", 600, 4}};
  const Index before = probe_counts()["solve.queued_again_for_dense"];
  cluster.run([&] {
    solve_all(systems);
    for (const System& system : systems) {
      const pb::Job job = job_of(cluster, system.submission.job_id);
      EXPECT_EQ(job.reserved_for(), job.attempts().rbegin()->method()) << job.id();
      EXPECT_TRUE(job.recoveries().empty()) << job.id();
    }
  });
  EXPECT_GE(probe_counts()["solve.queued_again_for_dense"], before + 2);
}

TEST_P(Burst, JobsSideBySideHaveDifferentCoordinatorsAndOutliveADelegateThatGoesAway) {
  const std::vector<System> systems{{"one", 800, 1, "dam"}, {"two", 800, 2, "dam"}};
  cluster.run([&] {
    for (const System& system : systems) cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.1);
    for (const System& system : systems) cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return !job_of(cluster, "two").attempts().empty(); }));
    const std::string holder = job_of(cluster, "one").coordinator(),
                      delegate = job_of(cluster, "two").coordinator();
    ASSERT_NE(delegate, holder);
    cluster.world.conditions().work_time = Seconds(0.001);
    world::Node& node = cluster.world.node(delegate);
    GetParam() == 1 ? node.crash() : node.lose_power();
    for (const char* id : {"one", "two"}) EXPECT_TRUE(cluster.result(holder, id));
    const auto status = [](Worker& worker) { return worker.jobs().status("two", Seconds(0)); };
    EXPECT_EQ(cluster.at(holder, status)->job.coordinator(), holder);
  });
}

TEST_P(Burst, ARetriedLoadCaseWaitsForAFrozenDelegateOnlyUntilThatIsGivenUp) {
  const std::vector<System> systems{{"one", 800, 1, "dam"}, {"two", 800, 2, "dam"}};
  System load_case{"case", 800, 3, "dam"};
  load_case.submission.matrix_parts.reset(), load_case.submission.matrix_of = "two";
  cluster.run([&] {
    for (const System& system : systems) cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.3);
    for (const System& system : systems) cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return !job_of(cluster, "two").attempts().empty(); }));
    const std::string holder = job_of(cluster, "one").coordinator(),
                      delegate = job_of(cluster, "two").coordinator();
    ASSERT_NE(delegate, holder);
    const auto open_as_retried = [&](Worker& worker) {
      worker.uploads().create("case", load_case.submission.shape, "two").value();
      worker.table().update("case", [](pb::Job& job) { return job.set_retries(1), Status(); }).value();
      return worker.uploads().put_rhs_part(load_case.rhs);
    };
    cluster.at(holder, open_as_retried).value();
    cluster.commit(holder, load_case).value();
    sleep_for(Seconds(2));
    ASSERT_EQ(job_of(cluster, "two").state(), pb::RUNNING);
    ASSERT_EQ(job_of(cluster, "case").state(), pb::QUEUED);
    cluster.world.node(delegate).pause();
    cluster.world.conditions().work_time = Seconds(0.001);
    const Instant frozen_at = now();
    EXPECT_TRUE(cluster.result(holder, "case"));
    EXPECT_LT(now() - frozen_at, Seconds(60));
    cluster.world.node(delegate).resume();
  });
}

TEST_P(Burst, ADelegateWhoseSiteLosesTwoLinksGivesItsJobBack) {
  const std::vector<System> systems{{"one", 800, 1, "dam"}, {"two", 800, 2, "dam"}};
  cluster.run([&] {
    for (const System& system : systems) cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.1);
    for (const System& system : systems) cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return !job_of(cluster, "two").attempts().empty(); }));
    const std::string holder = job_of(cluster, "one").coordinator(),
                      delegate = job_of(cluster, "two").coordinator();
    std::vector<std::string> parted{"a", "b", "c", "d"};
    for (const std::string& name : {holder, delegate}) std::erase(parted, name.substr(0, 1));
    parted.resize(2);
    cluster.world.conditions().work_time = Seconds(0.5);
    cluster.world.partition({delegate.substr(0, 1)}, parted);
    const std::string via = parted[0] + "1";
    const auto has_moved = [&] {
      const auto job = cluster.at(via, [](Worker& worker) { return worker.table().get("two"); });
      return !job->coordinator().empty() && job->coordinator()[0] != delegate[0];
    };
    EXPECT_TRUE(world::eventually(has_moved, Seconds(40)));
    cluster.world.conditions().work_time = Seconds(0.001);
    for (const char* id : {"one", "two"}) EXPECT_TRUE(cluster.result(via, id));
  });
}

// Six of the largest order, whose senders stay. With their parity, the disks would hold three.
class DeferredBurst : public Burst {
 protected:
  static constexpr Index kOrder = 800, kJobs = 6;
  static constexpr Bytes kDiskSize = Bytes(14.5 * kOrder * kOrder * kNumberBytes / 8);

  DeferredBurst() { cluster.settings.defer_parity_from_n = 0; }

  void make_systems(const std::string& example) {
    resize_disks(cluster, 2, kDiskSize);
    for (Index i = 0; i < kJobs; ++i) {
      systems.emplace_back(fmt::format("job{}", i), kOrder, i, example);
      systems.back().submission.user = fmt::format("user{}", i);
      systems.back().submission.rereadable = true;
    }
  }

  Status open(const System& system) {
    const Submission& job = system.submission;
    return cluster.at("a1", [&](Worker& worker) {
      return capture(
          [&] { worker.uploads().create(job.job_id, job.shape, {}, job.user, {}, {true}).value(); });
    });
  }

  // Returns how many had room at once. No part may be refused after that.
  Index send_all() {
    const Index granted = std::ranges::count_if(systems, [&](const System& each) { return open(each).ok(); });
    for_each_index(kJobs, kJobs, [&](Index i) {
      while (!open(systems[i])) sleep_for(Seconds(2));
      cluster
          .at("b1",
              [&](Worker& worker) {
                return capture([&] {
                  worker.uploads().put_rhs_part(systems[i].rhs).value();
                  for_each_index(std::ssize(systems[i].parts), 8, [&](Index p) {
                    worker.uploads().put_matrix_part(systems[i].parts[p]).value();
                  }).value();
                  worker.uploads().commit(systems[i].submission).value();
                });
              })
          .value();
    }).value();
    return granted;
  }

  bool all_are_done() {
    return std::ranges::all_of(systems, [&](const System& system) {
      const pb::Job job = job_of(cluster, system.submission.job_id);
      return job.state() == pb::SOLVED && !job.has_provisional();
    });
  }

  std::vector<System> systems;
};

TEST_P(DeferredBurst, JobsThatCompressClaimLittleMoreThanTheirTwoCopiesAndSoonGiveWay) {
  make_systems("dam");
  auto before = probe_counts();
  cluster.run([&] {
    const Instant began = now();
    EXPECT_EQ(send_all(), kJobs - 1);
    ASSERT_TRUE(world::eventually([&] { return all_are_done(); }));
    EXPECT_LT(now() - began, Seconds(40));
  });
  EXPECT_EQ(probe_counts()["node.upload_waits_for_disk"], before["node.upload_waits_for_disk"]);
}

TEST_P(DeferredBurst, JobsThatAllTurnOutDenseGetTheirParityInTurnAndNoDiskFills) {
  make_systems("random");
  cluster.world.conditions().work_time = Seconds(0.02);
  auto before = probe_counts();
  cluster.run([&] {
    const auto watch_disks = [&] {
      for (;; sleep_for(Seconds(0.05))) {
        const auto space = cluster.world.node("c1").drive().space();
        ASSERT_GT(space.free, space.total / 32);
      }
    };
    const auto solve = [&] {
      send_all();
      ASSERT_TRUE(world::eventually([&] { return all_are_done(); }, Seconds(600)));
    };
    race({watch_disks, solve}).value();
    for (const System& system : systems) {
      const pb::Timing timing = job_of(cluster, system.submission.job_id).timing();
      EXPECT_LE(timing.acknowledged_at_s(), timing.started_at_s());
    }
  });
  EXPECT_GT(probe_counts()["node.parity_waits_for_disk"], before["node.parity_waits_for_disk"]);
}

TEST_P(DeferredBurst, SendersThatCannotStayAfterAllGetRoomForTheirParityInTurn) {
  make_systems("dam");
  cluster.run([&] {
    std::erase_if(systems, [&](const System& system) { return !open(system); });
    const auto reopen = [&](const System& system) {
      return cluster.at("a1", [&](Worker& worker) {
        return worker.uploads().create(system.submission.job_id, system.submission.shape);
      });
    };
    EXPECT_TRUE(reopen(systems[0]));
    EXPECT_EQ(std::ranges::count_if(systems, [&](const System& each) { return reopen(each).ok(); }), 1);
    for (System& system : systems) system.submission.rereadable = false;
    solve_all(systems);
  });
}

// Five have been granted room and have sent their two copies. Then the disks shrink.
class ShrunkenBurst : public DeferredBurst {
 protected:
  Status send(const System& system) {
    return cluster.at("b1", [&](Worker& worker) {
      return capture([&] {
        worker.uploads().put_rhs_part(system.rhs).value();
        for_each_index(std::ssize(system.parts), 8, [&](Index p) {
          worker.uploads().put_matrix_part(system.parts[p]).value();
        }).value();
      });
    });
  }

  void send_all_and_lose(const std::vector<std::string>& lost) {
    systems.pop_back();
    for (const System& system : systems) open(system).value(), send(system).value();
    const auto has_its_copies = [&](const System& system) {
      const auto holdings = cluster.at("a1", [&](Worker& worker) {
        return worker.store().inventory(bucket_of(worker, "matrix", system.submission.job_id));
      });
      return std::ranges::all_of(holdings.value(), &store::Holding::has_its_copies);
    };
    ASSERT_TRUE(world::eventually([&] { return std::ranges::all_of(systems, has_its_copies); }));
    for (const std::string& name : lost) cluster.world.node(name).lose_power();
  }

  // Uploads give way before jobs do, so none may be left. The disks have more room only for the commits.
  void commit_all() {
    resize_disks(cluster, 2, kDiskSize + kDiskSize / 8);
    for_each_index(std::ssize(systems), kJobs, [&](Index i) {
      cluster.commit("b1", systems[i]).value();
    }).value();
    resize_disks(cluster, 2, kDiskSize);
    all_committed = true;
  }

  // As a client does. One that has left commits, and sends nothing more.
  void see_through(const System& system, bool stays = true) {
    for (bool committed = all_committed;; sleep_for(Seconds(5))) {
      const pb::Job job = job_of(cluster, system.submission.job_id);
      if (job.state() == pb::SOLVED && !job.has_provisional()) return;
      if (committed && !stays && job.state() == pb::UPLOADING) return;
      if (committed && stays) {
        EXPECT_NE(job.state(), pb::UPLOADING) << "the id came free under its client";
      }
      if (committed && !(stays && job.takes_parts_again())) continue;
      std::ignore = open(system);
      const auto outcome = cluster.commit("b1", system);
      a_commit_found_no_room |= !committed && !outcome && outcome.error().code == Code::no_space;
      outcome ? void(committed = true) : void(send(system));
    }
  }

  void see_all_through(bool stay = true) {
    cluster.world.conditions().work_time = Seconds(0.02);
    const auto clients = [&] {
      for_each_index(std::ssize(systems), kJobs, [&](Index i) { see_through(systems[i], stay); }).value();
    };
    race({clients, [] { sleep_for(Seconds(1000)), ADD_FAILURE() << "the jobs hang"; }}).value();
  }

  Index gave_way() const { return probe_counts()["node.provisional_job_gave_way"] - gave_way_before; }

  bool all_committed = false;
  bool a_commit_found_no_room = false;
  const Index gave_way_before = probe_counts()["node.provisional_job_gave_way"];
  const Index taken_back_before = probe_counts()["node.claim_taken_back"];
};

TEST_P(ShrunkenBurst, DenseJobsGiveWayToEachOtherWhenASiteIsLost) {
  make_systems("random");
  cluster.run([&] {
    send_all_and_lose({"d1", "d2"});
    commit_all();
    see_all_through();
    EXPECT_TRUE(all_are_done());
  });
  EXPECT_GT(gave_way(), 0);
}

TEST_P(ShrunkenBurst, AnUploadGivesWayInAJobsPlaceOnlyIfItsCommitFoundNoRoom) {
  make_systems("random");
  cluster.run([&] {
    send_all_and_lose({"d1", "d2"});
    see_all_through();
    EXPECT_TRUE(all_are_done());
  });
  EXPECT_TRUE(gave_way() > 0 ||
              (a_commit_found_no_room && probe_counts()["node.claim_taken_back"] > taken_back_before));
}

TEST_P(ShrunkenBurst, DenseJobsAllEndWhenTheLargestMinorityIsLost) {
  make_systems("random");
  cluster.run([&] {
    send_all_and_lose({"d1", "d2", "c2"});
    see_all_through();
    EXPECT_TRUE(all_are_done());
  });
}

TEST_P(ShrunkenBurst, JobsThatGaveWayAndHaveNoClientsHoldNobodyUp) {
  make_systems("random");
  cluster.run([&] {
    send_all_and_lose({"d1", "d2"});
    commit_all();
    see_all_through(false);
    const auto is_solved = [&](const System& each) {
      return job_of(cluster, each.submission.job_id).state() == pb::SOLVED;
    };
    EXPECT_GE(std::ranges::count_if(systems, is_solved), std::ssize(systems) - gave_way());
  });
  EXPECT_GT(gave_way(), 0);
}

TEST_P(ShrunkenBurst, SolvedJobsThatHaveLostPartsAreAcknowledgedInTurnAndKeepTheirResults) {
  make_systems("dam");
  cluster.run([&] {
    send_all_and_lose({});
    const auto lose_three = [&] {
      const auto is_running = [&](const System& each) {
        return job_of(cluster, each.submission.job_id).state() == pb::RUNNING;
      };
      while (!std::ranges::any_of(systems, is_running)) sleep_for(Seconds(0.05));
      sleep_for(Seconds(3.2));  // most are solved by then, and not yet acknowledged
      for (const char* name : {"a2", "b2", "c2"}) cluster.world.node(name).lose_power();
    };
    side_by_side(lose_three, [&] { see_all_through(); });
    EXPECT_TRUE(all_are_done());
    for (const System& system : systems) EXPECT_TRUE(cluster.result("a1", system.submission.job_id));
  });
}

TEST_P(ShrunkenBurst, ACheckFromBeforeAJobGaveUpItsRoomDoesNotAcknowledgeIt) {
  make_systems("random");
  cluster.run([&] {
    send_all_and_lose({});
    const std::string id = systems[0].submission.job_id;
    const pb::Job checked = cluster.commit("b1", systems[0]).value();
    const auto give_up_room = [](pb::Job& job) -> Status { return control::give_up_room(job), Status(); };
    const auto acknowledge_late = [&](Worker& worker) {
      return capture([&] {
        EXPECT_TRUE(control::has_given_up_room(worker.table().update(id, give_up_room).value()));
        // Or the coordinator would grant room again, and acknowledge by a fresh check before this one ends.
        const auto keep_giving_up = [&] {
          while (worker.table().update(id, give_up_room)->has_provisional()) sleep_for(Seconds(0.001));
        };
        const auto check = [&] {
          Bytes sent = 0;
          secure_and_acknowledge(worker.services().rpc, worker.table(), worker.store(), worker.members(),
                                 worker.records(), checked, sent);
        };
        race({check, keep_giving_up}).value();
        return worker.table().get(id).value();
      });
    };
    EXPECT_TRUE(cluster.at("a1", acknowledge_late)->has_provisional());
  });
}

// With so little work that may be lost, each dense attempt takes snapshots, as at the full size.
class LongBurst : public ShrunkenBurst {
 protected:
  LongBurst() { cluster.settings.max_lost_work_s = 0.005; }

  // Whoever is factored densely was granted room to run, and no two of these have it at once.
  void watch_grants() {
    for (;; sleep_for(Seconds(0.2))) {
      const auto demand = cluster.at("a1", [](Worker& worker) { return worker.table().disk_demand(); });
      ASSERT_LE(std::ranges::count_if(demand->acknowledged, &pb::Claim::run_granted), 1);
      for (const pb::Claim& claim : demand->acknowledged)
        ASSERT_TRUE(claim.run_granted() || (claim.parity_deferred() && claim.factored_size() == 0));
    }
  }

  void add(Index n, const std::string& example = "random", std::optional<double> keep_s = {}) {
    const Index i = std::ssize(systems);
    Submission& job = systems.emplace_back(fmt::format("job{}", i), n, i, example).submission;
    job.user = fmt::format("user{}", i), job.rereadable = true;
    if (keep_s) job.options.set_keep_s(*keep_s);
  }

  // It strikes when those that have room are sent, and not yet committed.
  void expect_all_to_end_after(const std::function<void()>& fault) {
    resize_disks(cluster, 2, kDiskSize);
    cluster.run([&] {
      for (const System& system : systems) {
        if (open(system)) send(system).value();
      }
      sleep_for(Seconds(5));
      fault();
      see_all_through();
      EXPECT_TRUE(all_are_done());
    });
  }
};

TEST_P(LongBurst, JobsThatCompressGetInWithoutRoomForEachOnesSnapshots) {
  make_systems("dam");
  cluster.run([&] {
    EXPECT_EQ(send_all(), 3);
    EXPECT_TRUE(world::eventually([&] { return all_are_done(); }));
  });
}

TEST_P(LongBurst, SecondCopiesThatWereLateAtTheCommitAreNotCountedTwice) {
  make_systems("dam");
  const auto as_if_none_had_come = [](pb::Job& job) {
    if (job.has_provisional() && !control::has_ended(job.state()))
      job.mutable_claim()->set_uncopied_size(job.claim().matrix_size());
    return Status();
  };
  cluster.run([&] {
    const auto keep_telling = [&] {
      for (;; sleep_for(Seconds(1))) {
        for (const System& system : systems)
          std::ignore = cluster.once_at("a1", [&](Worker& w) {
            return w.table().update(system.submission.job_id, as_if_none_had_come);
          });
      }
    };
    const auto solve = [&] {
      send_all();
      EXPECT_TRUE(world::eventually([&] { return all_are_done(); }));
    };
    race({keep_telling, solve}).value();
  });
  EXPECT_EQ(gave_way(), 0);
}

TEST_P(LongBurst, JobsThatAllGoDenseGetRoomToRunInTurnAndNoneIsSentTwice) {
  make_systems("random");
  const Index snapshots = probe_counts()["solve.saved_snapshot"];
  cluster.run([&] {
    const auto solve = [&] {
      send_all();
      ASSERT_TRUE(world::eventually([&] { return all_are_done(); }, Seconds(600)));
    };
    cluster.world.conditions().work_time = Seconds(0.02);
    race({[&] { watch_grants(); }, solve}).value();
  });
  EXPECT_EQ(gave_way(), 0);
  EXPECT_GT(probe_counts()["solve.saved_snapshot"], snapshots);
}

TEST_P(LongBurst, IfTheDisksHaveShrunkOneGivesWaySoThatAnotherHasRoomForSnapshots) {
  make_systems("random");
  systems.erase(systems.begin() + 4, systems.end());
  cluster.run([&] {
    send_all_and_lose({});
    resize_disks(cluster, 2, kDiskSize * 3 / 4);
    race({[&] { watch_grants(); }, [&] { see_all_through(); }}).value();
    EXPECT_TRUE(all_are_done());
  });
  EXPECT_GT(gave_way(), 0);
}

TEST_P(LongBurst, AllEndWhenTheLargestMinorityIsLost) {
  make_systems("random");
  systems.erase(systems.begin() + 4, systems.end());
  cluster.run([&] {
    send_all_and_lose({"d1", "d2", "c2"});
    see_all_through();
    EXPECT_TRUE(all_are_done());
  });
}

TEST_P(LongBurst, APinDoesNotWaitForThoseThatGaveWayToIt) {
  add(760, "random", 60), add(720, "random", 60), add(760);
  expect_all_to_end_after([&] {
    for (const char* name : {"d1", "d2"}) cluster.world.node(name).lose_power();
  });
}

TEST_P(LongBurst, AShortJobAndLongOnesDoNotWaitForEachOther) {
  add(800, "dam"), add(400), add(560), add(800), add(760);
  expect_all_to_end_after([&] { resize_disks(cluster, 2, kDiskSize * 3 / 5); });
}

TEST_P(LongBurst, JobsAndTheCommitOfAPinDoNotWaitForEachOther) {
  add(720, "random", 60), add(800), add(760), add(760), add(800);
  expect_all_to_end_after([&] { resize_disks(cluster, 2, kDiskSize * 3 / 5); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongBurst, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, ShrunkenBurst, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, DeferredBurst, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Burst, testing::Range(1, 3));

TEST(ManySenders, OfAnUploadThatWaitsForRoomDoNotEachAskEveryWorker) {
  constexpr Index kPerSite = 10, kRounds = 5;
  Cluster cluster(1, kPerSite);
  resize_disks(cluster, kPerSite, 4 * kMiB);
  const auto create = [&](Index i, const std::string& id) {
    return cluster.at(fmt::format("{}{}", char('a' + i % 4), 1 + i / 4),
                      [&](Worker& worker) { return worker.uploads().create(id, {1800}); });
  };
  cluster.run([&] {
    create(0, "granted").value();
    const Index before = probe_counts()["node.disks_measured"];
    for_each_index(4 * kPerSite, 4 * kPerSite, [&](Index i) {
      for (Index round = 0; round < kRounds; ++round, sleep_for(Seconds(2)))
        EXPECT_EQ(create(i, "waiting").error().code, Code::no_space);
    }).value();
    EXPECT_LE(probe_counts()["node.disks_measured"] - before, 2 * kRounds);
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("granted"); }).value();
    EXPECT_TRUE(create(0, "waiting"));
  });
}

TEST(ManySenders, OfAnUploadThatWaitsForRoomSeldomWriteToTheVotersLog) {
  constexpr Index kPerSite = 16, kSenders = 4 * kPerSite, kRounds = 40;
  Cluster cluster(1, kPerSite);
  resize_disks(cluster, kPerSite, 3 * kMiB);
  const auto create = [&](Index i, const std::string& id) {
    return cluster.at(fmt::format("{}{}", char('a' + i % 4), 1 + i / 4),
                      [&](Worker& worker) { return worker.uploads().create(id, {1950}); });
  };
  cluster.run([&] {
    create(0, "granted").value();
    const Index before = cluster.etcd.proposals();
    for_each_index(kSenders, kSenders, [&](Index i) {
      sleep_for(Seconds(2.0 * double(i) / kSenders));
      for (Index round = 0; round < kRounds; ++round, sleep_for(Seconds(2)))
        EXPECT_EQ(create(i, "waiting").error().code, Code::no_space);
    }).value();
    EXPECT_LT(cluster.etcd.proposals() - before, kSenders * kRounds / 2);
  });
}

}  // namespace
}  // namespace farsolve::node
