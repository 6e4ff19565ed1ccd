#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"
#include "tests/unit/node/cluster.hpp"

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

}  // namespace
}  // namespace farsolve::node
