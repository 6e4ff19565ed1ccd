// A matrix that lies only on workers that are down is out of reach, and not gone.

#include "node/saving/pinning.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(SilentHolders, CostNoPinThatWasAskedForMeanwhile) {
  Cluster cluster{1};
  cluster.settings.defer_parity_from_n = 0;
  cluster.leave_no_room_for_parity_of_caches();
  System system{"job", 160, 1, "dam"};
  system.submission.rereadable = true;
  system.submission.options.set_method(pb::LOW_RANK);
  for (Part& part : system.parts) part.home = "b1";
  const auto on_a1 = [&](const std::function<void(Worker&)>& body) {
    return cluster.once_at("a1", [&](Worker& worker) { return capture([&] { body(worker); }); });
  };
  const auto pin = [&](Worker& w) {
    pin_matrix({w.table(), w.store(), w.members(), w.records(), w.jobs(), cluster.settings}, "job",
               {.keep_s = 5000});
  };
  const auto status = [&] {
    return cluster.at("a1", [](Worker& w) { return w.jobs().status("job"); }).value();
  };
  cluster.run([&] {
    on_a1([&](Worker& w) {
      w.uploads().create("job", system.submission.shape, "", {}, {}, {true}).value();
      w.uploads().put_rhs_part(system.rhs).value();
      for (const Part& part : system.parts) w.uploads().put_matrix_part(part).value();
    }).value();
    const std::string bucket = cluster.commit("a1", system)->matrix().bucket();
    cluster.result("a1", "job").value();
    ASSERT_TRUE(world::eventually([&] { return status().is_acknowledged(); }));
    std::set<std::string> holders;
    on_a1([&](Worker& w) {
      for (const store::Holding& part : w.store().inventory(bucket).value())
        holders.insert(part.holders.begin(), part.holders.end());
    }).value();
    ASSERT_TRUE(holders.size() <= 3 && !holders.contains("a1"));

    for (const std::string& name : holders) cluster.world.node(name).crash();
    sleep_for(Seconds(30));
    EXPECT_EQ(on_a1(pin).error().code, Code::unavailable);
    for (const std::string& name : holders) cluster.world.node(name).restart();
    sleep_for(Seconds(100));
    EXPECT_TRUE(status().matrix->pinned);
  });
}

}  // namespace
}  // namespace farsolve::node
