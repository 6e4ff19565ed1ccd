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
    const Roster roster(workers(count, sites));
    std::map<std::string, Index> homes, seconds;
    for (Index index = 0; index < blocks; ++index) {
      const auto assignments = plan(request(index, sites), {}, roster).value();
      for (const Assignment& assignment : assignments) {
        if (assignment.shape.whole()) ++(assignment.home ? homes : seconds)[assignment.worker->name];
      }
    }
    const double share = double(blocks) / count;
    for (const Member& worker : roster.workers()) {
      EXPECT_NEAR(double(homes[worker.name]), share, 0.08 * share) << count << " workers";
      EXPECT_NEAR(double(seconds[worker.name]), share, 0.15 * share) << count << " workers";
    }
  }
}

TEST(Plan, KeepsAllBlocksOfOneHomeAmongTheSameWorkersInAClusterWiderThanTheCode) {
  const Roster roster(workers(1000, 4));
  std::set<const Member*> holders;
  for (Index index = 0; index < 200; index += 4) {
    PlanRequest homed = request(index, 4);
    homed.home_worker = "w0040";
    const auto assignments = plan(homed, {}, roster).value();
    for (const Assignment& assignment : assignments) holders.insert(assignment.worker);
  }
  EXPECT_EQ(holders.size(), 256);
}

TEST(Plan, ReachesFullProtectionFromWhateverEarlierClustersLeft) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Member> members = workers(2 + Index(random() % (trial % 10 == 0 ? 400 : 30)), 1 + trial % 4);
    Placement held;
    for (int change = 0; change < 6; ++change) {
      for (Member& member : members) member.live = random() % 4 != 0;
      const Roster roster(members);
      for (const Member& member : members) {
        if (member.live) continue;
        held.copies.erase(member.name);
        held.fragments.erase(member.name);
      }
      const auto assignments = plan(request(trial, 4), held, roster);
      if (!assignments) continue;
      for (const Assignment& a : *assignments) held.add(a.worker->name, a.shape, {.home = a.home});
      EXPECT_FALSE(Cover(held, roster).needs_repair(roster, Purpose::put)) << "trial " << trial;
      EXPECT_TRUE(plan(request(trial, 4), held, roster).value().empty()) << "trial " << trial;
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

TEST(Cover, NeverClaimsMoreToleranceThanThereIs) {
  std::mt19937_64 random(1);
  const Roster roster(workers(8, 4));
  for (int trial = 0; trial < 500; ++trial) {
    Placement held;
    for (Index pieces = Index(random() % 24); pieces > 0; --pieces) {
      const Shape shape = random() % 10 == 0 ? Shape{} : Shape{int(2 + random() % 2), int(random() % 8)};
      held.add(roster.workers()[random() % 8].name, shape, {});
    }
    EXPECT_LE(Cover(held, roster).tolerance(), true_tolerance(held, roster.workers())) << "trial " << trial;
  }
}

}  // namespace
}  // namespace farsolve::store
