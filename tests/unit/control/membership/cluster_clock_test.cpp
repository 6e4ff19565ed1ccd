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

  double confirmed_time_of(const std::string& worker) {
    return cluster.world.node(worker).runtime().confirmed_time_s();
  }

  // The worker comes back alone, with its clock so far off, and becomes the coordinator.
  void cut_power_and_restart(const std::string& first, double error_s) {
    for (const std::string& name : cluster.names) cluster.world.node(name).crash();
    sleep_for(Seconds(100));
    cluster.world.node(first).skew_clock(Seconds(error_s));
    cluster.world.node(first).restart();
    sleep_for(Seconds(30));
    ASSERT_EQ(cluster.members(first).quorum().coordinator, first);
  }
  void restart_all_but(const std::string& first) {
    for (const std::string& name : cluster.names) {
      if (name != first) cluster.world.node(name).restart();
    }
  }
  bool all_go_by(const std::string& sound) {
    const double time_s = cluster.world.node(sound).runtime().unix_time_s();
    return std::ranges::all_of(cluster.names, [&](const std::string& name) {
      return std::abs(time_of(name) - time_s) < 3 && std::abs(confirmed_time_of(name) - time_s) < 3;
    });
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

TEST_F(ClusterTime, IsNotThatOfOneWrongClockWhichComesBackFirst) {
  cluster.run([&] {
    sleep_for(Seconds(5));
    for (const double error_s : {240 * kHourS, -240 * kHourS}) {
      const std::string first = cluster.far_from(cluster.coordinator());
      const double cut_s = time_of("d2");
      cut_power_and_restart(first, error_s);
      EXPECT_NEAR(confirmed_time_of(first), cut_s, 3) << "nothing expires, and nothing comes back";
      EXPECT_GT(time_of(first), cut_s);
      restart_all_but(first);
      sleep_for(Seconds(8));
      EXPECT_TRUE(all_go_by("d2")) << error_s;
      cluster.world.node(first).skew_clock(Seconds(0));
      sleep_for(Seconds(1));
      EXPECT_FALSE(eventually([&] { return !all_go_by("d2"); }, Seconds(20))) << error_s;
    }
  });
}

TEST_F(ClusterTime, DoesNotKeepTheCorrectionOfAClockThatWasMended) {
  cluster.run([&] {
    for (const double error_s : {-240 * kHourS, 240 * kHourS}) {
      const std::string mended = cluster.far_from(cluster.coordinator());
      cluster.world.node(mended).skew_clock(Seconds(error_s));
      sleep_for(Seconds(10));
      cut_power_and_restart(mended, 0);
      EXPECT_NEAR(time_of(mended), cluster.world.node(mended).runtime().unix_time_s(), 3);
      restart_all_but(mended);
      sleep_for(Seconds(8));
      EXPECT_TRUE(all_go_by("d2")) << error_s;
    }
  });
}

class ClocksThatAllDiffer : public ClusterTime {
 protected:
  // The coordinator's is far from the middle.
  void start_them() {
    cut_power_and_restart("a1", 50 * kHourS);
    for (double hours = 0; const std::string& name : cluster.names) {
      if (name != "a1") cluster.world.node(name).skew_clock(Seconds((hours += 5) * kHourS));
    }
    restart_all_but("a1");
  }
};

TEST_F(ClocksThatAllDiffer, ConfirmOnlyOneTime) {
  cluster.run([&] {
    start_them();
    const auto are_confirmed_apart = [&] {
      std::set<double> times_s;
      for (const std::string& name : cluster.names) {
        if (const double time_s = time_of(name); std::abs(confirmed_time_of(name) - time_s) < 3)
          times_s.insert(time_s);
      }
      return !times_s.empty() && *times_s.rbegin() - *times_s.begin() > kHourS;
    };
    EXPECT_FALSE(eventually(are_confirmed_apart, Seconds(20)));
    for (const std::string& name : cluster.names) EXPECT_NEAR(confirmed_time_of(name), time_of("a1"), 5);
  });
}

TEST_F(ClocksThatAllDiffer, KeepTheirCorrectionsThroughAPowerCut) {
  cluster.run([&] {
    start_them();
    sleep_for(Seconds(20));
    const double cut_s = time_of("a1");
    for (const std::string& name : cluster.names) cluster.world.node(name).crash();
    restart_all_but("a1");
    sleep_for(Seconds(1));
    for (const std::string& name : cluster.names) {
      if (name == "a1") continue;
      EXPECT_NEAR(time_of(name), cut_s, 10) << name;
    }
  });
}

TEST_F(ClusterTime, EndsNothingInTheMomentOfAJump) {
  cluster.run([&] {
    sleep_for(Seconds(5));
    cluster.world.node("a1").skew_clock(Seconds(5 * kHourS));
    EXPECT_NEAR(confirmed_time_of("a1"), time_of("d2"), 6);
  });
}

}  // namespace
}  // namespace farsolve::control
