#include "store/coding/pairs.hpp"

#include <gtest/gtest.h>

#include "store/coding/plan.hpp"

namespace farsolve::store {
namespace {

std::vector<Member> in_sites(const std::vector<Index>& sizes) {
  std::vector<Member> all;
  for (std::size_t site = 0; site < sizes.size(); ++site) {
    for (Index i = 0; i < sizes[site]; ++i)
      all.push_back({.name = fmt::format("w{:04}", all.size()), .site = fmt::format("site{}", site)});
  }
  return all;
}

TEST(Pairs, GiveEveryWorkerATwinAtAnotherSiteAndLoadThemEvenly) {
  for (const auto& [sizes, most] : std::vector<std::pair<std::vector<Index>, Index>>{
           {{1, 1}, 1}, {{1, 1, 1}, 1}, {{5, 5, 5}, 1}, {{64, 64, 64, 63}, 1}, {{2, 1}, 2}, {{10, 2}, 5}}) {
    const std::vector<Member> workers = in_sites(sizes);
    for (Index bucket = 0; bucket < 20; ++bucket) {
      const Pairs pairs(fmt::format("matrix.{}", bucket), workers);
      std::map<Index, Index> backs;
      for (Index worker = 0; worker < std::ssize(workers); ++worker) {
        ASSERT_GE(pairs.twin_of(worker), 0);
        EXPECT_NE(workers[pairs.twin_of(worker)].site, workers[worker].site);
        EXPECT_LE(++backs[pairs.twin_of(worker)], most) << workers.size() << " workers";
      }
    }
  }
  EXPECT_LT(Pairs("matrix.1", in_sites({3})).twin_of(0), 0);
}

TEST(Pairs, OfATeamAreMutualAndJoinAllSitesWithEachOther) {
  const std::vector<Member> workers = in_sites({64, 64, 64, 64});
  const Pairs pairs("matrix.1", workers);
  const std::vector<Index> team = pairs.team(127);
  EXPECT_EQ(team.size(), 128u);
  std::set<std::pair<std::string, std::string>> links;
  for (const Index worker : team) {
    EXPECT_EQ(pairs.twin_of(pairs.twin_of(worker)), worker);
    EXPECT_EQ(std::ranges::count(team, pairs.twin_of(worker)), 1);
    links.emplace(workers[worker].site, workers[pairs.twin_of(worker)].site);
  }
  EXPECT_EQ(links.size(), 12u);
}

TEST(Pairs, GetAllSlabsOfAHomeOnOneWorkerEvenIfItsTwinIsDown) {
  std::vector<Member> workers = in_sites({8, 8, 8, 8});
  const auto second_holders = [&] {
    const ClusterMap cluster_map(workers);
    std::set<std::string> holders;
    for (Index index = 0; index < 50; ++index) {
      const PlanRequest request{{"matrix.1", index, Digest(96, 's')}, kMiB,    "site0",
                                [](const Member&) { return true; },   "w0003", Purpose::copies};
      holders.insert(plan(request, {}, cluster_map)->at(1).worker->name);
    }
    return holders;
  };
  Member& twin = workers[Pairs("matrix.1", workers).twin_of(3)];
  EXPECT_EQ(second_holders(), std::set{twin.name});
  twin.live = false;
  EXPECT_EQ(second_holders().size(), 1u);
}

}  // namespace
}  // namespace farsolve::store
