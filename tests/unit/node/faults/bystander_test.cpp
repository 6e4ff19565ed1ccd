#include "core/api/buckets.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class JobInOneSite : public testing::TestWithParam<int> {
 protected:
  pb::Job job() {
    return cluster.at("a1", [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); })->job;
  }

  // The workers with a whole copy of some part of the matrix.
  std::set<std::string> keepers() {
    std::set<std::string> names;
    const auto inventory = [](Worker& worker) {
      return worker.store().inventory(bucket_of(worker, "matrix", "job"));
    };
    const std::vector<store::Holding> holdings = cluster.at("a1", inventory).value();
    for (const store::Holding& holding : holdings)
      names.insert(holding.holders.begin(), holding.holders.end());
    return names;
  }

  Cluster cluster{std::uint64_t(GetParam())};
  const System system{"job", 2, 1};
};

TEST_P(JobInOneSite, GoesOnInItsEpochWhenAWorkerWithNoPartInItCrashes) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    std::set<std::string> involved = keepers();
    cluster.world.conditions().work_time = Seconds(0.5);
    cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return job().progress().phase() == "loading"; }));
    const pb::Job running = job();
    involved.insert({"a1", running.coordinator()});
    involved.insert(running.allocation().begin(), running.allocation().end());
    const std::vector<std::string> others{"a2", "b1", "b2", "c1", "c2", "d1", "d2"};
    const auto bystander = std::ranges::find_if(others, [&](auto& name) { return !involved.contains(name); });
    ASSERT_NE(bystander, others.end());
    cluster.world.node(*bystander).crash();

    EXPECT_TRUE(cluster.result("a1", "job"));
    EXPECT_EQ(job().epoch(), running.epoch());
    EXPECT_TRUE(job().recoveries().empty());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, JobInOneSite, testing::Range(1, 6));

}  // namespace
}  // namespace farsolve::node
