#include "job/passes/hedged_pass.hpp"

#include <gtest/gtest.h>

#include <numeric>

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
  std::vector<WorkerId> all(kWorkers);
  std::iota(all.begin(), all.end(), 0);
  Seconds took{};
  std::set<Index> seen;
  const auto pass = [&] {
    Peers peers(world.nodes()[0].rpc(), members, 0);
    const BroadcastTree tree(peers, {1, 0, kMiB}, 1, Buffer::copy_of("x"), all);
    const Instant began = now();
    run_hedged_pass(peers, parts, {}, tree, [&](WorkerId, std::span<const Index> given, const Buffer&) {
      seen.insert(given.begin(), given.end());
    });
    took = now() - began;
  };
  world.run([&] { sleep_for(Seconds(0.001)), world.nodes()[0].try_run(pass).value(); });
  EXPECT_EQ(seen.size(), parts.size());
  return took;
}

TEST(HedgedPass, TakesASlowReadersPartsFromTheirOtherCopies) { EXPECT_LT(time_of_pass(0), 2 * kUsualPass); }

TEST(HedgedPass, WaitsForASlowReaderOnlyAsLongAsThePartsTakeThatNobodyElseHas) {
  EXPECT_LT(time_of_pass(2), 2 * kUsualPass + 2 * kSlowPass / kPartsOfEach);
}

}  // namespace
}  // namespace farsolve::job
