#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(AThousandSenders, OpenOneUploadThroughFewWorkersThoughTheVotersAreSlow) {
  Cluster cluster{1};
  cluster.run([&] {
    cluster.etcd.set_time_per_call(Seconds(0.02));
    const std::array workers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
    const auto open = [](Worker& worker) {
      return worker.uploads().create("job", {384}, {}, {}, {}, {.run = run_called("run")});
    };
    Index refused = 0;
    for_each_index(1000, 1000, [&](Index i) {
      if (!cluster.once_at(workers[i % workers.size()], open)) ++refused;
    }).value();
    EXPECT_EQ(refused, 0);
  });
}

}  // namespace
}  // namespace farsolve::node
