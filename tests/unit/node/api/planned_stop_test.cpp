// Repair waits for a planned stop, but only for as long as all goes to plan.

#include <gmock/gmock.h>

#include "tests/unit/node/api/operated_cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

// Sixteen workers, which should be able to lose seven. Site d has four.
class PlannedStop : public OperatedCluster {
 protected:
  PlannedStop() : OperatedCluster(4) {}

  static constexpr Seconds kLongerThanRepair{200};
  const std::vector<std::string> site_d{"d1", "d2", "d3", "d4"};

  void solve(const std::string& id, bool pins = false) {
    System system(id, 640, 1);
    if (pins) system.submission.options.set_keep_s(86'400);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    results[id] = cluster.result("a1", id).value();
  }

  void plan_stop_of(const std::string& site, const std::string& length) {
    const std::string target = "/v1/planned-stop?site=" + site + "&for=" + length;
    for (int look = 0;; ++look, sleep_for(Seconds(1))) {
      const Json verdict = send("POST", target);
      if (verdict["may_stop"] == true) return;
      ASSERT_LT(look, 120) << verdict;
    }
  }

  void stop_site_d(const std::string& length) {
    solve("before", true);  // a mere cache gets no new parity for workers that are down, planned or not
    plan_stop_of("d", length);
    for (const std::string& name : site_d) cluster.world.node(name).crash();
    sleep_for(kLongerThanRepair);
    const Json seen = send("GET", "/v1/cluster");
    ASSERT_EQ(seen["planned_stop"]["holds_repair"], true) << seen["planned_stop"];
    ASSERT_GT(seen["protection"]["under_protected"], 0);
    ASSERT_GE(seen["protection"]["tolerance"], 7 - 4);
    ASSERT_LT(seen["protection"]["tolerance"], 7);
  }

  bool is_repaired_soon() {
    for (const Instant deadline = now() + kLongerThanRepair; now() < deadline; sleep_for(Seconds(1))) {
      const Json figures = send("GET", "/v1/cluster")["protection"];
      if (figures["complete"] == true && figures["under_protected"] == 0 && figures["tolerance"] >= 7)
        return true;
    }
    return false;
  }

  void expect_results_kept() {
    for (const auto& [id, x] : results) EXPECT_EQ(cluster.result("a1", id).value(), x) << id;
  }

  std::map<std::string, std::string> results;
};

TEST_F(PlannedStop, HoldsRepairOffWhileJobsGoOnAndThenLetsTheNextSiteStop) {
  run([&] {
    stop_site_d("1h");
    solve("meanwhile");
    EXPECT_EQ(send("GET", "/v1/may-stop?site=c")["may_stop"], false);
    for (const std::string& name : site_d) cluster.world.node(name).restart();
    plan_stop_of("c", "1h");
    EXPECT_THAT(send("GET", "/v1/cluster")["planned_stop"]["nodes"].dump(), HasSubstr("c4"));
    for (const char* name : {"c1", "c2", "c3", "c4"}) cluster.world.node(name).wipe();
    expect_results_kept();
  });
}

TEST_F(PlannedStop, CanBeRepeatedWhileSomeOfItsWorkersAreDownAlready) {
  run([&] {
    for (const char* id : {"first", "second", "third"}) solve(id);
    for (const std::string& name : site_d) {
      plan_stop_of("d", "1h");
      cluster.world.node(name).wipe();
      sleep_for(Seconds(10));
    }
    expect_results_kept();
  });
}

TEST_F(PlannedStop, EndsWhenItsTimeIsUp) {
  run([&] {
    stop_site_d("240s");
    EXPECT_TRUE(is_repaired_soon());
    EXPECT_FALSE(send("GET", "/v1/cluster").contains("planned_stop"));
  });
}

TEST_F(PlannedStop, EndsWhenItIsUndone) {
  run([&] {
    stop_site_d("1h");
    send("DELETE", "/v1/planned-stop");
    EXPECT_TRUE(is_repaired_soon());
  });
}

TEST_F(PlannedStop, EndsWhenAnotherWorkerDies) {
  run([&] {
    stop_site_d("1h");
    cluster.world.node("b2").wipe();
    EXPECT_TRUE(is_repaired_soon());
    EXPECT_EQ(send("GET", "/v1/cluster")["planned_stop"]["ended_by"], "b2");
    for (const char* name : {"c1", "c2"}) cluster.world.node(name).wipe();
    expect_results_kept();
  });
}

TEST_F(PlannedStop, EndsWhenAnotherWorkerRestartsUnseen) {
  run([&] {
    stop_site_d("1h");
    cluster.world.node("b2").crash(), cluster.world.node("b2").restart();
    EXPECT_TRUE(is_repaired_soon());
    EXPECT_EQ(send("GET", "/v1/cluster")["planned_stop"]["ended_by"], "b2");
  });
}

TEST_F(PlannedStop, IsNotMadeWhereTheNodesMayNotStopOrForTooLong) {
  run([&] {
    const auto refusal_of = [&](const std::string& query) {
      const auto reply = capture([&] { return send("POST", "/v1/planned-stop?" + query); });
      return reply ? reply->at("reason").get<std::string>() : reply.error().message;
    };
    EXPECT_THAT(refusal_of("site=e&for=1h"), HasSubstr("no site e"));
    for (const std::string length : {"", "none", "13h", "-1s", "20"})
      EXPECT_THAT(refusal_of("site=d&for=" + length), HasSubstr("up to 12h"));
    cluster.world.node("b2").crash();
    EXPECT_THAT(refusal_of("site=d&for=1h"), HasSubstr("no word from b2"));
    EXPECT_FALSE(send("GET", "/v1/cluster").contains("planned_stop"));
  });
}

}  // namespace
}  // namespace farsolve::node
