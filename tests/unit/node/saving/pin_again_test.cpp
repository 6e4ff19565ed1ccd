// A pin whose client has the matrix at hand asks for the parts that are out of reach.

#include "node/saving/pinning.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(PinAgain, TakesThePartsThatMayBeOnAWorkerThatIsDown) {
  Cluster cluster(1);
  const System system("job", 160, 1);
  const auto pin = [&](bool can_send) {
    return cluster.once_at("a1", [&](Worker& w) {
      const PinServices services{w.table(), w.store(), w.members(), w.records(), w.jobs(), cluster.settings};
      return capture([&] { return pin_matrix(services, "job", {.keep_s = 3600, .can_send = can_send}); });
    });
  };
  cluster.run([&] {
    cluster.upload("a1", system).value(), cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    cluster.world.node("d1").crash(), sleep_for(Seconds(20));
    const auto lose_one = [&](Worker& w) {
      return w.store().erase({bucket_of(w, "matrix", "job"), 3, system.parts[3].digest}), Status();
    };
    cluster.at("a1", lose_one).value(), sleep_for(Seconds(2));

    EXPECT_EQ(pin(false).error().code, Code::unavailable);
    const Result<pb::Job> asking = pin(true);
    ASSERT_TRUE(asking && takes_parts(asking.value()));
    cluster.upload("a1", system).value(), cluster.commit("a1", system).value();
    EXPECT_FALSE(pin(true)->pin().unchecked());
  });
}

}  // namespace
}  // namespace farsolve::node
