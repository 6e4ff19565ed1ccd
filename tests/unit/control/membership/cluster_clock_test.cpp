#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

constexpr double kHourS = 3600;

class ClusterTime : public testing::Test {
 protected:
  double time_of(const std::string& worker) {
    double time_s = 0;
    cluster.world.node(worker).run([&] { time_s = this_runtime().cluster_time_s(); });
    return time_s;
  }

  Cluster cluster{1};
};

TEST_F(ClusterTime, OutlastsTheCoordinatorThatSetItAndARestart) {
  cluster.run([&] {
    const std::string first = cluster.coordinator(), skewed = cluster.far_from(first);
    const double began_s = time_of(first);
    const Instant began = now();
    const auto is_right = [&] { return std::abs(time_of(skewed) - began_s - (now() - began).count()) < 3; };
    cluster.world.node(skewed).skew_clock(Seconds(5 * kHourS), 1);
    EXPECT_FALSE(is_right());
    EXPECT_TRUE(eventually(is_right, Seconds(5)));
    sleep_for(Seconds(2));  // its next heartbeat saves the correction

    cluster.world.node(first).crash();
    cluster.world.node(skewed).crash();
    cluster.world.node(skewed).restart();
    sleep_for(Seconds(1));  // before anybody has the role again
    EXPECT_TRUE(is_right());
    sleep_for(Seconds(30));
    EXPECT_TRUE(is_right());
  });
}

TEST_F(ClusterTime, FollowsAJumpOnlyOnceMostClocksHaveMadeIt) {
  cluster.run([&] {
    const double began_s = time_of("a1");
    const Instant began = now();
    const auto all_are_ahead_by = [&](double ahead_s) {
      return std::ranges::all_of(cluster.names, [&](const std::string& name) {
        return std::abs(time_of(name) - began_s - (now() - began).count() - ahead_s) < 3;
      });
    };
    std::vector<std::string> names = cluster.names;
    std::iter_swap(names.begin(), std::ranges::find(names, cluster.coordinator()));
    for (int i = 0; i < 4; ++i) cluster.world.node(names[i]).skew_clock(Seconds(5 * kHourS));
    sleep_for(Seconds(1));
    EXPECT_FALSE(eventually([&] { return !all_are_ahead_by(0); }, Seconds(30)));
    cluster.world.node(names[4]).skew_clock(Seconds(5 * kHourS));
    EXPECT_TRUE(eventually([&] { return all_are_ahead_by(5 * kHourS); }, Seconds(15)));
  });
}

}  // namespace
}  // namespace farsolve::control
