#include "core/runtime/due.hpp"

#include <gtest/gtest.h>

#include <map>

namespace farsolve {
namespace {

// The turns that each gets, if all of them always wait.
std::map<Due, Index> turns_of(const std::vector<Due>& dues, Index turns) {
  DueShares shares(100);
  for (const Due due : dues) shares.add(due);
  std::map<Due, Index> taken;
  for (; turns > 0; --turns) {
    const Due due = shares.next();
    ++taken[due], shares.charge(due, 1);
  }
  return taken;
}

TEST(DueShares, TheJobThatIsDueFirstGetsMostAndEachOtherSome) {
  EXPECT_EQ(turns_of({40, 10, 30, 20}, 220), (std::map<Due, Index>{{10, 160}, {20, 40}, {30, 10}, {40, 10}}));
}

TEST(DueShares, WhatIsNotDueSharesEquallyWithTheFirstJob) {
  EXPECT_EQ(turns_of({kNotDue, 10, 20}, 90), (std::map<Due, Index>{{kNotDue, 40}, {10, 40}, {20, 10}}));
}

TEST(DueShares, ANewcomerGoesNextHoweverManyTasksWait) {
  for (const Due newcomer : {kNotDue, 5.0, 50.0}) {
    DueShares shares(100);
    for (Index task = 0; task < 1000; ++task) shares.add(10);
    for (Index task = 0; task < 500; ++task) shares.remove(10), shares.charge(10, 1);
    shares.add(newcomer);
    EXPECT_EQ(shares.next(), newcomer);
  }
}

TEST(DueShares, ALongTaskIsNotHeldAgainstItsJobForLong) {
  DueShares shares(4);
  shares.add(10), shares.add(20);
  shares.charge(20, 1000);
  Index passed = 0;
  for (; shares.next() == 10; ++passed) shares.charge(10, 1);
  EXPECT_LE(passed, 5);
}

}  // namespace
}  // namespace farsolve
