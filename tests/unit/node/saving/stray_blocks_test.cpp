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

// With two copies of each part, and a commit that need not wait for the acknowledgement.
class Strays : public testing::Test {
 protected:
  Strays() {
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

// So its id cannot come free and go to the parts that are being erased.
TEST_F(Strays, AreErasedOnlyOfAJobThatItsCommitHasAcknowledged) {
  cluster.run([&] {
    upload(first), upload(second);
    ASSERT_TRUE(control::is_acknowledged(cluster.commit("a1", second).value()));
    EXPECT_TRUE(world::eventually([&] { return stored_parts_of(first) == 0; }));
    EXPECT_EQ(stored_parts_of(second), std::ssize(second.parts));
  });
}

}  // namespace
}  // namespace farsolve::node
