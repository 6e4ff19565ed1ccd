#include "control/etcd/keys.hpp"
#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

TEST(AFence, MakesNewVotersNeitherDenyAJobNorTakeAnId) {
  Cluster cluster;
  cluster.run([&] {
    cluster.restore = [](const Inheritance&) { world::sleep_forever(); };
    cluster.etcd.rebuild();
    cluster.on("a1", [](Worker& worker) {
      EXPECT_EQ(refusal(worker.members.history().believed().commit({.puts = {{"job/j", ""}}})),
                Code::unavailable);
      EXPECT_TRUE(worker.etcd.commit({.reads = {{kJobs.all()}}})->reads[0].empty());
      EXPECT_EQ(refusal(worker.jobs.get("j")), Code::unavailable);
      EXPECT_EQ(refusal(worker.jobs.update("j", become(pb::CANCELLED))), Code::unavailable);
      EXPECT_EQ(refusal(worker.jobs.create(job_named("j"))), Code::unavailable);
      return 0;
    });
  });
}

TEST(AFence, LetsNoConditionOfOneGenerationHoldInTheNextThoughItsKeyIsUnchanged) {
  Cluster cluster;
  cluster.run([&] {
    cluster.on("a1", [&](Worker& worker) {
      KeyValue& etcd = worker.members.history().believed();
      const std::vector<Read> reads{{KeyRange::only("key")}};
      const Entry before = etcd.commit({.puts = {{"key", "value"}}, .reads = reads})->single(0);
      cluster.etcd.roll_back(cluster.etcd.snapshot());
      EXPECT_EQ(refusal(etcd.peek(reads)), Code::unavailable);
      EXPECT_TRUE(eventually([&] { return etcd.peek(reads).ok(); }));
      const Outcome after =
          etcd.commit({.conditions = {{"key", before.modified}}, .puts = {{"key", "late"}}, .reads = reads})
              .value();
      EXPECT_EQ(after.single(0).value, "value");
      EXPECT_GT(after.single(0).modified, before.modified);
      return 0;
    });
  });
}

}  // namespace
}  // namespace farsolve::control
