#include "tests/world/world.hpp"

#include <gmock/gmock.h>

namespace farsolve::world {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct Inbox {
  explicit Inbox(Node& node) {
    node.network().attach({[this](const Address&, Packet packet) { headers.push_back(packet.header); },
                           [this](const Address& peer) { losses.push_back(peer); }});
  }
  std::vector<std::string> headers;
  std::vector<Address> losses;
};

struct WorldTest : testing::Test {
  static void send(Node& from, Node& to, std::string header) {
    from.network().send(to.address(), {std::move(header)}, Priority::urgent);
  }
  void pass(double seconds) {
    world.run([&] { sleep_for(Seconds(seconds)); });
  }
  void write(const std::string& path, Bytes offset, const std::string& text) {
    a.disk().write(path, offset, {Buffer::copy_of(text)}, Reuse::soon).value();
  }

  World world;
  Node& a = world.add_node("a", "east");
  Node& b = world.add_node("b", "west");
  Inbox at_a{a};
  Inbox at_b{b};
};

std::vector<std::string> order_of_arrival(std::uint64_t seed) {
  World world(seed);
  Node& sender = world.add_node("sender", "east");
  Inbox inbox(world.add_node("receiver", "west"));
  for (int i = 0; i < 50; ++i) sender.network().send("receiver", {std::to_string(i)}, Priority::urgent);
  world.run([&] { ASSERT_TRUE(eventually([&] { return inbox.headers.size() == 50; })); });
  return inbox.headers;
}

TEST(Seed, DecidesTheWholeRun) {
  EXPECT_EQ(order_of_arrival(7), order_of_arrival(7));
  EXPECT_NE(order_of_arrival(7), order_of_arrival(8));
}

TEST_F(WorldTest, ADeadlockFailsTheRun) {
  EXPECT_THAT([&] { world.run([&] { a.run(sleep_forever); }); },
              ThrowsMessage<std::runtime_error>(HasSubstr("deadlock")));
}

TEST_F(WorldTest, AnEndlessRunMeetsTheTimeLimit) {
  const auto endless = [] {
    for (;;) sleep_for(Seconds(1));
  };
  EXPECT_THAT([&] { world.run(endless); }, ThrowsMessage<std::runtime_error>(HasSubstr("time limit")));
}

TEST_F(WorldTest, UrgentPacketsOvertakeBulkOnes) {
  a.network().send("b", {"bulk", Buffer::allocate(30 * kMiB)}, Priority::bulk);
  send(a, b, "urgent");
  pass(1);
  EXPECT_THAT(at_b.headers, ElementsAre("urgent", "bulk"));
}

TEST_F(WorldTest, APartitionLosesInSilenceAndIsReportedLater) {
  world.partition_one_way({"east"}, {});
  send(a, b, "lost");
  send(b, a, "heard");
  pass(5);
  EXPECT_THAT(at_a.headers, ElementsAre("heard"));
  EXPECT_THAT(at_a.losses, IsEmpty());
  world.heal();
  send(a, b, "healed");
  pass(5);
  EXPECT_THAT(at_a.losses, ElementsAre("b"));
  EXPECT_THAT(at_b.headers, ElementsAre("healed"));
}

TEST_F(WorldTest, ACrashStopsEffectsThenUnwindsBeforeTheNextBoot) {
  std::vector<std::string> story;
  a.boot([&] {
    story.push_back("boot");
    const std::shared_ptr<void> last_words(nullptr, [&, &network = a.network(), &disk = a.disk()](void*) {
      network.send("b", {"from the grave"}, Priority::urgent);
      EXPECT_FALSE(disk.write("will", 0, {Buffer::copy_of("x")}, Reuse::soon));
      story.push_back("unwound");
    });
    send(a, b, "alive");
    sleep_forever();
  });
  pass(1);
  a.restart();
  pass(1);
  EXPECT_THAT(story, ElementsAre("boot", "unwound", "boot"));
  EXPECT_THAT(at_b.headers, ElementsAre("alive", "alive"));
  EXPECT_THAT(at_b.losses, ElementsAre("a"));
  EXPECT_THAT(a.drive().files(), IsEmpty());
  world.run([&] { world.shut_down(); });
}

TEST_F(WorldTest, WorkOnANodeFailsWhenTheNodeDies) {
  world.runtime().after(Seconds(1), [&] { a.crash(); });
  world.run([&] { EXPECT_EQ(a.try_run(sleep_forever).error().code, Code::unavailable); });
}

TEST_F(WorldTest, APausedNodeGetsItsPacketsAndTimersOnResuming) {
  bool rang = false;
  b.runtime().after(Seconds(1), [&] { rang = true; });
  const Runtime::Timer cancelled = b.runtime().after(Seconds(1), [] { ADD_FAILURE(); });
  b.pause();
  send(a, b, "waiting");
  pass(2);
  EXPECT_FALSE(rang);
  EXPECT_THAT(at_b.headers, IsEmpty());
  b.runtime().cancel(cancelled);
  b.resume();
  pass(0.001);
  EXPECT_TRUE(rang);
  EXPECT_THAT(at_b.headers, ElementsAre("waiting"));
}

TEST_F(WorldTest, AFastClockRingsEarly) {
  a.skew_clock(Seconds(100), 2);
  world.run([&] { a.run([] { sleep_for(Seconds(10)); }); });
  EXPECT_NEAR(world.now().time_since_epoch().count(), 5, 1e-6);
  EXPECT_NEAR(a.runtime().unix_time_s() - b.runtime().unix_time_s(), 105, 1e-3);
}

TEST_F(WorldTest, APowerLossKeepsOnlyWhatWasSynced) {
  world.run([&] {
    write("kept", 0, "old");
    a.disk().sync("kept").value();
    write("kept", 1, "verwritten");
    write("unnamed", 0, "x");
  });
  a.lose_power(false);
  ASSERT_EQ(a.drive().files().size(), 1);
  EXPECT_EQ(a.drive().files().at("kept").bytes, "old");
}

TEST_F(WorldTest, ATornWriteMixesOldAndNewPages) {
  world.run([&] {
    write("file", 0, std::string(64 * kPageSize, 'o'));
    a.disk().sync("file").value();
    write("file", 0, std::string(64 * kPageSize, 'n'));
  });
  a.lose_power(true);
  EXPECT_THAT(a.drive().files().at("file").bytes, testing::AllOf(HasSubstr("on"), HasSubstr("no")));
}

TEST_F(WorldTest, ADriveCanBeDamagedAndRolledBack) {
  world.run([&] { write("folder/file", 0, "a"); });
  const Drive::Snapshot before = a.drive().snapshot();
  EXPECT_EQ(a.drive().flip_random_bit("folder"), "folder/file");
  EXPECT_NE(a.drive().files().at("folder/file").bytes, "a");
  a.wipe();
  EXPECT_THAT(a.drive().files(), IsEmpty());
  a.drive().roll_back(before);
  EXPECT_EQ(a.drive().files().at("folder/file").bytes, "a");
}

}  // namespace
}  // namespace farsolve::world
