#include "core/probe.hpp"
#include "tests/unit/control/cluster.hpp"

// So many workers that they hold back from the voters.
namespace farsolve::control {
namespace {

constexpr Index kPerSite = 44;

class Crowd : public testing::Test {
 protected:
  Crowd() { cluster.settings.founding_workers = 2 * kPerSite + 1; }

  bool settles_within(Seconds limit) {
    return eventually([&] { return cluster.settled(); }, limit);
  }

  void on_workers_of(const std::string& site, const std::function<void(Node&)>& act) {
    for (Index i = 1; i <= kPerSite; ++i) act(cluster.world.node(site + std::to_string(i)));
  }

  Cluster cluster{1, kPerSite};
};

TEST_F(Crowd, HearsOfTheCoordinatorsCrashWhileItHoldsBackAndKeepsRunning) {
  cluster.run([&] {
    for (Node* voter : cluster.etcd.voters()) voter->pause();
    sleep_for(Seconds(10));
    const std::string coordinator = cluster.coordinator();
    for (const std::string& name : cluster.names) cluster.members(name).report_crash(coordinator);
    sleep_for(Seconds(5));
    for (Node* voter : cluster.etcd.voters()) voter->resume();
    EXPECT_TRUE(settles_within(Seconds(15)));
  });
}

TEST_F(Crowd, OfSendersIsMadeToWaitAndCostsNoQuorum) {
  cluster.run([&] {
    constexpr Index kSendersEach = 24, kCallsEach = 3;
    cluster.etcd.set_time_per_call(Seconds(0.002));
    const auto lost = probe_counts()["control.quorum_lost"];
    Index refused = 0;
    for_each_index(4 * kPerSite, 4 * kPerSite, [&](Index i) {
      KeyValue& etcd = cluster.members(cluster.names[i]).history().believed();
      const auto send = [&](Index) { refused += !etcd.peek({{KeyRange::only("job/dam")}}); };
      cluster.world.node(cluster.names[i]).run([&] {
        for_each_index(kSendersEach * kCallsEach, kSendersEach, send).value();
      });
    }).value();
    EXPECT_EQ(refused, 0);
    EXPECT_EQ(probe_counts()["control.quorum_lost"], lost);
    EXPECT_TRUE(cluster.settled());
  });
}

TEST_F(Crowd, JoinsPromptlyInASiteWhoseVotersAreSilent) {
  cluster.run([&] {
    const std::string site = cluster.etcd.leader().site() == "d" ? "c" : "d";
    for (Node* voter : cluster.etcd.voters()) {
      if (voter->site() == site) voter->pause();
    }
    on_workers_of(site, &Node::crash);
    sleep_for(Seconds(10));
    const auto failed = probe_counts()["control.quorum_lost"];
    on_workers_of(site, &Node::restart);
    EXPECT_TRUE(settles_within(Seconds(10)));
    EXPECT_EQ(probe_counts()["control.quorum_lost"], failed);
  });
}

TEST_F(Crowd, LosesOnlyTheSiteThatIsCutOffAndTakesItBack) {
  cluster.run([&] {
    const std::string site = cluster.etcd.leader().site(), outsider = cluster.far_from(site);
    cluster.world.partition({site});
    EXPECT_TRUE(eventually([&] { return cluster.live_workers(outsider) <= 3 * kPerSite; }, Seconds(20)));
    sleep_for(Seconds(10));
    EXPECT_EQ(cluster.live_workers(outsider), 3 * kPerSite);
    on_workers_of(site, [&](Node& node) { EXPECT_FALSE(cluster.members(node.name()).quorum().held()); });
    cluster.world.heal();
    EXPECT_TRUE(settles_within(Seconds(10)));
  });
}

TEST_F(Crowd, AwaitsRecoveryWhenTheVotersComeBackEmpty) {
  cluster.run([&] {
    const auto accepts_jobs = [&](const std::string& name) {
      return cluster.members(name).quorum().check().ok();
    };
    ASSERT_TRUE(eventually([&] { return std::ranges::all_of(cluster.names, accepts_jobs); }));
    for (Node* voter : cluster.etcd.voters()) voter->pause();
    sleep_for(Seconds(10));
    bool is_restored = false;
    cluster.restore = [&](const Inheritance&) { eventually([&] { return is_restored; }); };
    cluster.etcd.rebuild();
    for (Node* voter : cluster.etcd.voters()) voter->resume();
    EXPECT_FALSE(eventually([&] { return std::ranges::any_of(cluster.names, accepts_jobs); }, Seconds(15)));
    EXPECT_TRUE(cluster.settled());
    for (const std::string& name : cluster.names) EXPECT_TRUE(cluster.members(name).quorum().recovering);
    is_restored = true;
    EXPECT_TRUE(eventually([&] { return std::ranges::all_of(cluster.names, accepts_jobs); }, Seconds(10)));
  });
}

}  // namespace
}  // namespace farsolve::control
