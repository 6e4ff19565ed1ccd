#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(PassingLosses, TwoOfAWorkerThatAnswersInBetweenDoNotGetItGivenUp) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Cluster cluster{seed};
    cluster.run([&] {
      const auto job = [&] {
        return cluster.at("a1", [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); })->job;
      };
      System system("job", 400, 1);
      system.submission.options.set_panel_width(8);
      cluster.upload("a1", system).value();
      cluster.world.conditions().work_time = Seconds(0.1);
      cluster.commit("a1", system).value();
      ASSERT_TRUE(world::eventually([&] { return job().progress().step() > 1; }, Seconds(600)));
      std::vector<std::string> some{"a1", "b1", "c1", "d1"}, others{"a2", "b2", "c2", "d2"};
      for (auto* names : {&some, &others}) std::erase(*names, job().coordinator());
      const auto given_up = [] {
        return probe_counts()["solve.worker could not be reached by other workers"];
      };
      const auto before = given_up();
      for (int i = 0; i < 2; ++i) {
        cluster.world.partition(some, others), sleep_for(Seconds(2));
        cluster.world.heal(), sleep_for(Seconds(16));
      }
      cluster.world.conditions().work_time = Seconds(0.001);
      EXPECT_TRUE(cluster.result("a1", "job"));
      EXPECT_EQ(given_up(), before) << seed;
    });
  }
}

}  // namespace
}  // namespace farsolve::node
