#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(StrayBlocks, OneWithANegativeIndexIsNotTakenForAPart) {
  Cluster cluster(1);
  System system("job", 100, 1);
  system.submission.matrix_parts.reset();
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const Part& part = system.parts[0];
    for (const Index index : {Index(-1), -(Index(1) << 36)}) {
      const store::BlockId stray{bucket_name("matrix", "job"), index, part.digest};
      cluster.at("a1", [&](Worker& w) { return w.store().put(stray, part.bytes); }).value();
    }
    cluster.commit("a1", system).value();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

}  // namespace
}  // namespace farsolve::node
