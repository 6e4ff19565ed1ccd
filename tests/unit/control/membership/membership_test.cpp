#include "core/probe.hpp"
#include "tests/unit/control/cluster.hpp"

// The times in these tests are the simulation's, so they do not depend on the machine.
namespace farsolve::control {
namespace {

class Members : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Whether everyone stays live and the coordinator stays, from `fault` until well after `repair`.
  void expect_calm(const std::function<void()>& fault, Seconds length, const std::function<void()>& repair) {
    auto before = probe_counts();
    fault();
    sleep_for(length);
    repair();
    sleep_for(Seconds(15));
    for (const char* alarm : {"control.worker_marked_down", "control.coordinator_deposed"}) {
      EXPECT_EQ(probe_counts()[alarm], before[alarm]) << alarm;
    }
    EXPECT_TRUE(cluster.settled());
  }

  bool role_leaves(const std::string& holder, Seconds timeout) {
    Membership& observer = cluster.members(cluster.far_from(holder));
    return eventually(
        [&] { return observer.quorum().coordinator != holder && !observer.quorum().coordinator.empty(); },
        timeout);
  }

  Cluster cluster{GetParam()};
  world::World& world = cluster.world;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Members, testing::Range<std::uint64_t>(1, 9));

TEST_P(Members, ADeadWorkerShowsAsDownAndAWipedOneRejoinsAtOnce) {
  cluster.run([&] {
    world.node("c2").wipe();
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("a1") == 7; }, Seconds(7)));
    EXPECT_EQ(cluster.members("a1").workers().size(), 8);
    world.node("c2").restart();
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("a1") == 8; }, Seconds(2)));
  });
}

TEST_P(Members, AWorkerIsDownOnceAnotherHasItsAddress) {
  cluster.run([&] {
    Node& machine = world.node("c2");
    machine.crash();
    machine.boot([&] {
      const auto connection = cluster.etcd.connect(machine);
      const Membership members(machine.runtime(), machine.rpc(), *connection, machine.disk(),
                               cluster.etcd.config_for(machine),
                               {.name = "c3", .site = "c", .address = machine.address()});
      world::sleep_forever();
    });
    machine.restart();
    EXPECT_TRUE(eventually([&] { return cluster.members("a1").workers().size() == 9; }, Seconds(10)));
    EXPECT_EQ(cluster.live_workers("a1"), 8);
  });
}

TEST_P(Members, ANewWorkerIsSeenPromptly) {
  cluster.run([&] {
    cluster.boot(world.add_node("b3", "b"));
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("d1") == 9; }, Seconds(2)));
  });
}

TEST_P(Members, AShortPauseOfTheCoordinatorChangesNothing) {
  cluster.run([&] {
    Node& holder = world.node(cluster.coordinator());
    expect_calm([&] { holder.pause(); }, Seconds(2), [&] { holder.resume(); });
  });
}

TEST_P(Members, AnElectionInEtcdChangesNothing) {
  cluster.run([&] {
    Node& leader = cluster.etcd.leader();
    expect_calm([&] { leader.pause(); }, Seconds(20), [&] { leader.resume(); });
  });
}

TEST_P(Members, ALongOutageOfEtcdMarksNobodyDown) {
  cluster.run([&] {
    expect_calm([&] { std::ranges::for_each(cluster.etcd.voters(), &Node::crash); }, Seconds(60),
                [&] { std::ranges::for_each(cluster.etcd.voters(), &Node::restart); });
  });
}

TEST_P(Members, BrokenLinksBetweenWorkersMarkNobodyDown) {
  cluster.run([&] {
    expect_calm([&] { world.partition_one_way(cluster.names, cluster.names); }, Seconds(30),
                [&] { world.heal(); });
    expect_calm(
        [&] {
          world.partition({"a1", "b2"}, {"a2", "b1", "c1", "c2", "d1", "d2"});
        },
        Seconds(30), [&] { world.heal(); });
  });
}

TEST_P(Members, AWorkerThatReachesItsPeersAndNoVoterShowsAsDown) {
  cluster.run([&] {
    std::vector<std::string> voters;
    for (const Node* voter : cluster.etcd.voters()) voters.push_back(voter->name());
    world.partition({"c2"}, voters);
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("a1") == 7; }, Seconds(12)));
  });
}

TEST_P(Members, TheLastWorkerFindsAllTheOthersDown) {
  cluster.run([&] {
    for (const std::string& name : cluster.names) {
      if (name != "b2") world.node(name).lose_power();
    }
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("b2") == 1; }, Seconds(10)));
  });
}

TEST_P(Members, ACrashedCoordinatorIsReplacedAfterTheFailureTimeout) {
  cluster.run([&] {
    const std::string holder = cluster.coordinator();
    world.node(holder).crash();
    EXPECT_FALSE(role_leaves(holder, Seconds(2.9)));
    EXPECT_TRUE(role_leaves(holder, Seconds(2.6)));
  });
}

TEST_P(Members, ACoordinatorThatCanSendButNotHearIsReplaced) {
  cluster.run([&] {
    const std::string holder = cluster.coordinator();
    world.partition_one_way({}, {holder});
    EXPECT_TRUE(role_leaves(holder, Seconds(6)));
  });
}

TEST_P(Members, ADrainingCoordinatorHandsOverAndStaysDrainingAfterARestart) {
  cluster.run([&] {
    const std::string holder = cluster.coordinator();
    cluster.on("d2", [&](Worker& worker) { return worker.members.set_draining(holder, true); }).value();
    EXPECT_TRUE(role_leaves(holder, Seconds(3)));
    world.node(holder).restart();
    sleep_for(Seconds(2));
    EXPECT_TRUE(cluster.members(holder).self().draining);
  });
}

TEST_P(Members, LeavingHandsOverWithoutTheTimeout) {
  cluster.run([&] {
    const std::string holder = cluster.coordinator();
    cluster.on(holder,
               [](Worker& worker) { return worker.dispatcher.reset(), worker.members.leave(), true; });
    EXPECT_TRUE(role_leaves(holder, Seconds(2)));
    EXPECT_TRUE(
        eventually([&] { return cluster.live_workers(cluster.far_from(holder)) == 7; }, Seconds(1.5)));
  });
}

TEST_P(Members, OnlyAWorkerThatIsDownCanBeRemoved) {
  cluster.run([&] {
    const auto remove = [&](const std::string& name) {
      return cluster.on("a1", [&](Worker& worker) { return worker.members.remove(name); });
    };
    EXPECT_EQ(refusal(remove("nobody")), Code::not_found);
    EXPECT_EQ(refusal(remove("d2")), Code::conflict);
    world.node("d2").crash();
    EXPECT_TRUE(eventually([&] { return remove("d2").ok(); }));
    EXPECT_TRUE(eventually([&] { return cluster.members("b1").workers().size() == 7; }));
    world.node("d2").restart();
    EXPECT_TRUE(eventually([&] { return cluster.settled(); }));
  });
}

TEST_P(Members, ThreeSitesKeepTheQuorumAndTwoDoNot) {
  cluster.run([&] {
    const auto quorum_at = [&](const std::string& name) { return cluster.members(name).quorum(); };
    world.partition({"d"});
    EXPECT_TRUE(eventually([&] { return !quorum_at("d1").check(); }, Seconds(6)));
    EXPECT_TRUE(
        eventually([&] { return quorum_at("a1").check() && quorum_at("a1").live_sites == 3; }, Seconds(20)));
    world.partition({"c"});
    EXPECT_TRUE(eventually([&] { return !quorum_at("a1").check(); }, Seconds(6)));
    EXPECT_TRUE(eventually([&] { return quorum_at("a1").live_sites == 2; }));
    world.heal();
    EXPECT_TRUE(eventually([&] { return cluster.settled(); }, Seconds(7)));
  });
}

TEST_P(Members, VotersWithoutALeaderAreNotStormed) {
  cluster.run([&] {
    for (int i = 0; i < 4; ++i)
      world.partition({cluster.etcd.voters()[i]->name()}, {"voter5", "voter6", "voter7", "voter8"});
    sleep_for(Seconds(10));
    const Index before = cluster.etcd.calls();
    sleep_for(Seconds(10));
    EXPECT_LT(cluster.etcd.calls() - before, 8 * 10 * 15);
  });
}

TEST(MembersAtScale, AnIdleWorkerCallsEtcdAboutOnceASecondAndALostSiteIsNoticedAsAWhole) {
  Cluster cluster(1, 64);
  cluster.run([&] {
    const Index before = cluster.etcd.calls();
    sleep_for(Seconds(10));
    EXPECT_LT(cluster.etcd.calls() - before, 256 * 10 * 1.5);
    for (Index i = 1; i <= 64; ++i) cluster.world.node(fmt::format("d{}", i)).crash();
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("a9") == 192; }, Seconds(8)));
  });
}

// One-core voters apply some 300 writes a second, and never catch up if retries bring more.
void expect_crowd_to_spare_the_voters(Index founding_workers) {
  Cluster cluster(1, 64);
  cluster.settings.founding_workers = founding_workers;
  cluster.run([&] {
    const auto marked_down = probe_counts()["control.worker_marked_down"];
    for (Node* voter : cluster.etcd.voters()) voter->pause();
    sleep_for(Seconds(10));
    const Index before = cluster.etcd.calls();
    sleep_for(Seconds(20));
    EXPECT_LT(cluster.etcd.calls() - before, 256 * 20);
    for (Node* voter : cluster.etcd.voters()) voter->resume();
    EXPECT_TRUE(eventually([&] { return cluster.settled(); }, Seconds(15)));
    sleep_for(Seconds(10));
    EXPECT_EQ(probe_counts()["control.worker_marked_down"], marked_down);
  });
}

TEST(MembersAtScale, ACrowdSparesVotersThatDoNotAnswerAndComesBackWhole) {
  expect_crowd_to_spare_the_voters(129);
}

TEST(MembersAtScale, AClusterThatHasGrownIntoACrowdSparesThemToo) { expect_crowd_to_spare_the_voters(9); }

TEST(MembersAtScale, WorkersThatAllPauseNowAndThenAreNotMarkedDownAndWriteNothing) {
  Cluster cluster(1, 64);
  cluster.run([&] {
    sleep_for(Seconds(10));
    Index writes = 0;
    cluster.etcd.on_write([&](const Address&, const Entry&) { ++writes; });
    auto before = probe_counts();
    for_each_index(std::ssize(cluster.names), std::ssize(cluster.names), [&](Index i) {
      Node& node = cluster.world.node(cluster.names[i]);
      sleep_for(Seconds(30.0 * double(i) / double(cluster.names.size())));
      node.pause();
      sleep_for(Seconds(2));
      node.resume();
    }).value();
    cluster.etcd.on_write({});
    EXPECT_LT(writes, 32 * 5);
    for (const char* alarm : {"control.worker_marked_down", "control.coordinator_deposed"})
      EXPECT_EQ(probe_counts()[alarm], before[alarm]) << alarm;
  });
}

TEST(HalfCutSite, OfTheCoordinatorLeavesTheOtherThreeTheirQuorum) {
  Cluster cluster;
  cluster.run([&] {
    // Etcd's leader keeps all its links, so that no election costs the coordinator its role by chance.
    const std::string linked = cluster.etcd.leader().site();
    while (cluster.coordinator().starts_with(linked)) {
      const std::string holder = cluster.coordinator();
      cluster.world.node(holder).run([&] { cluster.members(holder).stand_aside(); });
      ASSERT_TRUE(eventually([&] { return cluster.coordinator() != holder && cluster.settled(); }));
    }
    const std::string home = cluster.world.node(cluster.coordinator()).site();
    std::vector<std::string> parted = Cluster::kSites;
    std::erase(parted, home), std::erase(parted, linked);
    cluster.world.partition({home}, parted);
    sleep_for(Seconds(30));

    const auto may_work = [&] { return cluster.members(parted[0] + "1").quorum().check(); };
    EXPECT_TRUE(may_work()) << may_work().error().message;
    const auto successor = [&] { return cluster.members(parted[0] + "1").quorum().coordinator; };
    const std::string first = successor();
    EXPECT_FALSE(first.starts_with(home));
    EXPECT_FALSE(eventually([&] { return successor() != first || !may_work(); }, Seconds(60)));
  });
}

TEST(HalfCutSite, IsNotOneThatLacksALinkWhileAThirdSiteHasNoVoters) {
  Cluster cluster;
  cluster.run([&] {
    for (const VoterConfig& voter : cluster.etcd.config_for(cluster.world.node("a1")).voters) {
      if (voter.site == "c") cluster.world.node(voter.name).crash();
    }
    sleep_for(Seconds(15));
    const Index before = probe_counts()["control.half_cut_worker_left"];
    cluster.world.partition({"a"}, {"b"});
    sleep_for(Seconds(60));
    EXPECT_EQ(probe_counts()["control.half_cut_worker_left"], before);
  });
}

TEST(HalfCutSite, StepsBackAsAWholeInACrowdToo) {
  Cluster cluster(1, 6);
  cluster.settings.founding_workers = 100;
  cluster.run([&] {
    cluster.world.partition({"a"}, {"b", "c"});
    EXPECT_TRUE(eventually([&] { return cluster.live_workers("d1") == 18; }, Seconds(40)));
    EXPECT_FALSE(eventually([&] { return cluster.live_workers("d1") != 18; }, Seconds(30)));
    cluster.world.heal();
    EXPECT_TRUE(eventually([&] { return cluster.settled(); }, Seconds(30)));
  });
}

class TwoWorkersWithOneName : public testing::Test {
 protected:
  void start_twin_of(const std::string& name) {
    twin.boot([this, name] {
      NodeConfig config = cluster.etcd.config_for(twin);
      config.name = name;
      const auto connection = cluster.etcd.connect(twin);
      Membership members(twin.runtime(), twin.rpc(), *connection, twin.disk(), config,
                         {.name = name, .site = name.substr(0, 1), .address = twin.address()});
      second = &members;
      world::sleep_forever();
    });
  }

  Member listed(const std::string& name) {
    const std::vector<Member> workers = cluster.members(cluster.far_from(name)).workers();
    return *std::ranges::find(workers, name, &Member::name);
  }

  Index moves_of(const std::string& name, Seconds within) {
    Index moves = 0;
    Address last = listed(name).address;
    for (const Instant end = now() + within; now() < end; sleep_for(Seconds(0.1))) {
      const Address address = listed(name).address;
      moves += std::exchange(last, address) != address;
    }
    return moves;
  }

  static bool says_why(const Membership& members) {
    const Status may_work = members.quorum().check();
    return !may_work && may_work.error().message.find("name of its own") != std::string::npos;
  }

  Cluster cluster;
  Node& twin = cluster.world.add_node("twin", "b");
  Membership* second = nullptr;
};

TEST_F(TwoWorkersWithOneName, DoNotKeepTakingItFromEachOther) {
  cluster.run([&] {
    start_twin_of("b1");
    EXPECT_EQ(moves_of("b1", Seconds(60)), 0);
    EXPECT_TRUE(says_why(*second));
    EXPECT_TRUE(cluster.settled());

    cluster.world.node("b1").crash();
    EXPECT_EQ(moves_of("b1", Seconds(15)), 0) << "as in a restart";
    EXPECT_TRUE(eventually([&] { return listed("b1").address == "twin" && second->quorum().check(); }));
  });
}

TEST_F(TwoWorkersWithOneName, DoNotTakeTurnsIfTheyCannotReachEachOther) {
  cluster.run([&] {
    cluster.world.partition({"twin"}, {"b1"});
    start_twin_of("b1");
    EXPECT_EQ(moves_of("b1", Seconds(90)), 1);
    EXPECT_TRUE(says_why(cluster.members("b1")));
    twin.crash();
    EXPECT_TRUE(eventually([&] { return listed("b1").address == "b1" && cluster.settled(); }));
  });
}

TEST_F(TwoWorkersWithOneName, TheSecondNeitherEndsNorProlongsTheFirstsTimeAsCoordinator) {
  cluster.run([&] {
    const std::string name = cluster.coordinator();
    const auto holder = [&] { return cluster.members(cluster.far_from(name)).quorum().coordinator; };
    start_twin_of(name);
    ASSERT_TRUE(eventually([&] { return second && says_why(*second); }));
    twin.run([&] { second->leave(); });
    EXPECT_FALSE(eventually([&] { return holder() != name || !listed(name).live; }, Seconds(10)));

    twin.restart();
    sleep_for(Seconds(5));
    cluster.world.node(name).crash();
    EXPECT_TRUE(eventually([&] { return holder() != name && !listed(name).live; }, Seconds(15)));
  });
}

TEST_F(TwoWorkersWithOneName, OneThatLostItWhileHalfCutRejoinsWhenItsLinksReturn) {
  cluster.run([&] {
    cluster.world.partition({"b1"}, {"c", "d", "twin"});
    ASSERT_TRUE(eventually([&] { return !listed("b1").live; }));
    start_twin_of("b1");
    ASSERT_TRUE(eventually([&] { return says_why(cluster.members("b1")); }));
    twin.crash();
    twin.boot([] { world::sleep_forever(); });  // so that no call to it keeps b1 waiting
    cluster.world.heal(), cluster.world.partition({"b1"}, {"c", "d"});
    ASSERT_TRUE(eventually([&] { return !says_why(cluster.members("b1")); }, Seconds(90)));
    sleep_for(Seconds(10));
    cluster.world.heal();
    EXPECT_TRUE(eventually([&] { return listed("b1").address == "b1" && cluster.settled(); }));
  });
}

TEST_F(TwoWorkersWithOneName, AreNotSuspectedWhenOneHasMoved) {
  cluster.run([&] {
    cluster.world.node("b1").crash();
    start_twin_of("b1");
    EXPECT_TRUE(eventually([&] { return listed("b1").address == "twin" && listed("b1").live; }, Seconds(8)));
  });
}

}  // namespace
}  // namespace farsolve::control
