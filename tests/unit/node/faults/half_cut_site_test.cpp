// One site silently loses two of its three links. The other three reach each other.
#include "tests/unit/node/cluster.hpp"
#include "tests/world/expected_failure.hpp"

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
  EXPECTED_TO_FAIL("bug 36: its workers stay listed as live, though they can store nothing",
                   EXPECT_EQ(useless, 0));
}

INSTANTIATE_TEST_SUITE_P(Sites, HalfCut, testing::Combine(testing::Range(0, 4), testing::Range(1, 4)));

}  // namespace
}  // namespace farsolve::node
