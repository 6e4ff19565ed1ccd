#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// The disks hold one such system comfortably, and not two.
constexpr Index kOrder = 640;
constexpr Bytes kDiskSize = 3 * kMiB;
constexpr Seconds kWellBeforeExpiry{400};

class ShortDisks : public testing::TestWithParam<int> {
 protected:
  ShortDisks() { resize_disks(kDiskSize); }

  void resize_disks(Bytes size) {
    for (const std::string& name : kWorkers) cluster.world.node(name).drive().set_capacity(size);
  }

  Status create(const std::string& name, const System& system) {
    return cluster.at(name, [&](Worker& worker) {
      return capture([&] {
        worker.uploads()
            .create(system.submission.job_id, system.submission.shape, {}, system.submission.user)
            .value();
      });
    });
  }

  void put(const std::string& name, const System& system, std::size_t parts) {
    for (const Part& part : std::span(system.parts).first(parts))
      cluster.at(name, [&](Worker& worker) { return worker.uploads().put_matrix_part(part); }).value();
  }

  // As a client does: waits for room, and sends again what has been lost.
  void submit(const std::string& name, const System& system) {
    for (const Instant start = now(); now() - start < kWellBeforeExpiry; sleep_for(Seconds(2))) {
      const Status sent =
          capture([&] { cluster.upload(name, system).value(), cluster.commit(name, system).value(); });
      if (sent) return acknowledged.push_back(system.submission.job_id);
      ASSERT_TRUE(sent.error().code == Code::no_space || sent.error().code == Code::corrupt)
          << sent.error().message;
    }
    FAIL() << system.submission.job_id << " is still waiting";
  }

  void submit_all() {
    for_each_index(3, 3, [&](Index i) { submit(kWorkers[2 * i], systems[i]); }).value();
    for (const System& system : systems) EXPECT_TRUE(cluster.result("a1", system.submission.job_id));
  }

  const std::vector<std::string> kWorkers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  const std::vector<System> systems{{"first", kOrder, 1}, {"second", kOrder, 2}, {"third", kOrder, 3}};
  std::vector<std::string> acknowledged;
  Cluster cluster{std::uint64_t(GetParam())};
};

TEST_P(ShortDisks, UploadsThatDoNotFitTogetherGoInTheOrderOfTheirArrival) {
  cluster.run([&] {
    create("a1", systems[0]).value();
    EXPECT_EQ(create("b1", systems[1]).error().code, Code::no_space);
    EXPECT_EQ(create("c1", systems[2]).error().code, Code::no_space);
    const auto status = [](Worker& worker) { return worker.jobs().status("third", Seconds(0)); };
    EXPECT_NE(cluster.at("d1", status)->job.reason().find("short of space"), std::string::npos);
    submit_all();
    EXPECT_EQ(acknowledged, (std::vector<std::string>{"first", "second", "third"}));
  });
}

TEST_P(ShortDisks, ALightUsersUploadPassesThoseThatABusyUserHasWaiting) {
  std::vector<System> all{{"busy1", kOrder, 1},
                          {"busy2", kOrder, 2},
                          {"busy3", kOrder, 3},
                          {"busy4", kOrder, 4},
                          {"light", kOrder, 5}};
  cluster.run([&] {
    for (System& system : all) {
      system.submission.user = system.submission.job_id == "light" ? "lisa" : "bob";
      EXPECT_EQ(create("a1", system).ok(), &system == &all[0]);
    }
    for_each_index(5, 5, [&](Index i) { submit(kWorkers[i], all[i]); }).value();
    EXPECT_LE(std::ranges::find(acknowledged, "light") - acknowledged.begin(), 2);
    EXPECT_EQ(acknowledged.size(), all.size());
  });
}

TEST_P(ShortDisks, ABusyUsersNextUploadIsPassedByNobodyWhoCameLater) {
  std::vector<System> all;
  cluster.run([&] {
    for (const std::string id : {"busy1", "busy2", "busy3", "lisa", "mona"}) {
      all.emplace_back(id, kOrder, all.size()).submission.user = id.substr(0, 4);
      EXPECT_EQ(create("a1", all.back()).ok(), all.size() == 1);
    }
    for_each_index(5, 5, [&](Index i) { submit(kWorkers[i], all[i]); }).value();
    EXPECT_EQ(acknowledged, (std::vector<std::string>{"busy1", "busy2", "lisa", "mona", "busy3"}));
  });
}

TEST_P(ShortDisks, AnAbandonedUploadGivesUpItsRoomAndCanStillBeFinished) {
  cluster.run([&] {
    create("a1", systems[0]).value();
    put("a1", systems[0], systems[0].parts.size() - 1);
    EXPECT_EQ(create("b1", systems[1]).error().code, Code::no_space);  // and abandoned while it waits
    submit("c1", systems[2]);
    submit("a1", systems[0]);
    EXPECT_TRUE(cluster.result("a1", "first"));
  });
}

TEST_P(ShortDisks, EmptyUploadsThatAreAskedForAgainAndAgainHoldUpNoOtherUserForLong) {
  const System one{"eve/one", kOrder, 4}, two{"eve/two", kOrder, 5};
  cluster.run([&] {
    create("a1", one).value();
    const auto squat = [&] {
      for (;; sleep_for(Seconds(1))) std::ignore = create("a1", one), std::ignore = create("b1", two);
    };
    race({squat, [&] { submit("c1", systems[0]); }}).value();
  });
}

TEST_P(ShortDisks, EmptyUploadsUnderEverNewIdsHoldUpNoOtherUserForLong) {
  const auto open = [&](Index i) {
    return cluster.at("a1", [&](Worker& worker) {
      return worker.uploads().create(fmt::format("eve/{}", i), {kOrder}, {}, "eve");
    });
  };
  cluster.run([&] {
    submit("c1", System("served", 10, 4));  // so that eve, who never is, comes first
    cluster.result("c1", "served").value();
    open(0).value();
    const auto squat = [&] {
      for (Index i = 1;; ++i, sleep_for(Seconds(20))) {
        std::ignore = open(i);
        cluster.at("a1", [&](Worker& worker) { return worker.jobs().cancel(fmt::format("eve/{}", i - 1)); })
            .value();
        std::ignore = open(i);
      }
    };
    race({squat, [&] { submit("c1", systems[0]); }}).value();
  });
}

TEST_P(ShortDisks, ASlowUploadIsNotPassedByAnotherUsers) {
  const System slow{"ann/slow", kOrder, 4};
  cluster.run([&] {
    create("a1", slow).value();
    for (const Part& part : std::span(slow.parts).first(16)) {
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_matrix_part(part); }).value();
      EXPECT_FALSE(create("c1", systems[0]));
      sleep_for(Seconds(25));
    }
  });
}

TEST_P(ShortDisks, AnIdleUploadKeepsItsPartsWhileNobodyWaits) {
  cluster.run([&] {
    cluster.upload("a1", systems[0]).value();
    sleep_for(kWellBeforeExpiry);
    EXPECT_TRUE(cluster.commit("a1", systems[0]));
  });
}

TEST_P(ShortDisks, UploadsThatHaveBegunStillFinishWhenDisksShrinkAndAWorkerDies) {
  resize_disks(10 * kDiskSize);
  const Index taken_back = probe_counts()["node.claim_taken_back"];
  cluster.run([&] {
    for (const System& system : systems) create("a1", system).value();
    for (const System& system : systems) put("a1", system, system.parts.size() / 2);
    resize_disks(kDiskSize);
    cluster.world.node("d2").crash();
    submit_all();
  });
  EXPECT_GT(probe_counts()["node.claim_taken_back"], taken_back);
}

TEST_P(ShortDisks, ALoadCaseWaitsForTheWorkerThatHasTheLastCopyOfACachedPart) {
  Submission load = systems[0].submission;
  load.job_id = "load", load.matrix_of = "first", load.matrix_parts.reset();
  Part rhs = systems[0].rhs;
  rhs.job_id = load.job_id;
  const auto submit_load = [&](Worker& worker) {
    return capture([&] {
      worker.uploads().create(load.job_id, load.shape, load.matrix_of).value();
      worker.uploads().put_rhs_part(rhs).value();
      worker.uploads().commit(load).value();
    });
  };
  cluster.run([&] {
    const Index stripped = probe_counts()["store.spares_evicted"];
    submit("a1", systems[0]);
    cluster.result("a1", "first").value();
    for (const std::string& name : kWorkers) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(drive.used() * 19 / 10);
    }
    ASSERT_TRUE(world::eventually([&] { return probe_counts()["store.spares_evicted"] >= stripped + 8; },
                                  Seconds(120)));
    cluster.world.node("c2").crash();
    const auto sees_it_down = [](Worker& worker) -> Result<bool> {
      return !std::ranges::all_of(worker.members().workers(), &Member::live);
    };
    ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", sees_it_down).value(); }));
    const Status refused = cluster.once_at("a1", submit_load);
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code, Code::unavailable) << refused.error().message;
    EXPECT_NE(refused.error().message.find("c2"), std::string::npos);

    resize_disks(10 * kDiskSize);
    cluster.world.node("c2").restart();
    cluster.at("a1", submit_load).value();
    EXPECT_TRUE(cluster.result("a1", "load"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortDisks, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
