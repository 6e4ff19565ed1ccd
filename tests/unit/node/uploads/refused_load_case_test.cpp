#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"
#include "tests/unit/node/cluster.hpp"
#include "tests/world/expected_failure.hpp"

namespace farsolve::node {
namespace {

TEST(ALoadCaseWhoseMatrixIsGone, IsRefusedAndDoesNotCountAgainstTheQuota) {
  Cluster cluster(1);
  cluster.settings.cache_retention_s = 1;
  const System owner("owner", 32, 1);
  System load_case("case", 32, 1);
  load_case.parts.clear();
  load_case.submission.matrix_parts.reset();
  load_case.submission.matrix_of = "owner";
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    ASSERT_TRUE(world::eventually([&] {
      sleep_for(Seconds(5));
      return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_name("matrix", "owner")); })
          ->empty();
    }));

    const Status submitted = cluster.at("a1", [&](Worker& worker) {
      return capture([&] {
        worker.uploads().create("case", load_case.submission.shape, "owner").value();
        worker.uploads().put_rhs_part(load_case.rhs).value();
        worker.uploads().commit(load_case.submission).value();
      });
    });
    ASSERT_FALSE(submitted);
    const auto usage = cluster.at("a1", [](Worker& worker) {
      return capture([&] { return control::usage_of(worker.etcd(), owner_of("case"), ""); });
    });
    const Index unfinished = usage->unfinished_jobs();
    EXPECT_EQ(unfinished, 0) << "after: " << submitted.error().message;

    const System with_its_matrix("case", 32, 1);
    cluster.upload("a1", with_its_matrix).value();
    cluster.commit("a1", with_its_matrix).value();
    EXPECT_TRUE(cluster.result("a1", "case"));
  });
}

// Or rebuilt voters would give the owner's id to other data, whose commit would erase the matrix.
TEST(ALoadCase, IsOpenedOnlyOnceTheJobWhoseMatrixItSharesIsOnRecord) {
  Cluster cluster(1);
  const System owner("owner", 32, 1);
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    const auto open_case = [&](Worker& worker) {
      return capture([&] {
        // An acknowledgement of which no client has heard yet.
        pb::Job unseen = worker.table().get("owner").value();
        unseen.set_id("unseen");
        unseen.clear_recorded_state();
        worker.table().restore_all({unseen}).value();
        worker.uploads().create("case", owner.submission.shape, "unseen").value();
        return worker.store().inventory(bucket_name("record", "unseen")).value();
      });
    };
    EXPECT_FALSE(cluster.at("a1", open_case)->empty());
  });
}

TEST(ACachedMatrix, OutlivesDisksThatAreReplacedOneByOne) {
  Cluster cluster(1);
  const System owner("owner", 200, 1);
  cluster.run([&] {
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    cluster.result("a1", "owner").value();
    const auto parts = [&] {
      return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_name("matrix", "owner")); })
          ->size();
    };
    const std::size_t all = parts();
    ASSERT_GT(all, 0u);
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      sleep_for(Seconds(60));
      cluster.world.node(name).wipe();
      cluster.world.node(name).restart();
      ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    }
    const std::size_t left = parts();
    EXPECTED_TO_FAIL("bug 764: nothing repairs or moves a cached matrix", EXPECT_EQ(left, all));
  });
}

}  // namespace
}  // namespace farsolve::node
