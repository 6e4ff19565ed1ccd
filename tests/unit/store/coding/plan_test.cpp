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

TEST(Plan, KeepsAllBlocksOfOneHomeAmongTheSameWorkersInAClusterWiderThanTheCode) {
  const ClusterMap cluster_map(workers(1000, 4));
  std::set<const Member*> holders;
  for (Index index = 0; index < 200; index += 4) {
    PlanRequest homed = request(index, 4);
    homed.home_worker = "w0040";
    const auto assignments = plan(homed, {}, cluster_map).value();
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
      const ClusterMap cluster_map(members);
      for (const Member& member : members) {
        if (member.live) continue;
        held.copies.erase(member.name);
        held.fragments.erase(member.name);
      }
      const auto assignments = plan(request(trial, 4), held, cluster_map);
      if (!assignments) continue;
      for (const Assignment& a : *assignments) held.add(a.worker->name, a.shape, {.home = a.home});
      EXPECT_FALSE(BlockHealth(held, cluster_map).needs_repair(cluster_map, Purpose::put))
          << "trial " << trial;
      EXPECT_TRUE(plan(request(trial, 4), held, cluster_map).value().empty()) << "trial " << trial;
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
