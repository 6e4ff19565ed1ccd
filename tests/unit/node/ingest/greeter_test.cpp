#include "node/ingest/greeter.hpp"

#include <gtest/gtest.h>

#include "farsolve/assembly.pb.h"
#include "tests/world/world.hpp"

namespace farsolve::node {
namespace {

TEST(Greeter, GreetsEveryOtherWorkerOnceForEachLargeUpload) {
  constexpr Index kWorkers = 40;
  world::World world;
  world::Node& own = world.add_node("own", "east");
  std::vector<Member> workers{{.name = "own", .address = "own"}};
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
  const auto play = [&] {
    Greeter greeter(own.runtime(), own.rpc());
    const auto upload = [&](Bytes size) {
      for (Index part = 0; part < 20; ++part) greeter.note_part(workers, "own", size), sleep_for(Seconds(20));
      sleep_for(Seconds(200));
      return std::exchange(greetings, 0);
    };
    EXPECT_EQ(upload(kGiB), 0);
    EXPECT_EQ(upload(100 * kGiB), 2 * (kWorkers - 1));
    EXPECT_EQ(upload(100 * kGiB), 2 * (kWorkers - 1));
  };
  world.run([&] { own.run(play); });
}

}  // namespace
}  // namespace farsolve::node
