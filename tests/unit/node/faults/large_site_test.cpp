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
    const auto recover = [&](const control::Orders& orders) {
      sleep_for(Seconds(30));
      cluster.once_at("a1", [&](Worker& worker) { return worker.records().recover(orders); }).value();
      sleep_for(Seconds(30));
    };
    sleep_for(Seconds(30));
    cluster.world.node("a4").crash();
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    sleep_for(Seconds(30));
    recover({});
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

// Five of nine are removed by rebuilt voters, and solve a job with the earlier ones. Three of them are
// destroyed, and the other two return to a site that is full.
class ALargeSiteWithoutTwoWhoKnowAJob : public ALargeSite {
 protected:
  using Names = std::vector<std::string>;

  void each(const Names& names, void (world::Node::*act)()) {
    for (const std::string& name : names) (cluster.world.node(name).*act)();
    sleep_for(Seconds(30));
  }

  void recover(const control::Orders& orders = {}) {
    cluster.once_at("a3", [&](Worker& worker) { return worker.records().recover(orders); }).value();
    sleep_for(Seconds(30));
  }

  bool asks_for_recovery() {
    return cluster.once_at("a3", [](Worker& w) { return Result<bool>(w.members().quorum().recovering); })
        .value();
  }

  void keep_them_out() {
    const Names five{"a1", "a2", "b1", "b2", "b3"}, four{"a3", "a4", "c1", "d1"};
    remove({"b4", "c2", "c3", "c4", "d2", "d3", "d4"});
    each(five, &world::Node::crash);
    const auto volumes = cluster.etcd.snapshot();
    cluster.etcd.rebuild();
    sleep_for(Seconds(30));
    recover({{five.begin(), five.end()}, true});
    each(four, &world::Node::crash);

    const auto root_disks = cluster.etcd.snapshot();
    cluster.etcd.roll_back(volumes);
    each(five, &world::Node::restart);
    const System system("job", 48, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    x = cluster.result("a1", "job").value();
    each(five, &world::Node::crash);
    each({"b1", "b2", "b3"}, &world::Node::wipe);

    cluster.etcd.roll_back(root_disks);
    each(four, &world::Node::restart);
    each({"a1", "a2"}, &world::Node::restart);
  }

  void expect_the_job_once_they_are_imported() {
    each({"b1", "b2"}, &world::Node::restart);
    ASSERT_FALSE(asks_for_recovery());
    EXPECT_EQ(cluster.result("a3", "job").error().code, Code::not_found);
    recover({.imports = {"a1", "a2"}});
    EXPECT_EQ(cluster.at("a3", [](Worker& w) { return w.members().member_snapshot(); })->workers.size(), 8);
    const auto result = cluster.result("a3", "job");
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_EQ(result.value(), x);
  }

  std::string x;
};

TEST_F(ALargeSiteWithoutTwoWhoKnowAJob, HearsThemWhenTheyAreLetIn) {
  cluster.run([&] {
    keep_them_out();
    expect_the_job_once_they_are_imported();
  });
}

TEST_F(ALargeSiteWithoutTwoWhoKnowAJob, AlsoAfterTheirRestartAndAnotherRecovery) {
  cluster.run([&] {
    keep_them_out();
    EXPECT_FALSE(asks_for_recovery());
    const auto backup = cluster.etcd.snapshot();
    cluster.upload("a3", System("later", 48, 2)).value();
    cluster.commit("a3", System("later", 48, 2)).value();
    cluster.result("a3", "later").value();
    cluster.etcd.roll_back(backup);
    sleep_for(Seconds(30));
    each({"a1", "a2"}, &world::Node::crash);
    each({"a1", "a2"}, &world::Node::restart);
    expect_the_job_once_they_are_imported();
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
                store::check_enough_live(store::ClusterMap(workers)).ok())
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
