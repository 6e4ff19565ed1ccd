#include "job/passes/broadcast.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// A worker in the middle of the tree. Its child waits for as long as it does not answer.
class Relay : public testing::Test {
 protected:
  // The root answers after `delay`, or else refuses, as when its connection is reset.
  Result<Buffer> childs_chunk(bool relay_is_told, bool root_answers, Seconds delay = Seconds(1)) {
    world::World world(1);
    std::vector<wire::GroupMember> members(2);
    members[0].set_address("root"), members[1].set_address("relay");
    world::Node &root = world.add_node("root", "a"), &relay = world.add_node("relay", "a");
    Result<Buffer> chunk = error(Code::failed, "the child is still waiting");
    world.run([&] {
      const auto serving = root.rpc().serve<wire::GetChunk, wire::Done>([&](const wire::GetChunk&, Buffer) {
        sleep_for(delay);
        if (!root_answers) throw Failure(error(Code::unavailable, "reset"));
        return With<wire::Done>{{}, Buffer::copy_of("x")};
      });
      relay.run([&] {
        Peers peers(relay.rpc(), members, 1);
        Broadcast broadcast(peers);
        wire::Shared shared;
        shared.set_pass(1), shared.set_size(1), shared.set_chunk_size(64), shared.add_sources(0);
        Scope reading;
        if (relay_is_told)
          reading.spawn([&] { std::ignore = capture([&] { broadcast.receive(shared, {}); }); });
        wire::GetChunk wanted;
        wanted.set_pass(1);
        race({[&] { chunk = capture([&] { return broadcast.chunk(wanted); }); },
              [] { sleep_for(Seconds(60)); }})
            .value();
      });
    });
    return chunk;
  }
};

TEST_F(Relay, PassesOnAChunkHoweverSlowlyItComes) {
  EXPECT_EQ(childs_chunk(true, true, Seconds(40))->view(), "x");
}

TEST_F(Relay, ThatCouldNotGetAChunkTellsItsChild) {
  const Error outcome = childs_chunk(true, false).error();
  EXPECT_EQ(outcome.code, Code::unavailable) << outcome.message;
}

TEST_F(Relay, WhoseRequestWasLostTellsItsChild) {
  const Error outcome = childs_chunk(false, true).error();
  EXPECT_EQ(outcome.code, Code::unavailable) << outcome.message;
}

TEST(BroadcastTree, ReachesEveryWorkerAndHasFewSendMoreThanTheyReceive) {
  world::World world(1);
  for (const Index count : {2, 3, 17, 256}) {
    std::vector<wire::GroupMember> members(count);
    std::vector<WorkerId> workers;
    for (WorkerId worker = 0; worker < count; ++worker)
      members[worker].set_site(worker % 4), workers.push_back(worker);
    const Peers peers(world.add_node(std::to_string(count), "a").rpc(), members, 1);
    const BroadcastTree tree(peers, {1, 5, 64}, 1, Buffer::allocate(kMiB), workers);
    std::vector<Index> halves_sent(count);
    for (const bool odd : {false, true}) {
      const auto parent_of = [&](WorkerId worker) {
        wire::Shared shared;
        tree.address(worker, shared);
        return odd ? shared.odd_sources(0) : shared.sources(0);
      };
      for (const WorkerId worker : workers) {
        if (worker != peers.self()) ++halves_sent[parent_of(worker)];
        Index depth = 0;
        for (WorkerId at = worker; at != peers.self() && depth < count; at = parent_of(at)) ++depth;
        EXPECT_LE(depth, std::bit_width(std::uint64_t(count)));
      }
    }
    EXPECT_EQ(halves_sent[peers.self()], 2);
    // A site may have a few more relays than leaves.
    EXPECT_LE(std::ranges::count_if(halves_sent, [](Index halves) { return halves > 2; }), 8);
  }
}

}  // namespace
}  // namespace farsolve::job
