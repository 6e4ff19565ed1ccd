#include "node/pieces/homes.hpp"
#include "store/coding/pairs.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class Submissions : public testing::TestWithParam<int> {
 protected:
  // The voters are replaced by empty ones, and the job table is rebuilt from the store.
  void lose_the_voters() {
    cluster.etcd.rebuild();
    const auto recovered = cluster.at("b2", [](Worker& worker) { return worker.records().recover(); });
    ASSERT_TRUE(recovered) << recovered.error().message;
  }

  Cluster cluster{std::uint64_t(GetParam())};
  const System system{"job", 24, 1};
  const System rival{"job", 24, 2};
};

TEST_P(Submissions, AnAcknowledgedJobOutlivesAPowerLossEverywhereAndALostMinority) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) {
      if (node.site() != "a" && node.name() != "b1") node.restart();
    }
    EXPECT_TRUE(cluster.result("c1", "job"));
  });
}

TEST_P(Submissions, ACommitProtectsAgainWhatAFailedWorkerHeld) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    for (const char* name : {"a1", "b1", "c1"})
      cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    cluster.commit("d1", system).value();
    for (const char* name : {"a2", "b2", "c2"}) cluster.world.node(name).wipe();
    EXPECT_TRUE(cluster.result("d1", "job"));
  });
}

TEST_P(Submissions, TheWinnerOfARaceKeepsTheIdThroughADisaster) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.upload("c1", rival).value();
    std::vector<const System*> winners;
    const auto commit = [&](Index i) {
      const System& mine = i == 0 ? system : rival;
      const auto job = cluster.commit(i == 0 ? "a1" : "c1", mine);
      if (job) return winners.push_back(&mine);
      EXPECT_EQ(job.error().code, Code::conflict);
    };
    for_each_index(2, 2, commit).value();
    ASSERT_EQ(winners.size(), 1u);
    lose_the_voters();
    for_each_index(2, 2, commit).value();
    ASSERT_EQ(winners.size(), 2u);
    EXPECT_EQ(winners[0], winners[1]);
    EXPECT_TRUE(cluster.result("d1", "job"));
  });
}

TEST_P(Submissions, RivalsOfDifferentSizesEachGetAPlanForTheirOwn) {
  cluster.run([&] {
    for_each_index(2, 2, [&](Index i) {
      const Shape shape{24 + i};
      const auto create = [&](Worker& worker) { return worker.uploads().create("job", shape); };
      EXPECT_EQ(cluster.at(i == 0 ? "a1" : "c1", create)->job.n(), shape.n);
    }).value();
  });
}

TEST_P(Submissions, AnEndingThatAClientHasSeenOutlivesADisaster) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const auto status = [](Worker& worker) { return worker.jobs().status("job", Seconds(30)); };
    const pb::Job seen = cluster.at("b1", status)->job;
    ASSERT_EQ(seen.state(), pb::SOLVED);
    lose_the_voters();
    EXPECT_EQ(cluster.at("c1", status)->job.timing().ended_at_s(), seen.timing().ended_at_s());
    EXPECT_EQ(sha256(cluster.result("c1", "job").value()), seen.result_sha256());

    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    lose_the_voters();
    EXPECT_EQ(cluster.result("c1", "job").error().code, Code::not_found);
    EXPECT_EQ(cluster.upload("c1", rival).error().code, Code::conflict);
  });
}

TEST_P(Submissions, AWorkerWithoutAQuorumRefusesThem) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.world.partition({"a", "b"});
    const auto refused =
        cluster.once_at("a1", [&](Worker& worker) { return worker.uploads().commit(system.submission); });
    EXPECT_EQ(refused.error().code, Code::unavailable);
    cluster.world.heal();
    cluster.commit("a1", system).value();
    EXPECT_TRUE(cluster.result("d2", "job"));
  });
}

TEST_P(Submissions, AWorkerTellsASplitFromAnElection) {
  cluster.run([&] {
    const auto quorum = [&] {
      return cluster.once_at("a1", [](Worker& w) -> Result<control::Quorum> { return w.members().quorum(); })
          .value();
    };
    cluster.etcd.leader().crash();
    EXPECT_FALSE(world::eventually([&] { return quorum().cut_off_since.has_value(); }, Seconds(20)));
    cluster.world.partition({"a", "b"});
    const Instant split_at = now();
    ASSERT_TRUE(world::eventually([&] { return !quorum().held(); }));
    ASSERT_TRUE(quorum().cut_off_since);
    EXPECT_LT(now() - split_at, Seconds(6));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Submissions, testing::Range(1, 11));

TEST(Homes, GoRoundTheSitesInProportionToTheirWorkers) {
  std::vector<Member> workers;
  for (const char site : std::string("aaaabbcc")) workers.push_back({.site = {site}});
  std::string sites;
  for (const Index home : deal_homes(workers, {1000})) sites += workers[home].site;
  EXPECT_EQ(sites, "abcaabca");
}

TEST(Homes, OfLiveWorkersStayWhenAnotherIsDownAndItsPartsAreShared) {
  std::vector<Member> workers;
  for (const char site : std::string("aabbccdd")) workers.push_back({.site = {site}});
  const std::vector<Index> before = deal_homes(workers, {1000});
  workers.back().live = false;
  const std::vector<Index> after = deal_homes(workers, {1000});
  for (std::size_t part = 0; part < after.size(); ++part)
    EXPECT_TRUE(before[part % 8] == 7 || after[part] == before[part % 8]) << part;
  for (Index taker = 0; taker < 7; ++taker)
    EXPECT_NEAR(std::ranges::count(after, taker), after.size() / 7.0, 1);
}

TEST(Homes, FollowTheThreadsAsFarAsThePageCacheHoldsTheShare) {
  std::vector<Member> workers;
  for (const char site : std::string("aabbccdd"))
    workers.push_back({.site = {site}, .memory = 32 * kGiB, .disk_total = 1024 * kGiB});
  workers[2].threads = 8;
  const auto weight_at = [&](Index n) { return std::ranges::count(deal_homes(workers, {n}), 2); };
  EXPECT_EQ(weight_at(10'000), 8);
  EXPECT_EQ(weight_at(80'000), 3);  // 51 GB, of which three tenths fit half of its memory
  EXPECT_EQ(weight_at(250'000), 1);
}

std::vector<Member> a_thousand() {
  std::vector<Member> workers;
  for (Index i = 0; i < 1000; ++i) {
    workers.push_back({.name = fmt::format("worker{}", i),
                       .site = {char('a' + i / 250)},
                       .address = fmt::format("host{}:{}", i / 5, i % 5),
                       .memory = 3 * kGiB,
                       .disk_free = 24 * kGiB});
  }
  return workers;
}

TEST(Homes, AreFewOfAThousandOnDifferentHostsAndEachJobHasItsOwn) {
  std::vector<Member> workers = a_thousand();
  const auto homes_of = [&](Index n, Index job = 0) {
    return deal_to_team(workers, in_raw_parts(fmt::format("matrix.{}", job), {n}), {});
  };
  const std::vector<Index> few = homes_of(64'000);
  std::map<std::string, std::set<Index>> hosts;
  for (const Index home : few) hosts[workers[home].site].insert(home / 5);
  std::size_t all_hosts = 0;
  for (const char* site : {"a", "b", "c", "d"}) {
    EXPECT_NEAR(hosts[site].size(), few.size() / 4.0, 1);
    all_hosts += hosts[site].size();
  }
  EXPECT_EQ(all_hosts, few.size());
  EXPECT_NEAR(few.size(), 64, 4);

  std::map<Index, Index> matrices;
  for (Index job = 0; job < 100; ++job) {
    for (const Index taker : homes_of(64'000, job)) ++matrices[taker];
  }
  EXPECT_GT(matrices.size(), 990u);
  for (const auto& [taker, count] : matrices) EXPECT_LT(count, 20);

  EXPECT_EQ(homes_of(8000).size(), 16u);
  EXPECT_EQ(homes_of(320'000).size(), 1000u);
  workers[7].disk_free = kGiB / 2;
  EXPECT_GT(homes_of(64'000).size(), 950u);
}

TEST(Homes, AreAsManyForOneStripMore) {
  std::vector<Member> workers = a_thousand();
  workers.resize(248);
  const auto size_for = [&](Index strips) {
    return team_size(workers, in_strips("matrix.1", strips, 500'000'000'000), {});
  };
  for (Index strips = 480; strips < 520; ++strips) EXPECT_EQ(size_for(strips), size_for(490)) << strips;
}

TEST(Homes, OfStripsAreWholePairsAndTheTwinStandsIn) {
  std::vector<Member> workers = a_thousand();
  const TeamMatrix matrix = in_strips("matrix.1", 490, 500'000'000'000);
  const store::Pairs pairs(matrix.bucket, workers);
  const std::vector<Index> homes = deal_to_team(workers, matrix, {});
  EXPECT_EQ(ceil_div(matrix.units, std::ssize(homes)), 2);
  for (const Index home : homes) EXPECT_EQ(std::ranges::count(homes, pairs.twin_of(home)), 1);
  EXPECT_EQ(deal_to_team(workers, matrix, {.team_workers = 300}).size(), 300u);

  const Index down = homes[5];
  workers[down].live = false;
  const std::vector<Index> after = deal_to_team(workers, matrix, {});
  ASSERT_EQ(after.size(), homes.size());
  for (std::size_t strip = 0; strip < homes.size(); ++strip)
    EXPECT_EQ(after[strip] + (after[strip] >= down), strip == 5 ? pairs.twin_of(down) : homes[strip]);
}

TEST(Homes, OfANewMatrixAreThePairsThatAreOnFewestTeams) {
  std::vector<Member> workers = a_thousand();
  workers.pop_back();  // for a ring of three
  std::map<std::string, Index> teams;
  for (Index job = 0; job < 4; ++job) {
    TeamMatrix matrix = in_strips(fmt::format("matrix.{}", job), 490, 10'000'000'000);
    matrix.team = emptiest_team(workers, matrix, teams, {.team_workers = 100});
    std::set<std::string> homes;
    for (const Index home : deal_to_team(workers, matrix, {.team_workers = 100}))
      homes.insert(workers[home].name);
    EXPECT_EQ(std::vector(homes.begin(), homes.end()), matrix.team);
    EXPECT_NEAR(homes.size(), 100, 2);
    for (const std::string& name : homes) EXPECT_EQ(++teams[name], 1) << name;
  }
}

TEST(Homes, AreNotOnAVotersOnlyCoreUnlessManyWorkersAre) {
  std::vector<Member> workers(34);
  for (Index i = 0; i < 34; ++i)
    workers[i].site = char('a' + i % 4), workers[i].shares_core_with_voter = i < 2;
  EXPECT_EQ(deal_homes(workers, {1000}).size(), 32u);
  workers[2].shares_core_with_voter = true;
  EXPECT_EQ(deal_homes(workers, {1000}).size(), 34u);
}

TEST(LoadCases, GetTheMatrixThatTheyNameWhateverRivalsNameMeanwhile) {
  Cluster cluster(1, 1);
  cluster.run([&] {
    for (const System& owner : {System("named", 4, 1), System("other", 4, 2)}) {
      cluster.upload("a1", owner).value();
      cluster.commit("a1", owner).value();
    }
    for (Index round = 0; round < 100; ++round) {
      System load(fmt::format("load{}", round), 4, 3);
      load.submission.matrix_parts.reset();
      load.submission.matrix_of = "named";
      const std::string& id = load.rhs.job_id;
      const auto begin = [&](const char* matrix_of) {
        cluster.at("b1", [&](Worker& worker) { return worker.uploads().create(id, {4}, matrix_of); }).value();
      };
      begin("named");
      cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(load.rhs); }).value();
      // Without its claim, the commit reads the upload once more.
      const auto lapse = [](pb::Job& job) {
        return job.mutable_claim()->set_state(pb::Claim::LAPSED), Status();
      };
      cluster.at("a1", [&](Worker& worker) { return worker.table().update(id, lapse); }).value();
      side_by_side(
          [&] {
            EXPECT_EQ(parse_bucket_name(cluster.commit("a1", load)->matrix().bucket())->job_id, "named");
          },
          [&] {
            sleep_for(round / 5 * Seconds(0.01));
            side_by_side([&] { begin("other"); },
                         [&] { sleep_for((1 + round % 5) * Seconds(0.03)), begin("named"); });
          });
    }
  });
}

}  // namespace
}  // namespace farsolve::node
