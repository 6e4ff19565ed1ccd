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

}  // namespace
}  // namespace farsolve::control
