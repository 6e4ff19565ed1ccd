#include "core/runtime/memory_ledger.hpp"

#include <gtest/gtest.h>

#include <list>

#include "core/runtime/fiber.hpp"
#include "core/runtime/kept_items.hpp"
#include "tests/world/world.hpp"

namespace farsolve {
namespace {

constexpr Bytes kMemory = 4000 * kMiB, kCapacity = 3000 * kMiB;
constexpr Seconds kPatience{10};

struct Cache {
  Cache(MemoryLedger& ledger, Worth worth, Bytes size)
      : account(&ledger, worth, [this] { account.set_held(0); }) {
    EXPECT_TRUE(account.take(size));
  }
  bool is_kept() const { return account.held() > 0; }

  MemoryAccount account;
};

class Ledger : public testing::Test {
 protected:
  MemoryLedger ledger{kMemory};
  world::World world{1};
};

TEST_F(Ledger, ALoneCacheMayHaveAllTheRoomThatNobodyExpects) {
  MemoryAccount cache(&ledger, Worth::handy), job(&ledger, Worth::needed);
  EXPECT_EQ(cache.room(), kCapacity);
  job.expect(kGiB);
  EXPECT_FALSE(cache.take(kCapacity - kGiB + 1));
  EXPECT_TRUE(cache.take(kCapacity - kGiB));
}

TEST_F(Ledger, CachesGiveWayByTheirWorthAndThenByTheirAge) {
  constexpr Bytes kEach = kCapacity / 4;
  Cache dear(ledger, Worth::dear, kEach), handy(ledger, Worth::handy, kEach);
  Cache touched(ledger, Worth::idle, kEach), old(ledger, Worth::idle, kEach);
  touched.account.touch();
  MemoryAccount job(&ledger, Worth::needed);
  for (const Cache* next : {&old, &touched, &handy, &dear}) {
    EXPECT_TRUE(next->is_kept());
    EXPECT_TRUE(job.take(kEach));
    EXPECT_FALSE(next->is_kept());
  }
  EXPECT_FALSE(job.take(1));
}

TEST_F(Ledger, WhatIsIdleLeavesRoomForAllJobsAndWhatIsHandyForOne) {
  const Cache idle(ledger, Worth::idle, kGiB), handy(ledger, Worth::handy, kGiB);
  std::list<MemoryAccount> jobs;
  for (Index i = 0; i < 6; ++i) jobs.emplace_back(&ledger, Worth::needed).expect(350 * kMiB);
  ledger.audit();
  EXPECT_FALSE(idle.is_kept());
  EXPECT_TRUE(handy.is_kept());
}

TEST_F(Ledger, AJobKeepsItsFreedPagesBesideAllTheEndedFactorsThatFit) {
  std::list<Cache> ended;
  for (Index i = 0; i < 30; ++i) ended.emplace_back(ledger, Worth::idle, kCapacity / 30);
  MemoryAccount job(&ledger, Worth::needed);
  job.expect(350 * kMiB), ledger.audit();
  const Bytes kept = ledger.held(Worth::idle);
  ledger.set_gauge([&](bool thorough) {
    EXPECT_FALSE(thorough);
    return kept + 900 * kMiB;
  });
  ledger.audit();
  EXPECT_EQ(ledger.held(Worth::idle), kept);
}

TEST_F(Ledger, WhatCannotFitCostsNoCache) {
  const Cache cache(ledger, Worth::idle, kGiB);
  EXPECT_FALSE(MemoryAccount(&ledger, Worth::needed).take(kCapacity + 1));
  EXPECT_TRUE(cache.is_kept());
}

TEST_F(Ledger, WhatOnlySavesTimeTakesAtMostAThirdFromEndedJobs) {
  const Cache ended(ledger, Worth::idle, kCapacity);
  EXPECT_EQ(ledger.room(Worth::handy), kMemory / 3);
  EXPECT_EQ(ledger.room(Worth::idle), 0);
}

TEST_F(Ledger, WhatNoAccountExplainsCostsCachesUnlessItCanBeGivenBack) {
  const Cache cache(ledger, Worth::idle, kGiB);
  Bytes idle_pages = kMemory, process = kGiB;
  ledger.set_gauge([&](bool thorough) { return process + (idle_pages = thorough ? 0 : idle_pages); });
  ledger.audit();
  EXPECT_TRUE(cache.is_kept());
  process = kMemory - kMiB;
  ledger.audit();
  EXPECT_FALSE(cache.is_kept());
}

TEST_F(Ledger, RequestsWaitInTheOrderInWhichTheirJobsAreDue) {
  world.run([&] {
    auto first = ledger.acquire(kCapacity, 0, kPatience);
    std::vector<Index> order;
    for_each_index(4, 4, [&](Index i) {
      sleep_for(Seconds(double(i)));
      if (i == 3) return first.reset();
      const Index due = std::array{3, 1, 2}[i];
      const auto permit = ledger.acquire(kCapacity, double(due), kPatience);
      order.push_back(due), sleep_for(Seconds(1));
    }).value();
    EXPECT_EQ(order, (std::vector<Index>{1, 2, 3}));
    EXPECT_EQ(ledger.planned(), 0);
  });
}

TEST_F(Ledger, AFullWorkerServesOneRequestAtATimeAndRefusesThoseThatWaitTooLong) {
  world.run([&] {
    const auto tiles = ledger.note(kMemory);
    const auto first = ledger.acquire(kMiB, 0, kPatience);
    const Instant began = now();
    EXPECT_EQ(capture([&] { return ledger.acquire(kMiB, 0, kPatience); }).error().code, Code::unavailable);
    EXPECT_NEAR(Seconds(now() - began).count(), kPatience.count(), 0.2);
  });
}

TEST_F(Ledger, KeptItemsGiveWayOnlyOnceNobodyHoldsOrFindsThem) {
  world.run([&] {
    KeptItems items;
    const auto held = items.add(&ledger, "held", std::make_shared<int>(), kMiB);
    for (const char* key : {"found", "left"}) items.add(&ledger, key, std::make_shared<int>(), kMiB);
    sleep_for(Seconds(600));
    EXPECT_TRUE(items.find<int>("found"));
    std::ignore = ledger.note(kMemory);
    EXPECT_TRUE(items.find<int>("held") && items.find<int>("found"));
    EXPECT_FALSE(items.find<int>("left"));
  });
}

TEST_F(Ledger, KeptItemsOfManyUploadsStayButNoneGrowsWithoutBound) {
  world.run([&] {
    KeptItems items;
    for (Index i = 0; i < 100; ++i) items.add(&ledger, std::to_string(i), std::make_shared<int>(), kMiB);
    const auto greedy = items.add(&ledger, "greedy", std::make_shared<int>(), kMiB);
    while (items.grow("greedy", greedy.get(), kMiB)) continue;
    EXPECT_EQ(ledger.planned(), kMemory / 16);
    for (Index i = 0; i < 100; ++i) EXPECT_TRUE(items.find<int>(std::to_string(i)));
  });
}

}  // namespace
}  // namespace farsolve
