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
