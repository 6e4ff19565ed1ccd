// One site silently loses two of its three links. The other three reach each other.
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// The site that is half cut, and how many places after it comes the one that it still reaches.
class HalfCut : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  static std::string site(int offset) { return {char('a' + (std::get<0>(GetParam()) + offset) % 4)}; }

  Cluster cluster{1, 3};
};

TEST_P(HalfCut, ARunningJobAndANewOneEndWhereverTheCoordinatorIs) {
  System running("running", 192, 1);
  running.submission.options.set_panel_width(8);
  std::vector<std::string> parted{site(1), site(2), site(3)};
  std::erase(parted, site(std::get<1>(GetParam())));
  const std::string via = parted[0] + "1";
  cluster.run([&] {
    cluster.upload(via, running).value();
    cluster.world.conditions().work_time = Seconds(0.01);
    cluster.commit(via, running).value();
    cluster.world.partition({site(0)}, parted);
    EXPECT_TRUE(cluster.result(via, "running"));

    const System later("later", 32, 2);
    cluster.upload(via, later).value();
    cluster.commit(via, later).value();
    EXPECT_TRUE(cluster.result(via, "later"));
  });
}

TEST_P(HalfCut, ItsWorkersStepBackUntilTheLinksReturnAndEveryOtherWorkerTakesJobsPromptly) {
  std::vector<std::string> parted{site(1), site(2), site(3)};
  std::erase(parted, site(std::get<1>(GetParam())));
  cluster.run([&] {
    cluster.world.partition({site(0)}, parted);
    sleep_for(Seconds(25));
    const auto may_work = [](Worker& worker) { return worker.members().quorum().check(); };
    for (const std::string number : {"1", "2", "3"})
      EXPECT_FALSE(cluster.once_at(site(0) + number, may_work));
    for (const int offset : {1, 2, 3}) {
      const std::string via = site(offset) + "3";
      const System system(via, 64, offset);
      const Instant began = now();
      cluster.upload(via, system).value();
      cluster.commit(via, system).value();
      EXPECT_TRUE(cluster.result(via, via));
      EXPECT_LT(now() - began, Seconds(10)) << via;
      const auto listed = cluster.once_at(via, [](Worker& w) { return w.members().member_snapshot(); });
      for (const Member& worker : listed->workers)
        EXPECT_EQ(worker.live, worker.site != site(0)) << worker.name;
    }
    cluster.world.heal();
    EXPECT_TRUE(world::eventually([&] { return cluster.formed(); }, Seconds(15)));
  });
}

TEST(AHalfCutSite, HoldsUpNoFoundingAndItsRemovedWorkerRejoinsWhenTheLinksReturn) {
  Cluster cluster(1);
  const auto asks = [&] {
    sleep_for(Seconds(30));
    return cluster.at("a1", [](Worker& w) { return Result<bool>(w.members().quorum().recovering); }).value();
  };
  cluster.run([&] {
    cluster.world.partition({"d"}, {"b", "c"});
    sleep_for(Seconds(25));
    cluster.at("a1", [](Worker& worker) { return worker.members().remove("d1"); }).value();
    const auto backup = cluster.etcd.snapshot();
    const System system("job", 32, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    cluster.etcd.roll_back(backup);
    EXPECT_FALSE(asks());
    cluster.world.heal();
    EXPECT_FALSE(asks());
    EXPECT_TRUE(cluster.result("d1", "job"));
    EXPECT_TRUE(cluster.formed());
  });
}

TEST(AHalfCutSite, IsNotWhereClientsAreToldToSendTheirParts) {
  const System system("job", 200, 1);
  Index useless = 0;
  for (std::string sites = "abcd"; std::ranges::next_permutation(sites).found;) {
    if (sites[1] > sites[2]) continue;
    const std::string cut{sites[0]}, one{sites[1]}, other{sites[2]};
    Cluster cluster(1, 3);
    cluster.run([&] {
      cluster.world.partition({cut}, {one, other});
      sleep_for(Seconds(30));
      const auto create = [&](Worker& w) { return w.uploads().create("job", system.submission.shape); };
      const auto put = [&](Worker& w) { return w.uploads().put_matrix_part(system.parts[0]); };
      const std::vector<Member> homes = cluster.at(one + "1", create)->endpoints;
      for (const Member& home : homes) useless += !cluster.once_at(home.name, put);
    });
  }
  EXPECT_EQ(useless, 0);
}

// The coordinator cannot see the copies behind that link, and nor can its neighbours.
TEST(OneLostLink, OfTheCoordinatorsSiteDelaysAnAcknowledgementOnlyBriefly) {
  System system("job", 160, 1, "dam");
  system.submission.rereadable = true;
  system.submission.options.set_method(pb::LOW_RANK);
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Cluster cluster(seed);
    cluster.settings.defer_parity_from_n = 0;
    cluster.run([&] {
      const auto coordinator = [](Worker& worker) { return Result(worker.members().quorum().coordinator); };
      const char home = cluster.at("a1", coordinator).value().at(0);
      const auto site = [&](int offset) { return std::string{char('a' + (home - 'a' + offset) % 4)}; };
      const std::string via = site(2) + "1";
      const auto create = [&](Worker& worker) {
        return worker.uploads().create("job", system.submission.shape, "", {}, {}, {true});
      };
      cluster.at(via, create).value();
      cluster.at(via, [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
      for (const Part& part : system.parts)
        cluster.at(via, [&](Worker& worker) { return worker.uploads().put_matrix_part(part); }).value();
      cluster.world.partition({site(0)}, {site(1)});
      ASSERT_TRUE(cluster.commit(via, system)->has_provisional());
      const auto is_acknowledged = [&] {
        sleep_for(Seconds(1));
        return !cluster.at(via, [](Worker& worker) { return worker.table().get("job"); })->has_provisional();
      };
      EXPECT_TRUE(world::eventually(is_acknowledged, Seconds(75))) << "seed " << seed;
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, HalfCut, testing::Combine(testing::Range(0, 4), testing::Range(1, 4)));

}  // namespace
}  // namespace farsolve::node
