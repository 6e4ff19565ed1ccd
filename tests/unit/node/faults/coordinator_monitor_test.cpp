#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

struct Takeovers : testing::TestWithParam<int> {
  std::string coordinator_seen_by(const std::string& name) {
    const auto look = [](Worker& w) -> Result<std::string> { return w.members().quorum().coordinator; };
    return cluster.once_at(name, look).value();
  }

  std::string settled_coordinator() {
    sleep_for(Seconds(5));
    return coordinator_seen_by("a1");
  }

  Cluster cluster{std::uint64_t(GetParam())};
};

// As when a router answers "no route to host", or a firewall rejects: each side looks crashed to the other.
TEST_P(Takeovers, StopWhenItIsALinkThatRefusesConnections) {
  System system("job", 200, 1);
  system.submission.options.set_panel_width(2);
  cluster.run([&] {
    const std::string near = settled_coordinator().substr(0, 1), far = near == "a" ? "b" : "a";
    const std::string witness = near == "d" ? "c1" : "d1";
    cluster.upload(witness, system).value();
    cluster.commit(witness, system).value();
    sleep_for(Seconds(2));

    const Index before = probe_counts()["control.coordinator_deposed"];
    cluster.world.conditions().silence_noticed_after = Seconds(0.02);
    const world::Links::Names one{near + "1", near + "2"}, other{far + "1", far + "2"};
    cluster.world.links().block(one, other);
    cluster.world.links().block(other, one);
    EXPECT_TRUE(cluster.result(witness, "job"));
    sleep_for(Seconds(60));
    // One mistake for each worker beside the link.
    EXPECT_LE(probe_counts()["control.coordinator_deposed"] - before, 4);
  });
}

TEST_P(Takeovers, ComeBeforeHeartbeatsAreMissedAfterEveryCrash) {
  System system("job", 200, 1);
  system.submission.options.set_panel_width(1);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    for (int crashes = 0; crashes < 2; ++crashes) {
      const std::string victim = settled_coordinator(), witness = victim == "a1" ? "b1" : "a1";
      cluster.world.node(victim).crash();
      EXPECT_TRUE(world::eventually([&] { return coordinator_seen_by(witness) != victim; }, Seconds(2)));
      cluster.world.node(victim).restart();
      EXPECT_TRUE(world::eventually([&] { return cluster.formed(); }));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Takeovers, testing::Range(1, 7));

}  // namespace
}  // namespace farsolve::node
