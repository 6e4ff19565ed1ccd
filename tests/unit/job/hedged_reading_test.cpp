#include "job/passes/hedged_reading.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

constexpr Index kWorkers = 16, kPartsOfEach = 30;
constexpr WorkerId kSlow = 5;
constexpr Seconds kUsualPass{1}, kSlowPass{20};

// Every part has a second copy, but for so many of the slow worker's.
Seconds time_of_pass(Index parts_with_one_copy) {
  world::World world(1);
  std::vector<wire::GroupMember> members(kWorkers);
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    members[worker].set_address(std::to_string(worker));
    world.add_node(members[worker].address(), "a");
  }
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    world.nodes()[worker].boot([&world, worker] {
      Rpc& rpc = world.nodes()[worker].rpc();
      const auto pings =
          rpc.serve<wire::Ping, wire::Done>([](const wire::Ping&, Buffer) { return With<wire::Done>(); });
      const auto reads = rpc.serve<wire::ReadParts, wire::Done>([=](const wire::ReadParts& request, Buffer) {
        sleep_for((worker == kSlow ? kSlowPass : kUsualPass) * request.parts_size() / kPartsOfEach);
        return With<wire::Done>();
      });
      world::sleep_forever();
    });
  }
  std::vector<PlacedPart> parts(kWorkers * kPartsOfEach);
  for (Index part = 0; part < std::ssize(parts); ++part) {
    const Index home = part % kWorkers, round = part / kWorkers;
    parts[part].readers = {home, (home + 1 + round % (kWorkers - 1)) % kWorkers};
    if (home == kSlow && round < parts_with_one_copy) parts[part].readers.pop_back();
  }
  Seconds took{};
  std::multiset<Index> seen;
  const auto pass = [&] {
    Peers peers(world.nodes()[0].rpc(), members, 0);
    const Instant began = now();
    const auto read = [&](const Reading& reading) {
      wire::ReadParts request;
      for (const Index part : reading.parts) request.add_parts()->set_index(part);
      peers.call_revocably<wire::Done>(reading.reader, request).value();
    };
    for (const Reading& reading : read_hedged(peers, parts, {}, read))
      seen.insert(reading.parts.begin(), reading.parts.end());
    took = now() - began;
  };
  world.run([&] { sleep_for(Seconds(0.001)), world.nodes()[0].try_run(pass).value(); });
  for (Index part = 0; part < std::ssize(parts); ++part) EXPECT_EQ(seen.count(part), 1u);
  return took;
}

TEST(HedgedReading, TakesASlowReadersPartsFromTheirOtherCopies) {
  EXPECT_LT(time_of_pass(0), 2 * kUsualPass);
}

TEST(HedgedReading, WaitsForASlowReaderOnlyAsLongAsThePartsTakeThatNobodyElseHas) {
  EXPECT_LT(time_of_pass(2), 2 * kUsualPass + 2 * kSlowPass / kPartsOfEach);
}

}  // namespace
}  // namespace farsolve::job
