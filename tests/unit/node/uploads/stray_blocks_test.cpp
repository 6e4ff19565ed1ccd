#include "control/jobs/provisional.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(StrayBlocks, OneWithANegativeIndexIsNotTakenForAPart) {
  Cluster cluster(1);
  System system = System("job", 100, 1).in_run("run");
  system.submission.matrix_parts.reset();
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const Part& part = system.parts[0];
    for (const Index index : {Index(-1), -(Index(1) << 36)}) {
      cluster
          .at("a1",
              [&](Worker& w) {
                return w.store().put({bucket_of(w, "matrix", "job"), index, part.digest}, part.bytes);
              })
          .value();
    }
    cluster.commit("a1", system).value();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

// With two copies of each part, and a commit that does not wait for the acknowledgement.
class StraysOfAProvisionalJob : public testing::Test {
 protected:
  StraysOfAProvisionalJob() {
    cluster.settings.defer_parity_from_n = 0;
    second.submission.rereadable = true;
    second.submission.options.set_method(pb::LOW_RANK);
  }

  void upload(const System& system) {
    cluster
        .at("a1",
            [&](Worker& worker) {
              return capture([&] {
                worker.uploads().create("job", system.submission.shape, "", {}, {}, {true}).value();
                bucket = bucket_of(worker, "matrix", "job");
                worker.uploads().put_rhs_part(system.rhs).value();
                for (const Part& part : system.parts) worker.uploads().put_matrix_part(part).value();
              });
            })
        .value();
  }

  Index stored_parts_of(const System& system) {
    const auto stored = cluster.at("b1", [&](Worker& worker) { return worker.store().inventory(bucket); });
    return std::ranges::count_if(system.parts, [&](const Part& part) {
      return std::ranges::count(stored.value(), store::BlockId{bucket, part.index, part.digest},
                                &store::Holding::id) > 0;
    });
  }

  Cluster cluster{1};
  System first{"job", 160, 1, "dam"}, second{"job", 160, 1, "bridge"};
  std::string bucket;
};

TEST_F(StraysOfAProvisionalJob, AWorkerThatWakesLateErasesNothingOfTheJobThatHasTheIdByThen) {
  cluster.run([&] {
    upload(first), upload(second);
    // More than one message takes, and ahead of the parts.
    cluster
        .at("a1",
            [&](Worker& worker) {
              return for_each_index(600, 64, [&](Index i) {
                const Buffer bytes = Buffer::copy_of(std::to_string(i));
                worker.store().put({bucket, -1, sha256(bytes.view())}, bytes).value();
              });
            })
        .value();
    ASSERT_TRUE(cluster.commit("a1", second)->has_provisional());
    sleep_for(Seconds(0.001));
    cluster.world.node("a1").pause();
    const auto unbind = [](pb::Job& job) {
      return job.has_provisional() ? control::unbind(job) : void(), Status();
    };
    ASSERT_EQ(cluster.at("b1", [&](Worker& w) { return w.table().update("job", unbind); })->state(),
              pb::UPLOADING);
    cluster.upload("b1", first).value();
    ASSERT_FALSE(cluster.commit("b1", first)->has_provisional());

    cluster.world.node("a1").resume();
    sleep_for(Seconds(30));
    EXPECT_EQ(stored_parts_of(first), std::ssize(first.parts));
  });
}

TEST_F(StraysOfAProvisionalJob, TheyAreErasedOnceItIsAcknowledged) {
  cluster.run([&] {
    upload(first), upload(second);
    ASSERT_TRUE(cluster.commit("a1", second)->has_provisional());
    EXPECT_TRUE(world::eventually([&] { return stored_parts_of(first) == 0; }));
    EXPECT_FALSE(
        cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); })->has_provisional());
    EXPECT_EQ(stored_parts_of(second), std::ssize(second.parts));
  });
}

}  // namespace
}  // namespace farsolve::node
