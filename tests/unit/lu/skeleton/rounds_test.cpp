#include <gtest/gtest.h>

#include "lu/skeleton/placement.hpp"
#include "lu/skeleton/sweeps.hpp"
#include "tests/unit/lu/skeleton/local_rounds.hpp"

namespace farsolve::lu::skeleton {
namespace {

using numeric::Matrix;
using numeric::Op;

const Rounds& finished() {
  static const Rounds rounds;
  return rounds;
}

TEST(SkeletonTasks, GiveTheReferencesFactorsAndRootToTheBit) {
  Rounds rounds = finished();
  ASSERT_EQ(rounds.plan.levels(), 2);
  for (Index number = 0; number < rounds.plan.groups(); ++number) {
    const auto [level, group] = rounds.plan.group_at(number);
    EXPECT_TRUE(rounds.of({Kind::elimination, level, group})[kFactors].view() ==
                rounds.reference[level].factors[group].bytes().view());
  }
  for (Index i = 0; i < rounds.plan.root()->blocks(); ++i) {
    for (Index j = 0; const Buffer& tile : rounds.of({Kind::strip, 2, i}))
      EXPECT_TRUE(tile.view() == rounds.root[j++][i].bytes().view());
  }
}

TEST(SkeletonTasks, OfAnotherHistoryAreToldByTheirDigests) {
  Rounds rounds = finished();
  const Level& level = rounds.plan.level(0);
  const Index first = rounds.plan.rounds_of(0)[0][0], later = level.later_neighbours(first).at(0);
  const TaskId sender{Kind::elimination, 0, first}, gathering{Kind::earlier_pieces, 0, later};
  EXPECT_TRUE(are_of_one_history(level, rounds.reports_of(0)));
  EXPECT_TRUE(are_sealed(rounds.plan, gathering, rounds.of(gathering)));

  // A twin of the sender that has computed something else, and a receiver that has built on it.
  const Results original = rounds.of(sender);
  const Results& other = rounds.results[sender] = original;
  rounds.results[sender][kDigest] = bytes_of<PanelDigest>(std::array{digest_in(original[kDigest]) + 1});
  EXPECT_FALSE((HeldRounds{rounds.plan}.fits(sender, other)));
  rounds.results.erase(gathering), rounds.results.erase(gathering.as(Kind::elimination));
  rounds.of(gathering.as(Kind::elimination));
  rounds.results[sender] = original;
  EXPECT_FALSE(are_of_one_history(level, rounds.reports_of(0)));
  EXPECT_FALSE(are_sealed(rounds.plan, gathering, rounds.of(gathering)));
}

TEST(SkeletonPlan, TakesOnlyTheLinkThatFollowsOnItsLast) {
  const Rounds& rounds = finished();
  Plan same(kOrigin, rounds.tiling.starts), other(kOrigin + 1, rounds.tiling.starts);
  EXPECT_THROW(other.add(rounds.plan.links()[0]), Failure);
  EXPECT_THROW(same.add(rounds.plan.links()[1]), Failure);
  EXPECT_THROW(same.add(rounds.plan.links()[0].slice(0, 40)), Failure);
  for (const Buffer& link : rounds.plan.links()) same.add(link);
  EXPECT_EQ(same.digest(), rounds.plan.digest());
  EXPECT_THROW(same.add(rounds.plan.links().back()), Failure);
}

TEST(HeldRounds, KeepOnlyWhatIsOfTheLinksThatAnEpochGoesOnWith) {
  const Rounds& rounds = finished();
  HeldRounds held{rounds.plan, rounds.results};
  held.keep_to(std::array{rounds.plan.digests()[0], PanelDigest(1)});
  EXPECT_EQ(held.plan.links().size(), 1u);
  EXPECT_TRUE(held.has({{Kind::elimination, 0, 0}, {kFirstPiece}}));
  EXPECT_FALSE(held.results.contains({Kind::remainder, 0, 0}));
  EXPECT_FALSE(held.results.contains({Kind::elimination, 1, 0}));
  held.keep_only_factors();
  EXPECT_TRUE(held.has({{Kind::elimination, 0, 0}, {kFactors}}));
  EXPECT_FALSE(held.has({{Kind::elimination, 0, 0}, {kFirstPiece}}));
}

TEST(SkeletonSweeps, AgreeWithTheReferencesInBothDirections) {
  const Rounds& rounds = finished();
  const numerics::FinishedLevel& level = rounds.reference[0];
  for (const Op op : {Op::plain, Op::adjoint}) {
    const Matrix<float> y = numeric::gaussian<float>(rounds.tiling.n(), 3, 1);
    const auto expected = Matrix<float>::copy_of(y);
    level.backward<float>(op, level.forward<float>(op, expected), expected);

    const auto sweep_round = [&](const std::vector<Index>& groups, Sweep sweep) {
      for (const Index group : groups) {
        const Footprint footprint = Footprint::of(level.level, level.factors[group]);
        const std::array one{&footprint};
        const Matrix<float> back(rows_in(one, !sends_halo(sweep)), y.cols);
        sweep_group<float>(level.factors[group], op, sweep, rows_to_send<float>(one, sweep, y), back);
        take_back<float>(one, sweep, back.buffer(), y);
      }
    };
    for (const auto& groups : rounds.plan.rounds_of(0)) sweep_round(groups, Sweep::forward);
    level.merger.descend<float>(level.level, level.merger.ascend<float>(level.level, y), y);
    const auto in_order = rounds.plan.rounds_of(0);
    std::for_each(in_order.rbegin(), in_order.rend(),
                  [&](auto& groups) { sweep_round(groups, Sweep::backward); });
    for (Index i = 0; i < y.rows * y.cols; ++i)
      ASSERT_NEAR(y.data[i], expected.data[i], 1e-3 * (1 + std::abs(expected.data[i])));
  }
}

std::vector<WorkerSlot> four_sites_of(Index workers) {
  std::vector<WorkerSlot> slots;
  for (WorkerId worker = 0; worker < 4 * workers; ++worker) slots.push_back({worker % 4});
  return slots;
}

TEST(SkeletonPlacement, RunsGroupsTwiceAtTwoSitesOnlyWhereThreadsAreToSpare) {
  const auto slots = four_sites_of(64);
  std::vector<Index> load(slots.size());
  for (const Hosts& hosts : place_groups(slots, Holders(240), {}, true, 5)) {
    ASSERT_EQ(hosts.ready.size(), 2u);
    EXPECT_NE(slots[hosts.ready[0]].site, slots[hosts.ready[1]].site);
    EXPECT_EQ(hosts.spare.size(), 2u);
    ++load[hosts.ready[0]], ++load[hosts.ready[1]];
  }
  EXPECT_EQ(std::ranges::max(load), 2);
  EXPECT_EQ(place_groups(four_sites_of(16), Holders(240), {}, true, 5)[0].ready.size(), 2u);
  EXPECT_EQ(place_groups(four_sites_of(4), Holders(94), {}, true, 5)[0].ready.size(), 1u);
}

TEST(SkeletonPlacement, LeavesAGroupWhereItsOutcomeOrElseItsStripIs) {
  const auto hosts = place_groups(four_sites_of(4), {{9}, {}}, {{2, 3}, {6, 7}}, true, 5);
  EXPECT_EQ(hosts[0].ready, std::vector<WorkerId>{9});
  EXPECT_EQ(hosts[1].ready, (std::vector<WorkerId>{6, 7}));
}

TEST(SkeletonPlacement, KeepsTheRootsRingsOutOfTheCoordinatorsSite) {
  auto slots = four_sites_of(16);
  for (WorkerSlot& slot : slots) slot.reserved = slot.site < 2;
  keep_rings_from_home(slots, 1, 12, {.ring = 32});
  const auto team =
      low_rank::form_team(slots, std::vector<low_rank::Holdings>(slots.size()), 12, 0, {.ring = 32}, 1);
  for (const std::vector<WorkerId>& twins : team.holders) {
    const std::set sites{slots[twins[0]].site, slots[twins[1]].site};
    EXPECT_TRUE(sites.size() == 2 && sites.contains(0) && !sites.contains(1));
  }
}

TEST(SkeletonPlacement, GivesEachSiteTwoHoldersOfEveryShelfUnlessMemoryIsShort) {
  const Plan& plan = finished().plan;
  const auto slots = four_sites_of(8);
  const auto placed = [&](Bytes memory) {
    low_rank::Team team =
        low_rank::form_team(slots, std::vector<low_rank::Holdings>(slots.size()), 2, 0, {}, 1);
    place_shelves(slots, plan, Holders(plan.groups()), {0, memory}, {}, 1, team);
    return team;
  };
  const low_rank::Team roomy = placed(kGiB);
  for (const std::vector<WorkerId>& holders : roomy.shelves) {
    ASSERT_EQ(std::set(holders.begin(), holders.end()).size(), 8u);
    EXPECT_EQ(slots[holders[0]].site, slots[1].site);
    for (Index i = 0; i < 8; i += 2) EXPECT_EQ(slots[holders[i]].site, slots[holders[i + 1]].site);
  }
  EXPECT_EQ(roomy.slabs[0].holders.size() + roomy.slabs[0].deputies.size(), 8u);
  const low_rank::Team tight = placed(plan.factor_bytes());
  for (const std::vector<WorkerId>& holders : tight.shelves) {
    ASSERT_EQ(holders.size(), 2u);
    EXPECT_NE(slots[holders[0]].site, slots[holders[1]].site);
  }
}

TEST(SkeletonPlacement, GivesTheCoordinatorsSiteAThirdHolderIfItHasWorkersToSpare) {
  const Plan& plan = finished().plan;
  const auto slots = four_sites_of(16);
  low_rank::Team team =
      low_rank::form_team(slots, std::vector<low_rank::Holdings>(slots.size()), 2, 0, {}, 1);
  place_shelves(slots, plan, Holders(plan.groups()), {0, kGiB}, {}, 1, team);
  for (const std::vector<WorkerId>& holders : team.shelves) {
    ASSERT_EQ(std::set(holders.begin(), holders.end()).size(), 9u);
    for (Index i = 0; i < 9; ++i) EXPECT_EQ(slots[holders[i]].site == slots[1].site, i < 3);
  }
}

}  // namespace
}  // namespace farsolve::lu::skeleton
