#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

// No other job starts while one is starting.
TEST(AQueuedJobWhoseSharesKeepChanging, StartsAtOnceWhenItsTurnComes) {
  Cluster cluster(1);
  cluster.settings.max_running_jobs = 1;
  const auto job = [&](const std::string& id) {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key(id)));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  };
  System ahead("ahead", 256, 1), busy("busy", 32, 1);
  ahead.submission.options.set_panel_width(1);
  cluster.run([&] {
    for (const System* system : {&ahead, &busy}) {
      cluster.upload("a1", *system).value();
      cluster.commit("a1", *system).value();
    }
    Scope owner;
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      for (int reader = 0; reader < 8; ++reader) {
        owner.spawn([&, name, reader] {
          for (bool shared = true;; shared = !shared, sleep_for(Seconds(0.001))) {
            std::ignore = cluster.once_at(name, [&](Worker& worker) {
              return worker.jobs().share("busy", fmt::format("{}{}", name, reader), shared);
            });
          }
        });
      }
    }
    ASSERT_TRUE(eventually([&] { return !job("busy").shared_with().empty(); }));
    ASSERT_EQ(job("busy").state(), pb::QUEUED);
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("ahead"); }).value();
    EXPECT_TRUE(eventually([&] { return job("busy").state() != pb::QUEUED; }, Seconds(1.5)));
  });
}

}  // namespace
}  // namespace farsolve::node
