#include "job/worker/dense/factors.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

class CachedFactors : public testing::Test {
 protected:
  Index tiles_in_memory() {
    Index tiles = 0;
    const auto count = [&](Worker& worker) {
      worker.solver().inspect([&](const job::HeldFactors& factors, Epoch) {
        tiles += std::ssize(dynamic_cast<const job::Factors&>(factors).shard.tiles);
      });
      return Status();
    };
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"})
      cluster.once_at(name, count).value();
    return tiles;
  }

  // It takes 64 steps, on all workers.
  void submit(const std::string& id) {
    System system(id, 128, 1);
    system.submission.options.set_panel_width(2);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
  }

  void wait_for_step(const std::string& id, Index step) {
    const auto look = [&](Worker& worker) { return worker.table().get(id); };
    ASSERT_TRUE(eventually([&] { return cluster.at("a1", look)->progress().step() >= step; }));
  }

  void erase(const std::string& id) {
    cluster.at("a1", [&](Worker& worker) { return worker.jobs().erase(id); }).value();
  }

  bool memory_is_freed() {
    return eventually([&] { return tiles_in_memory() == 0; }, Seconds(60));
  }

  Cluster cluster{1};
};

TEST_F(CachedFactors, StayUntilTheirJobIsDeleted) {
  cluster.run([&] {
    submit("job");
    cluster.result("a1", "job").value();
    EXPECT_FALSE(memory_is_freed());
    erase("job");
    EXPECT_TRUE(memory_is_freed());
  });
}

TEST_F(CachedFactors, GoWithAJobThatIsDeletedWhileItRuns) {
  cluster.run([&] {
    submit("job");
    wait_for_step("job", 1);
    erase("job");
    EXPECT_TRUE(memory_is_freed());
  });
}

TEST_F(CachedFactors, GoWhenTheirMatrixExpires) {
  cluster.settings.cache_retention_s = 0;
  cluster.run([&] {
    submit("job");
    cluster.result("a1", "job").value();
    EXPECT_TRUE(memory_is_freed());
  });
}

TEST_F(CachedFactors, DoNotIncludeThoseOfAJobThatWaitsForAQuorum) {
  cluster.settings.cache_retention_s = 0;
  cluster.run([&] {
    submit("job");
    cluster.world.conditions().work_time = Seconds(0.05);
    wait_for_step("job", 1);
    const Index tiles = tiles_in_memory();
    for (world::Node* voter : cluster.etcd.voters()) voter->pause();
    EXPECT_FALSE(eventually([&] { return tiles_in_memory() < tiles; }, Seconds(300)));
    for (world::Node* voter : cluster.etcd.voters()) voter->resume();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

}  // namespace
}  // namespace farsolve::node
