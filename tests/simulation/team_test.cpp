// A job's team: see docs/design.md#the-team.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "core/probe.hpp"
#include "tests/simulation/team_jobs.hpp"

namespace farsolve::simulation {
namespace {

constexpr Index kTeam = 16;
// Its clock is the simulation's. A wait for a silent worker would take over a second.
constexpr Seconds kAboutTheSame{0.7};

// Each worker of the team has a part.
const System& dam() {
  static const System system = [] {
    Random rng(1);
    const auto& family = *std::ranges::find(examples::catalogue(), "dam", &examples::Family::name);
    return System(family, 2048, 1, rng);
  }();
  return system;
}

void play(const Scenario& scenario, const std::function<void(Cluster&, TeamJobs&)>& body) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(scenario);
  cluster.world().run([&] {
    TeamJobs jobs(cluster, dam());
    body(cluster, jobs);
    cluster.on_event({});
    cluster.world().shut_down();
  });
}

void play(Index workers, const std::function<void(Cluster&, TeamJobs&)>& body,
          Index defer_parity_from_n = 16) {
  Scenario scenario = TeamJobs::scenario(1, workers);
  scenario.settings.defer_parity_from_n = defer_parity_from_n;
  play(scenario, body);
}

world::Node& one_of(Cluster& cluster, const TeamJobs& jobs, const pb::Job& job, bool in_team) {
  return **std::ranges::find_if(cluster.workers(), [&](const world::Node* worker) {
    return (std::ranges::count(job.affinity().team(), worker->name()) > 0) == in_team &&
           worker != &jobs.entrance() && worker->name() != job.coordinator();
  });
}

std::vector<std::string> twins_in(Cluster& cluster, const TeamJobs& jobs, const pb::Job& job) {
  store::Store& store = cluster.process(jobs.entrance())->store();
  std::vector<std::string> pair;
  cluster.world().node(jobs.entrance().name()).run([&] {
    for (const store::Holding& part : std::vector(store.inventory(job.matrix().bucket()).value())) {
      if (std::ranges::count(part.holders, jobs.entrance().name()) == 0 &&
          std::ranges::count(part.holders, job.coordinator()) == 0)
        pair = part.holders;
    }
  });
  return pair;
}

TEST(Team, IsAllThatALoadCasesEpochCallsHoweverLargeTheCluster) {
  for (const Index workers : {32, 96}) {
    play(workers, [=](Cluster&, TeamJobs& jobs) {
      const TeamJobs::Outcome first = jobs.solve(), load_case = jobs.load_case();
      EXPECT_EQ(first.job.affinity().team_size(), kTeam);
      EXPECT_EQ(first.job.allocation_size(), kTeam);
      EXPECT_TRUE(load_case.job.attempts(0).reused_factors());
      for (const char* type : {"FindFactors", "Fence", "PrepareLowRank", "StartTeam"})
        EXPECT_LE(load_case.requests.at(type), kTeam + 1) << type;
      EXPECT_LE(load_case.requests.at("StoreReconsiderAll"), 2 * workers);
      EXPECT_FALSE(load_case.requests.contains("StoreReconsider"));
    });
  }
}

TEST(Team, IsAllThatAnUploadsEpochCallsUnlessItIsAQuarterOfTheCluster) {
  for (const Index workers : {32, 96}) {
    play(workers, [=](Cluster&, TeamJobs& jobs) {
      const auto requests = jobs.solve().requests;
      EXPECT_EQ(requests.at("Fence") > kTeam + 1, workers <= 4 * kTeam);
      EXPECT_LE(requests.at("PrepareLowRank"), kTeam + 1);
    });
  }
}

TEST(Team, OfManyWorkersMovesMostFineTilesBeforeTheLastStrip) {
  for (const bool loses_a_gatherer : {false, true}) {
    spdlog::set_level(spdlog::level::off);
    Scenario scenario = TeamJobs::scenario(1, 64);
    scenario.settings.defer_parity_from_n = kMaxOrder;
    scenario.settings.sketch_from_n = 0, scenario.settings.fine_copy = 3;
    Cluster cluster(scenario);
    cluster.world().run([&] {
      TeamJobs jobs(cluster, dam());
      const auto before = probe_counts();
      const auto passes = [&](const std::string& path) {
        return probe_counts()[path] - (before.contains(path) ? before.at(path) : 0);
      };
      jobs.options.set_panel_width(64), jobs.options.set_method(pb::LOW_RANK);
      bool has_crashed = !loses_a_gatherer;
      jobs.watcher = [&](const Event& event, const std::string& type) {
        if (type == "GatherPatch" && event.from != event.to && event.to != jobs.entrance().name() &&
            !std::exchange(has_crashed, true))
          cluster.world().node(event.to).crash();
      };
      const TeamJobs::Outcome outcome = jobs.solve();
      EXPECT_TRUE(has_crashed);
      EXPECT_EQ(outcome.job.attempts_size(), 1);
      EXPECT_GT(passes("low_rank.gathered_fine_tiles_ahead"), 0);
      EXPECT_GT(passes("low_rank.multiplied_patch"), 0);
      EXPECT_EQ(passes("low_rank.went_on_without_fine_copy"), 0);
      auto requests = outcome.requests;  // a gatherer's own are revocable, and not counted
      if (!loses_a_gatherer) {
        EXPECT_LT(requests["GetFineTiles"], passes("low_rank.gathered_fine_tiles_ahead"));
      }
      cluster.on_event({});
      cluster.world().shut_down();
    });
  }
}

// The answer goes to all of them, and idle connections are closed.
TEST(Team, HasACoordinatorThatStaysInTouchWithManyOutsiders) {
  constexpr Seconds kIdleLimit{30};
  play(96, [=](Cluster& cluster, TeamJobs& jobs) {
    std::map<std::pair<std::string, std::string>, Index> pings;
    jobs.watcher = [&](const Event& event, const std::string& type) {
      if (type == "PrepareLowRank") cluster.world().node(event.to).set_slowdown(1000);
      if (type == "StorePing") ++pings[{event.from, event.to}];
    };
    const auto [job, acknowledged, answered, requests] = jobs.solve();
    jobs.watcher = {};
    ASSERT_GT(answered, kIdleLimit);
    for (const world::Node* worker : cluster.workers()) {
      if (std::ranges::count(job.affinity().team(), worker->name()) > 0 ||
          worker->name() == job.coordinator())
        continue;
      EXPECT_GE((pings[{job.coordinator(), worker->name()}]), Index(answered / kIdleLimit)) << worker->name();
    }
  });
}

TEST(Team, GoesOnWithoutASilentMemberOrOutsider) {
  for (const bool in_team : {false, true}) {
    play(32, [=](Cluster& cluster, TeamJobs& jobs) {
      world::Node& silent = one_of(cluster, jobs, jobs.solve().job, in_team);
      const TeamJobs::Outcome healthy = jobs.load_case();
      silent.pause();
      const TeamJobs::Outcome outcome = jobs.load_case();
      EXPECT_LT(outcome.answered, healthy.answered + kAboutTheSame);
      EXPECT_LT(outcome.acknowledged, healthy.acknowledged + kAboutTheSame);
      EXPECT_TRUE(outcome.job.attempts(0).reused_factors());
      silent.resume();
      EXPECT_TRUE(jobs.load_case().job.recoveries().empty());
    });
  }
}

TEST(Team, LeavesALoadCaseItsAcknowledgementThoughAWholeCopyIsOutOfSight) {
  const auto body = [](Cluster& cluster, TeamJobs& jobs) {
    world::Node& silent = one_of(cluster, jobs, jobs.solve().job, /*in_team=*/false);
    const Seconds healthy = jobs.load_case().acknowledged;
    silent.pause();
    EXPECT_LT(jobs.load_case().acknowledged, healthy + kAboutTheSame);
    silent.resume();
  };
  play(kTeam, body, /*defer_parity_from_n=*/1'000'000);
}

TEST(Team, RunsALoadCaseAtTheSiteWhoseShelvesAreFull) {
  for (const Seed seed : {1, 2, 3}) {
    Scenario scenario = TeamJobs::scenario(seed, 32);
    scenario.settings.skeleton_from_n = 16;
    play(scenario, [](Cluster& cluster, TeamJobs& jobs) {
      const pb::Job first = jobs.solve().job;
      ASSERT_GT(first.attempts(0).skeleton_rounds(), 0);
      const TeamJobs::Outcome load_case = jobs.load_case();
      EXPECT_EQ(cluster.world().node(load_case.job.coordinator()).site(),
                cluster.world().node(first.coordinator()).site());
      EXPECT_FALSE(load_case.requests.contains("GetGroup"));
    });
  }
}

TEST(Team, AsksAHolderOfAPatchThoughItWasPausedAtTheRollCall) {
  Scenario scenario = TeamJobs::scenario(1, 32);
  scenario.settings.sketch_from_n = 0, scenario.settings.fine_copy = 3;
  play(scenario, [](Cluster& cluster, TeamJobs& jobs) {
    std::map<std::string, Index> asked;
    world::Node* late = nullptr;
    jobs.solve();
    jobs.watcher = [&](const Event& event, const std::string& type) {
      if (type == "MultiplyPatch") ++asked[event.to];
      if (type == "PrepareLowRank" && late && late->paused()) late->resume();
    };
    asked.erase(jobs.load_case().job.coordinator()), asked.erase(jobs.entrance().name());
    ASSERT_FALSE(asked.empty());
    late = &cluster.world().node(std::exchange(asked, {}).rbegin()->first);
    late->pause();
    jobs.load_case();
    EXPECT_GT(asked[late->name()], 0);
    jobs.watcher = {};
  });
}

TEST(Team, NeedNotSayWhereTheBlocksAreForALoadCase) {
  play(32, [](Cluster&, TeamJobs& jobs) {
    jobs.solve(), jobs.load_case();
    sleep_for(Seconds(5));
    const auto before = probe_counts()["solve.recalled_blocks"];
    EXPECT_TRUE(jobs.load_case().job.recoveries().empty());
    EXPECT_EQ(probe_counts()["solve.recalled_blocks"], before + 1);
  });
}

TEST(Team, StartsALoadCaseWhileItsCommitWaitsForAPausedPair) {
  play(32, [](Cluster& cluster, TeamJobs& jobs) {
    const std::vector<std::string> pair = twins_in(cluster, jobs, jobs.solve().job);
    ASSERT_EQ(pair.size(), 2u);
    for (const std::string& name : pair) cluster.world().node(name).pause();
    Scope pauses;
    pauses.spawn([&] {
      sleep_for(Seconds(2));
      for (const std::string& name : pair) cluster.world().node(name).resume();
    });
    const pb::Timing timing = jobs.load_case().job.timing();
    EXPECT_GT(timing.acknowledged_at_s(), timing.started_at_s() + 1);
  });
}

TEST(Team, ReadsFromParityWhatBothTwinsHaveLost) {
  play(32, [](Cluster& cluster, TeamJobs& jobs) {
    const std::vector<std::string> pair = twins_in(cluster, jobs, jobs.solve().job);
    ASSERT_EQ(pair.size(), 2u);
    for (const std::string& name : pair) cluster.world().node(name).wipe();
    EXPECT_EQ(jobs.load_case().job.state(), pb::SOLVED);
  });
}

}  // namespace
}  // namespace farsolve::simulation
