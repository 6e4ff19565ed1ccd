// The largest site that is allowed, and one that is larger.
#include "core/site_sizes.hpp"
#include "store/coding/plan.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

class ALargeSite : public testing::Test {
 protected:
  void remove(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      cluster.world.node(name).crash();
      ASSERT_TRUE(eventually([&] {
        return cluster.at("a1", [&](Worker& worker) { return worker.members().remove(name); }).ok();
      }));
    }
    sleep_for(Seconds(10));
  }

  SiteSizes sizes() {
    return site_sizes(cluster.at("a1", [](Worker& w) { return w.members().member_snapshot(); })->workers);
  }

  Cluster cluster{1, 4};
};

TEST_F(ALargeSite, WithHalfOfTheWorkersIsCutOffAndAnAcknowledgedJobIsStillSolved) {
  System system("job", 48, 1);
  system.submission.options.set_panel_width(2);
  cluster.run([&] {
    remove({"a4", "b2", "b3", "b4", "c2", "c3", "c4", "d2", "d3", "d4"});
    ASSERT_TRUE(check_sites(sizes()));
    cluster.upload("b1", system).value();
    cluster.world.conditions().work_time = Seconds(0.05);
    cluster.commit("b1", system).value();
    cluster.world.partition({"a"});

    pb::Job job;
    const auto is_solved = [&] {
      sleep_for(Seconds(1));
      job = cluster.at("b1", [](Worker& worker) { return worker.table().get("job"); }).value();
      return job.state() == pb::SOLVED;
    };
    EXPECT_TRUE(eventually(is_solved, Seconds(180))) << job.reason();
    EXPECT_TRUE(cluster.result("b1", "job"));
  });
}

TEST_F(ALargeSite, ThatKeepsARemovedWorkerOutIsNotRecoveredAgainAndAgain) {
  cluster.run([&] {
    const auto recover = [&](const Waiver& waiver) {
      sleep_for(Seconds(30));
      cluster.once_at("a1", [&](Worker& worker) { return worker.records().recover(waiver); }).value();
      sleep_for(Seconds(30));
    };
    sleep_for(Seconds(30));
    cluster.world.node("a4").crash();
    cluster.etcd.rebuild();
    recover({{"a4"}});
    remove({"a4", "b2", "b3", "b4", "c2", "c3", "c4", "d2", "d3", "d4"});
    cluster.world.node("a4").restart();
    recover({});
    EXPECT_TRUE(cluster.once_at("a1", [](Worker& worker) { return worker.members().quorum().check(); }));
    EXPECT_EQ(sizes().at("a"), 3);
  });
}

TEST_F(ALargeSite, LetsOnlyAsManyNewcomersInAsLeaveItHalfOfTheWorkers) {
  cluster.run([&] {
    const std::vector<std::string> newcomers{"a2", "a3", "a4"};
    remove(newcomers);
    remove({"b2", "b3", "b4", "c2", "c3", "c4", "d2", "d3", "d4"});
    for (const std::string& name : newcomers) cluster.world.node(name).restart();
    EXPECT_FALSE(eventually([&] { return sizes().at("a") > 3; }, Seconds(30)));
    EXPECT_EQ(sizes().at("a"), 3);
    const auto says_why = [&](const std::string& name) {
      const Status may_work = cluster.once_at(name, [](Worker& w) { return w.members().quorum().check(); });
      return !may_work &&
             may_work.error().message.find("too many of the workers, 4 of 7") != std::string::npos;
    };
    EXPECT_EQ(std::ranges::count_if(newcomers, says_why), 1);

    cluster.world.node("b2").restart();
    EXPECT_TRUE(
        eventually([&] { return sizes().at("a") == 4 && std::ranges::none_of(newcomers, says_why); }));
  });
}

TEST(ASite, IsAllowedExactlyIfTheOthersCanStoreTheLargestBlockWithoutIt) {
  for (const Index all : {5, 8, 9, 16, 33, 64, 69, 70, 71, 128, 255, 256, 1000}) {
    for (Index large = all * 2 / 5; large < all - 1; ++large) {
      std::vector<Member> workers;
      for (Index i = 0; i < all; ++i) {
        workers.push_back({.name = fmt::format("{:04}", i),
                           .site = i < large ? "large" : std::to_string(i % 3),
                           .live = i >= large});
      }
      EXPECT_EQ(check_site(site_sizes(workers), "large").ok(),
                store::check_enough_live(kMaxPartBytes, store::ClusterMap(workers)).ok())
          << large << " of " << all;
    }
  }
}

TEST(ASite, MayNotBeLeftTooLargeButAnUnevenClusterMayBeEvenedOut) {
  EXPECT_FALSE(check_may_leave({{"a", 3}, {"b", 1}, {"c", 1}, {"d", 1}}, "b"));
  EXPECT_FALSE(check_may_leave({{"a", 2}, {"b", 1}, {"c", 1}}, "b"));
  const SiteSizes uneven{{"a", 6}, {"b", 1}, {"c", 1}}, two{{"a", 2}, {"b", 2}};
  EXPECT_FALSE(check_may_take_jobs(uneven));
  EXPECT_TRUE(check_may_leave(uneven, "a") && check_may_join(uneven, "b"));
  EXPECT_TRUE(check_may_leave(two, "a") && check_may_join(two, "a"));
}

}  // namespace
}  // namespace farsolve::node
