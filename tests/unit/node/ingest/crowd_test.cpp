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

TEST(AHundredSenders, OfARunThatIsOpenDoNotWaitForEachOthersRoundTrips) {
  Cluster cluster{1};
  cluster.run([&] {
    const auto open = [](Worker& worker) {
      return worker.uploads().create("job", {384}, {}, {}, {}, {.run = run_called("run")});
    };
    const auto time_for = [&](Index senders) {
      const Instant began = now();
      for_each_index(senders, senders, [&](Index) { cluster.once_at("a1", open).value(); }).value();
      return (now() - began).count();
    };
    cluster.at("a1", open).value();
    double in_turn = 0;
    for (int sender = 0; sender < 100; ++sender) in_turn += time_for(1);
    EXPECT_LT(time_for(100), in_turn / 2);
  });
}

}  // namespace
}  // namespace farsolve::node
