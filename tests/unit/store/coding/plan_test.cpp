#include "store/coding/plan.hpp"

#include <gtest/gtest.h>

#include <random>

namespace farsolve::store {
namespace {

std::vector<Member> workers(Index count, Index sites) {
  std::vector<Member> all;
  for (Index i = 0; i < count; ++i) {
    all.push_back({.name = fmt::format("w{:04}", i), .site = fmt::format("site{}", i % sites)});
  }
  return all;
}

PlanRequest request(Index index, Index sites) {
  return {{"matrix", index, "digest"}, 16 * kMiB, fmt::format("site{}", index % sites), [](const Member&) {
            return true;
          }};
}

TEST(Plan, SpreadsCopiesEvenlyThoughASiteSeesOnlyEveryFewIndices) {
  for (const auto& [count, sites, blocks] : {std::tuple(16, 4, 500), {12, 3, 500}, {64, 4, 4000}}) {
    const ClusterMap cluster_map(workers(count, sites));
    std::map<std::string, Index> homes, seconds;
    for (Index index = 0; index < blocks; ++index) {
      const auto assignments = plan(request(index, sites), {}, cluster_map).value();
      for (const Assignment& assignment : assignments) {
        if (assignment.shape.whole()) ++(assignment.home ? homes : seconds)[assignment.worker->name];
      }
    }
    const double share = double(blocks) / count;
    for (const Member& worker : cluster_map.workers()) {
      EXPECT_NEAR(double(homes[worker.name]), share, 0.08 * share) << count << " workers";
      EXPECT_NEAR(double(seconds[worker.name]), share, 0.15 * share) << count << " workers";
    }
  }
}

TEST(Plan, GivesNoSecondCopyToAWorkerThatIsSparedUnlessNoOtherTakesIt) {
  std::vector<Member> all = workers(128, 4);
  for (Index i = 0; i < 8; ++i) all[i].shares_core_with_voter = true;
  const ClusterMap cluster_map(all);
  for (Index index = 0; index < 300; ++index) {
    PlanRequest copies = request(index, 4);
    copies.purpose = Purpose::copies;
    EXPECT_FALSE(plan(copies, {}, cluster_map).value().at(1).worker->shares_core_with_voter);
    copies.usable = [](const Member& worker) { return worker.shares_core_with_voter; };
    EXPECT_EQ(plan(copies, {}, cluster_map).value().size(), 2u);
  }
}

Placement planned(const PlanRequest& request, Placement held, const ClusterMap& cluster_map) {
  const auto assignments = plan(request, held, cluster_map).value();
  for (const Assignment& a : assignments) held.add(a.worker->name, a.shape, {.home = a.home});
  return held;
}

TEST(Plan, OutlivesAnyMinorityOfOver256Workers) {
  for (const Index count : {256, 257, 300, 513, 1000}) {
    const ClusterMap cluster_map(workers(count, 4));
    const Placement held = planned(request(0, 4), {}, cluster_map);
    EXPECT_GE(BlockHealth(held, cluster_map).tolerance(), (count - 1) / 2);
    const int needed = held.fragments.begin()->second.begin()->needed;
    EXPECT_LT(double(held.fragments.size()) / needed, 2.2) << count << " workers";
  }
}

TEST(Plan, FindsRoomForABlockOfAnySizeInAClusterOfAnySize) {
  for (const Index count : {300, 1000, 1100, 4000}) {
    std::vector<Member> members = workers(count, 4);
    for (const bool site_is_down : {false, true}) {
      for (Member& member : members) member.live = !site_is_down || member.site != "site3";
      const ClusterMap cluster_map(members);
      PlanRequest sized = request(0, 4);
      for (sized.size = 1; sized.size <= 16 * kMiB; sized.size *= 8)
        EXPECT_GE(BlockHealth(planned(sized, {}, cluster_map), cluster_map).tolerance(), (count - 1) / 2);
    }
  }
}

TEST(Plan, WidensWhatANarrowCodeLeftOnAThousandWorkers) {
  const Placement narrow = planned(request(0, 4), {}, ClusterMap(workers(256, 4)));
  for (const auto& [name, shapes] : narrow.fragments) EXPECT_LT(shapes.begin()->number, kNarrowWidth);
  const ClusterMap cluster_map(workers(1000, 4));
  PlanRequest repair = request(0, 4);
  repair.purpose = Purpose::repair;
  EXPECT_TRUE(BlockHealth(narrow, cluster_map).needs_repair(cluster_map, Purpose::repair));
  EXPECT_GE(BlockHealth(planned(repair, narrow, cluster_map), cluster_map).tolerance(), 499);
}

TEST(Plan, KeepsThePromiseWhoeverDrainsWhileAMinorityIsDown) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const Index count = 4 + Index(random() % 30), minority = (count - 1) / 2;
    std::vector<Member> members = workers(count, 4);
    const std::uint64_t tenths = random() % 11;
    for (Member& member : members) member.draining = random() % 10 < tenths;
    for (Index down = trial % 2 * minority; down > 0; --down) members[random() % count].live = false;
    const ClusterMap cluster_map(members);
    ASSERT_TRUE(check_enough_live(cluster_map)) << "trial " << trial;
    const Placement held = planned(request(trial, 4), {}, cluster_map);
    for (Member& member : members) member.draining = false;
    const ClusterMap as_it_is(members);
    EXPECT_GE(BlockHealth(held, as_it_is).tolerance(), minority) << "trial " << trial;
    EXPECT_EQ(BlockHealth(held, as_it_is).sites().size(), 2) << "trial " << trial;
  }
}

TEST(Drain, IsRefusedJustWhenTheWorkerOrAnotherWouldHaveToBeKeptOn) {
  std::mt19937_64 random(1);
  Index refusals = 0;
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Member> members = workers(2 + Index(random() % 20), 2 + trial % 3);
    for (int tries = 0; tries < 20; ++tries) {
      Member& leaver = members[random() % members.size()];
      const bool allowed = check_may_drain(leaver.name, members).ok();
      leaver.draining = true;
      EXPECT_EQ(allowed, std::ssize(ClusterMap(members).ring()) ==
                             std::ranges::count(members, false, &Member::draining));
      leaver.draining = allowed;
      refusals += !allowed;
    }
  }
  EXPECT_GT(refusals, 200);
}

TEST(Plan, RepairsWhatIsInAClusterOfOneSiteButNeverCallsItSaved) {
  for (const Index count : {2, 6, 30}) {
    const ClusterMap cluster_map(workers(count, 1));
    Placement left;
    left.add("w0000", Shape{}, {});
    PlanRequest repair = request(0, 1);
    repair.purpose = Purpose::repair;
    const BlockHealth health(planned(repair, left, cluster_map), cluster_map);
    EXPECT_EQ(health.holders().size(), 2);
    EXPECT_GE(health.tolerance(), (count - 1) / 2);
    EXPECT_FALSE(health.needs_repair(cluster_map, Purpose::repair));
    EXPECT_FALSE(health.is_protected(cluster_map));
  }
}

TEST(Plan, ReachesFullProtectionFromWhateverEarlierClustersLeft) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Member> members = workers(2 + Index(random() % (trial % 10 == 0 ? 400 : 30)), 1 + trial % 4);
    PlanRequest wanted = request(trial, 4);
    if (trial % 4 == 0) wanted.purpose = Purpose::repair;  // one site takes no put
    Placement held;
    for (int change = 0; change < 6; ++change) {
      for (Member& member : members) member.live = random() % 4 != 0;
      const ClusterMap cluster_map(members);
      for (const Member& member : members) {
        if (member.live) continue;
        held.copies.erase(member.name);
        held.fragments.erase(member.name);
      }
      const auto assignments = plan(wanted, held, cluster_map);
      if (!assignments) continue;
      for (const Assignment& a : *assignments) held.add(a.worker->name, a.shape, {.home = a.home});
      EXPECT_FALSE(BlockHealth(held, cluster_map).needs_repair(cluster_map, wanted.purpose))
          << "trial " << trial;
      EXPECT_TRUE(plan(wanted, held, cluster_map).value().empty()) << "trial " << trial;
    }
  }
}

// The reference: tries every set of workers.
Index true_tolerance(const Placement& held, const std::vector<Member>& members) {
  Index fewest_fatal = std::ssize(members);
  for (unsigned lost = 0; lost < 1u << members.size(); ++lost) {
    bool readable = false;
    std::map<int, std::set<int>> numbers;
    for (std::size_t i = 0; i < members.size(); ++i) {
      if (lost >> i & 1) continue;
      readable |= held.copies.contains(members[i].name);
      if (!held.fragments.contains(members[i].name)) continue;
      for (const Shape shape : held.fragments.at(members[i].name)) numbers[shape.needed].insert(shape.number);
    }
    for (const auto& [needed, present] : numbers) readable |= std::ssize(present) >= needed;
    if (!readable) fewest_fatal = std::min<Index>(fewest_fatal, std::popcount(lost));
  }
  return fewest_fatal - 1;
}

TEST(BlockHealth, NeverClaimsMoreToleranceThanThereIs) {
  std::mt19937_64 random(1);
  const ClusterMap cluster_map(workers(8, 4));
  for (int trial = 0; trial < 500; ++trial) {
    Placement held;
    for (Index pieces = Index(random() % 24); pieces > 0; --pieces) {
      const Shape shape = random() % 10 == 0 ? Shape{} : Shape{int(2 + random() % 2), int(random() % 8)};
      held.add(cluster_map.workers()[random() % 8].name, shape, {});
    }
    EXPECT_LE(BlockHealth(held, cluster_map).tolerance(), true_tolerance(held, cluster_map.workers()))
        << "trial " << trial;
  }
}

}  // namespace
}  // namespace farsolve::store
