// One site has three of the six workers, and is lost with the only copies of some parts.

#include "tests/unit/node/cluster.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::node {
namespace {

TEST(HalfOfTheWorkers, AskForTheLostPartsOfAnUnacknowledgedJob) {
  System system("job", 64, 1);
  system.submission.rereadable = true;
  system.submission.options.set_method(pb::LOW_RANK);
  Cluster cluster(1, 3);
  cluster.settings.defer_parity_from_n = 0;
  cluster.settings.defer_parity_s = 0;
  cluster.world.links().set_filter(world::PutsOffSecondCopies());
  cluster.run([&] {
    for (const std::string name : {"b2", "b3", "c2", "c3", "d2", "d3"}) {
      cluster.world.node(name).crash();
      const auto remove = [&](Worker& worker) { return worker.members().remove(name); };
      ASSERT_TRUE(world::eventually([&] { return cluster.at("b1", remove).ok(); }));
    }
    sleep_for(Seconds(10));
    const auto send = [&](Worker& worker) {
      return capture([&] {
        if (!worker.uploads()
                 .create("job", system.submission.shape, "", {}, {}, {true})
                 ->job.has_provisional())
          worker.uploads().put_rhs_part(system.rhs).value();
        for (const Part& part : system.parts) worker.uploads().put_matrix_part(part).value();
      });
    };
    cluster.at("b1", send).value();
    ASSERT_TRUE(cluster.commit("b1", system)->has_provisional());
    cluster.world.partition({"a"});
    sleep_for(Seconds(30));

    const auto job = [&] { return cluster.at("b1", [](Worker& w) { return w.table().get("job"); }).value(); };
    ASSERT_TRUE(job().takes_parts_again());
    cluster.at("b1", send).value();
    cluster.commit("b1", system).value();
    EXPECT_TRUE(cluster.result("b1", "job"));
    EXPECT_TRUE(world::eventually([&] { return !job().has_provisional(); }));
  });
}

}  // namespace
}  // namespace farsolve::node
