#include "tests/unit/node/cluster.hpp"
#include "tests/world/expected_failure.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

TEST(ASiteWithMostOfTheWorkers, IsCutOffAndAnAcknowledgedJobIsStillSolved) {
  Cluster cluster(1, 3);
  System system("job", 48, 1);
  system.submission.options.set_panel_width(2);
  cluster.run([&] {
    // Three at one site, and one each at two others.
    for (const char* name : {"b2", "b3", "c2", "c3", "d1", "d2", "d3"}) {
      cluster.world.node(name).crash();
      ASSERT_TRUE(eventually([&] {
        return cluster.at("a1", [&](Worker& worker) { return worker.members().remove(name); }).ok();
      }));
    }
    sleep_for(Seconds(10));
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
    EXPECTED_TO_FAIL("bug 40: with the largest site cut off, answers wait despite a quorum",
                     EXPECT_TRUE(eventually(is_solved, Seconds(180))) << job.reason());
  });
}

}  // namespace
}  // namespace farsolve::node
