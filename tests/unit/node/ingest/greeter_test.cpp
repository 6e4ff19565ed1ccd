#include "node/ingest/greeter.hpp"

#include <gtest/gtest.h>

#include "farsolve/assembly.pb.h"
#include "tests/world/world.hpp"

namespace farsolve::node {
namespace {

struct Roster final : Directory {
  const Member& self() const override { return members[0]; }
  std::vector<Member> workers() const override { return members; }
  const std::vector<std::string>& sites() const override { return names; }

  std::vector<Member> members{{.name = "own", .address = "own"}};
  std::vector<std::string> names{"east", "west"};
};

TEST(Greeter, GreetsEveryOtherWorkerOnceForEachLargeUploadOrModel) {
  constexpr Index kWorkers = 40;
  world::World world;
  world::Node& own = world.add_node("own", "east");
  Roster roster;
  std::vector<Member>& workers = roster.members;
  Index greetings = 0;
  for (Index i = 1; i < kWorkers; ++i) {
    const std::string name = fmt::format("peer{}", i);
    workers.push_back({.name = name, .address = name});
    world::Node& peer = world.add_node(name, "west");
    peer.boot([&] {
      const auto heard =
          peer.rpc().listen<pb::Greeting>([&](const auto&, const auto&, auto) { ++greetings; });
      world::sleep_forever();
    });
  }
  for (Member& worker : workers) worker.live = true;
  const auto play = [&] {
    Greeter greeter(own.runtime(), own.rpc(), roster);
    const auto upload = [&](Bytes size) {
      for (Index part = 0; part < 20; ++part) greeter.note_part(workers, "own", size), sleep_for(Seconds(20));
      sleep_for(Seconds(200));
      return std::exchange(greetings, 0);
    };
    EXPECT_EQ(upload(kGiB), 0);
    EXPECT_EQ(upload(100 * kGiB), 2 * (kWorkers - 1));
    EXPECT_EQ(upload(100 * kGiB), 2 * (kWorkers - 1));
    greeter.announce(kGiB), greeter.announce(100 * kGiB), sleep_for(Seconds(200));
    EXPECT_EQ(greetings, (1 + 2) * (kWorkers - 1));
  };
  world.run([&] { own.run(play); });
}

}  // namespace
}  // namespace farsolve::node
