#include <gmock/gmock.h>

#include <random>
#include <set>

#include "lu/low_rank/routes.hpp"

namespace farsolve::lu::low_rank {
namespace {

using testing::Contains;
using testing::Each;
using testing::Not;

constexpr WorkerId kCoordinator = 0;

std::vector<WorkerSlot> worker_slots_in_turn(Index workers, Index sites = 4) {
  std::vector<WorkerSlot> worker_slots(workers);
  for (WorkerId worker = 0; worker < workers; ++worker) worker_slots[worker].site = worker % sites;
  return worker_slots;
}

Team fresh_team(const std::vector<WorkerSlot>& worker_slots, Index columns, TeamSize size) {
  return form_team(worker_slots, std::vector<Holdings>(worker_slots.size()), columns, 0, size, kCoordinator);
}

// What the workers have once so many steps are done.
std::vector<Holdings> holdings_of(const Team& team, Index workers, Index finished) {
  std::vector<Holdings> holdings(workers);
  for (Index column = 0; column < std::ssize(team.holders); ++column) {
    for (Index replica = 0; replica < std::ssize(team.holders[column]); ++replica) {
      const WorkerId holder = team.holders[column][replica];
      if (holder == kNobody) continue;
      if (column < finished) holdings[holder].panels.push_back(column);
      if (column >= finished) holdings[holder].columns.push_back({column, replica, finished});
    }
  }
  return holdings;
}

std::set<WorkerId> column_holders(const Team& team) {
  std::set<WorkerId> workers;
  for (const auto& twins : std::span(team.holders).subspan(team.finished))
    workers.insert(twins.begin(), twins.end());
  workers.erase(kNobody);
  return workers;
}

// Any cluster, some way into the factorisation, after some workers have lost all and others are draining.
struct Recovered {
  explicit Recovered(unsigned seed) {
    std::mt19937 random(seed);
    const auto from_1_to = [&](Index most) { return 1 + Index(random() % most); };
    worker_slots = worker_slots_in_turn(from_1_to(20), from_1_to(4));
    const Index columns = from_1_to(30), finished = from_1_to(columns + 1) - 1;
    TeamSize size{from_1_to(2), from_1_to(8), from_1_to(5)};
    holdings = holdings_of(fresh_team(worker_slots, columns, size), std::ssize(worker_slots), finished);
    for (Index left = from_1_to(6) - 1; left > 0; --left) holdings[random() % worker_slots.size()] = {};
    for (WorkerId worker = 1; worker < std::ssize(worker_slots); ++worker)
      worker_slots[worker].threads = random() % 6 > 0;
    if (random() % 4 == 0) size.replicas = from_1_to(2);
    team = form_team(worker_slots, holdings, columns, finished, size, kCoordinator);
  }

  std::vector<WorkerSlot> worker_slots;
  std::vector<Holdings> holdings;
  Team team;
};

TEST(Team, PutsTwinsAtDifferentSitesAndSparesTheCoordinator) {
  const auto worker_slots = worker_slots_in_turn(16);
  const Team team = fresh_team(worker_slots, 30, {.ring = 4, .slabs = 3});
  for (const auto& twins : team.holders)
    EXPECT_NE(worker_slots.at(twins.at(0)).site, worker_slots.at(twins.at(1)).site);
  for (const Slab& slab : team.slabs)
    EXPECT_NE(worker_slots.at(slab.holders.at(0)).site, worker_slots.at(slab.holders.at(1)).site);
  EXPECT_EQ(column_holders(team).size(), 8);
  EXPECT_THAT(column_holders(team), Not(Contains(kCoordinator)));
}

TEST(Team, KeepsTwinsAtDifferentSitesWhenEveryWorkerIsNeeded) {
  for (const Index sites : {2, 3, 4, 5}) {
    for (Index workers = sites; workers <= 64; workers += sites) {
      const auto worker_slots = worker_slots_in_turn(workers, sites);
      for (const auto& twins : fresh_team(worker_slots, 40, {.ring = 32}).holders)
        ASSERT_NE(worker_slots.at(twins.at(0)).site, worker_slots.at(twins.at(1)).site)
            << workers << " at " << sites;
    }
  }
}

TEST(Team, LeavesColumnsWhereTheyAreAndReplacesALostTwinByAnIdleWorker) {
  const auto worker_slots = worker_slots_in_turn(12);
  const Team before = fresh_team(worker_slots, 20, {.ring = 4});
  auto holdings = holdings_of(before, 12, 5);
  const WorkerId lost = before.holders[6][0];
  auto survivors = worker_slots;
  holdings[lost] = {}, survivors[lost].threads = 0;

  const Team after = form_team(survivors, holdings, 20, 5, {.ring = 4}, kCoordinator);
  for (Index column = 5; column < 20; ++column) {
    const auto &was = before.holders[column], &is = after.holders[column];
    if (was[0] != lost) {
      EXPECT_EQ(is, was);
      continue;
    }
    EXPECT_EQ(is[1], was[1]);
    EXPECT_THAT(column_holders(before), Not(Contains(is[0])));
    EXPECT_NE(worker_slots.at(is[0]).site, worker_slots.at(is[1]).site);
  }
}

TEST(Team, PrefersOfTwoCopiesOfAColumnTheOneThatIsFurtherOn) {
  std::vector<Holdings> holdings(3);
  holdings[0].columns = {{.number = 3, .step = 1}};
  holdings[1].columns = {{.number = 3, .step = 3}};
  holdings[2].columns = {{.number = 3, .step = 2}};
  EXPECT_EQ(form_team(worker_slots_in_turn(3), holdings, 4, 3, {.replicas = 1}, kCoordinator).holders[3][0],
            1);
}

TEST(Team, HoldsEveryColumnAndSlabAfterAnyLoss) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    const auto [worker_slots, holdings, team] = Recovered(seed);
    for (Index column = team.finished; column < std::ssize(team.holders); ++column) {
      std::vector<WorkerId> twins = team.holders[column];
      std::erase(twins, kNobody);
      ASSERT_TRUE(twins.size() == 1 || (twins.size() == 2 && twins[0] != twins[1]));
      for (const WorkerId holder : twins) {
        const bool had_it = std::ranges::count(holdings[holder].columns, column, &ColumnState::number) > 0;
        ASSERT_TRUE(had_it || worker_slots[holder].threads > 0) << "a draining worker got new work";
      }
    }
    for (Index step = 0; step < std::ssize(team.holders); ++step) {
      const Slab& slab = team.slab_of(step);
      ASSERT_TRUE(slab.contains(step));
      ASSERT_TRUE(slab.holders.size() == 1 || slab.holders.at(0) != slab.holders.at(1));
    }
  }
}

// Spreads one step's multipliers along the routes, and returns the workers that want them and never get them.
std::set<WorkerId> left_without(const Team& team, Index step, const std::set<WorkerId>& silent) {
  std::set<WorkerId> have(team.holders[step].begin(), team.holders[step].end()), want;
  if (step < team.finished) have.insert(team.slab_of(step).holders.begin(), team.slab_of(step).holders.end());
  for (const auto& twins : std::span(team.holders).subspan(std::max(step + 1, team.finished))) {
    for (const WorkerId worker : twins) {
      if (worker == kNobody || have.contains(worker) || silent.contains(worker)) continue;
      const auto serves = [&](const Source& source) {
        return have.contains(source.worker) && !silent.contains(source.worker);
      };
      (std::ranges::any_of(sources_of_multipliers(team, step, worker), serves) ? have : want).insert(worker);
    }
  }
  return want;
}

TEST(Routes, ReachEveryHolderAfterAnyLoss) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    const Team team = Recovered(seed).team;
    for (Index step = 0; step < std::ssize(team.holders); ++step)
      ASSERT_TRUE(left_without(team, step, {}).empty()) << "seed " << seed << ", step " << step;
  }
}

TEST(Routes, PassByAnySilentWorkerAndAnySilentSite) {
  const Team team = fresh_team(worker_slots_in_turn(16), 30, {.ring = 8});
  for (Index step = 0; step < 30; ++step) {
    for (WorkerId worker = 0; worker < 16; ++worker) ASSERT_TRUE(left_without(team, step, {worker}).empty());
    for (SiteId site = 0; site < 4; ++site)
      ASSERT_TRUE(left_without(team, step, {site, site + 4, site + 8, site + 12}).empty());
  }
}

TEST(Routes, HaveEachHolderSendAStepOnceWhileNobodyIsLate) {
  const Team team = fresh_team(worker_slots_in_turn(16), 30, {.ring = 8});
  std::map<WorkerId, Index> sends;
  for (Index column = 6; column < 13; ++column) {
    for (const WorkerId worker : team.holders[column]) {
      for (const Source& source : sources_of_multipliers(team, 5, worker))
        sends[source.worker] += source.hedge_delay == 0;
    }
  }
  EXPECT_THAT(sends, Each(testing::Pair(testing::_, testing::Le(1))));
}

TEST(Routes, AskForAWholePanelAtTheOwnSiteFirst) {
  const auto worker_slots = worker_slots_in_turn(8);
  const Team team{.holders = {{1, 2}}};
  for (const auto& [self, nearest] : {std::pair(5, 1), {6, 2}}) {
    const auto sources = sources_of_panel(team, worker_slots, 0, self);
    ASSERT_EQ(sources.size(), 2);
    EXPECT_EQ(sources[0].worker, nearest);
    EXPECT_GT(sources[1].hedge_delay, sources[0].hedge_delay);
  }
}

}  // namespace
}  // namespace farsolve::lu::low_rank
