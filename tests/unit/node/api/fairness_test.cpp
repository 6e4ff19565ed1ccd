#include <gtest/gtest.h>

#include "core/memory_shortage.hpp"
#include "node/api/fair_pool.hpp"
#include "node/http/connection_table.hpp"
#include "tests/world/world.hpp"

namespace farsolve::node {
namespace {

// Null if it would have to wait.
Semaphore::Permit at_once(FairPool& pool, const std::string& user, Index amount) {
  Semaphore::Permit permit;
  race({[&] { permit = pool.acquire(user, amount); }, [] { sleep_for(Seconds(1)); }}).value();
  return permit;
}

TEST(FairPool, ServesOneRequestOfEveryUserWhileAnotherHoldsEverything) {
  world::World().run([] {
    FairPool pool(10, 8);
    const auto all = pool.acquire("ann", 50);
    EXPECT_FALSE(at_once(pool, "ann", 1));
    const auto bobs = at_once(pool, "bob", 4), cats = at_once(pool, "cat", 4);
    EXPECT_TRUE(bobs && cats);
    EXPECT_FALSE(at_once(pool, "bob", 1));
    EXPECT_FALSE(at_once(pool, "dan", 1));
  });
}

TEST(FairPool, ShrinksWhileMemoryIsShortAndStillServesEveryUser) {
  world::World().run([] {
    FairPool pool(4, 4, 1);
    const auto usual = std::exchange(memory_is_short, [] { return true; });
    const auto anns = at_once(pool, "ann", 1);
    EXPECT_TRUE(anns);
    EXPECT_FALSE(at_once(pool, "ann", 1));
    EXPECT_TRUE(at_once(pool, "bob", 1));
    memory_is_short = usual;
    EXPECT_TRUE(at_once(pool, "ann", 3));
  });
}

class NarrowedPool : public testing::Test {
 protected:
  NarrowedPool() {
    memory_is_short = [] { return true; };
  }
  ~NarrowedPool() override {
    memory_is_short = [] { return false; };
  }

  struct Requests {
    void add(const std::string& user, Seconds sending, Seconds storing) {
      scope.spawn([=, this] {
        const auto permit = pool.acquire(user);
        most_in_memory = std::max(most_in_memory, ++in_memory);
        pool.receive(permit, [&] { return sleep_for(sending), Buffer(); });
        most_being_stored = std::max(most_being_stored, ++being_stored);
        sleep_for(storing);
        --in_memory, --being_stored, ++done[user];
      });
    }

    FairPool pool{4, 4, 1};
    Index in_memory = 0, most_in_memory = 0, being_stored = 0, most_being_stored = 0;
    std::map<std::string, Index> done;
    Scope scope;
  };

  static constexpr Seconds kQuick{0.1}, kSlow{1000};
};

TEST_F(NarrowedPool, ThreeSlowClientsBlockNoFourthOfTheirUserAndFourNoOtherUser) {
  world::World().run([] {
    Requests requests;
    for (const Seconds sending : {kSlow, kSlow, kSlow, kQuick, kSlow}) requests.add("ann", sending, kQuick);
    sleep_for(Seconds(5));
    EXPECT_EQ(requests.done["ann"], 1);
    for (const char* user : {"bob", "cat", "dan"}) requests.add(user, kSlow, kQuick);
    requests.add("eve", kQuick, kQuick);
    sleep_for(Seconds(2));
    EXPECT_EQ(requests.done["eve"], 1);
  });
}

TEST_F(NarrowedPool, AUserWithASlowClientStillTakesTurnsWithABusyUser) {
  world::World().run([] {
    Requests requests;
    requests.add("ann", kSlow, kQuick);
    for (const char* user : {"bob", "ann"})
      for (int i = 0; i < 100; ++i) requests.add(user, kQuick, Seconds(1));
    sleep_for(Seconds(30));
    EXPECT_GE(requests.done["ann"], 10);
    EXPECT_GE(requests.done["bob"], 10);
  });
}

TEST_F(NarrowedPool, StoresOnePartAtATimeAndReadsMoreOnlyFromSlowClients) {
  world::World().run([] {
    for (const Seconds sending : {kQuick, kSlow}) {
      Requests requests;
      for (int i = 0; i < 10; ++i) requests.add("ann", sending, Seconds(20));
      requests.scope.join();
      EXPECT_EQ(requests.most_in_memory, sending == kQuick ? 1 : 4);
      EXPECT_EQ(requests.most_being_stored, 1);
    }
  });
}

TEST(FairPool, ALargeRequestPassesTheLongLineOfAnotherUser) {
  world::World().run([] {
    FairPool pool(10, 0);
    Scope greedy;
    for (int i = 0; i < 1000; ++i) {
      greedy.spawn([&] {
        const auto permit = pool.acquire("ann", 3);
        sleep_for(Seconds(0.5));
      });
    }
    sleep_for(Seconds(5));
    EXPECT_TRUE(at_once(pool, "bob", 50));
  });
}

TEST(ConnectionTable, AFloodFromManyAddressesDisplacesNoUser) {
  ConnectionTable table;
  for (int i = 0; i < 5; ++i) table.identify(table.take("office"), "ann");
  const ConnectionTable::ConnectionId oldest = table.take("first");
  for (int i = 0; i < 10; ++i) table.take(std::to_string(i));
  EXPECT_EQ(table.most_dispensable(), oldest);
}

TEST(ConnectionTable, AFloodFromOneAddressDisplacesNobodyWhoIsStillConnectingFromAnother) {
  ConnectionTable table;
  table.take("office");
  const ConnectionTable::ConnectionId oldest = table.take("flood");
  table.take("flood");
  EXPECT_EQ(table.most_dispensable(), oldest);
}

TEST(ConnectionTable, AGreedyUserLosesTheirOwnStalestConnection) {
  ConnectionTable table;
  table.take("office");
  table.identify(table.take("office"), "bob");
  const ConnectionTable::ConnectionId busy = table.take("office"), stale = table.take("office");
  for (const ConnectionTable::ConnectionId connection_id : {busy, stale, busy})
    table.identify(connection_id, "ann");
  EXPECT_EQ(table.most_dispensable(), stale);
}

}  // namespace
}  // namespace farsolve::node
