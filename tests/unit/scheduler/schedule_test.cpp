#include "scheduler/schedule.hpp"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler {
namespace {

using control::QueuePlace;
using testing::HasSubstr;

// Sixteen workers a0 .. d3 of 4 GiB, which solve densely. Jobs are added in the queue's order.
class Schedule : public testing::Test {
 protected:
  Schedule() {
    settings.low_rank_from_n = std::numeric_limits<Index>::max();
    for (const std::string site : {"a", "b", "c", "d"}) {
      for (int i = 0; i < 4; ++i)
        workers.push_back({.name = site + std::to_string(i), .site = site, .memory = 4 * kGiB});
    }
  }

  QueuePlace& add(const std::string& id, Index n, const std::string& user = "ann") {
    QueuePlace& place =
        queue.emplace_back(QueuePlace{.id = id, .user = user, .reason = "In line.", .queued = ++revision});
    place.outline.set_n(n);
    place.outline.set_rhs_count(1);
    place.outline.mutable_matrix()->set_bucket(id);
    return place;
  }

  // Starts the job that is admitted, and returns its id.
  std::string start_next() {
    const auto admitted = admit(queue, workers, settings, hardware);
    if (!admitted) return "none";
    allocation = admitted->allocation.workers;
    QueuePlace& place = *std::ranges::find(queue, admitted->job_id, &QueuePlace::id);
    place.running = true, place.free_since = 0;
    place.outline.mutable_allocation()->Assign(allocation.begin(), allocation.end());
    if (admitted->allocation.method) place.outline.set_reserved_for(*admitted->allocation.method);
    *place.outline.mutable_low_rank_allocation() = admitted->allocation.low_rank;
    std::ranges::stable_partition(queue, &QueuePlace::running);
    return admitted->job_id;
  }

  void bring_to_step(QueuePlace& place, Index percent) {
    pb::Progress& progress = *place.outline.mutable_progress();
    progress.set_steps(100);
    progress.set_step(percent);
    progress.set_fraction(1 - std::pow(1 - percent / 100.0, 3));
  }

  JobForecast job_forecast(const std::string& id) const {
    return forecast(queue, workers, settings, hardware).at(id);
  }

  std::vector<Member> workers;
  Settings settings;
  Hardware hardware;
  std::vector<QueuePlace> queue;
  control::Revision revision = 0;
  std::vector<std::string> allocation;  // of the latest start
};

TEST_F(Schedule, ALoneJobGetsOneWorkerOneSiteOrAllByItsSize) {
  for (const auto& [n, count] : std::map<Index, Index>{{100, 1}, {3999, 4}, {4000, 0}, {50'000, 0}}) {
    queue.clear();
    add("job", n);
    ASSERT_EQ(start_next(), "job");
    EXPECT_EQ(std::ssize(allocation), count) << n;
  }
}

TEST_F(Schedule, NoNumberOfBlockedJobsHidesASmallOneBehindThem) {
  for (const bool share_a_matrix : {true, false}) {
    queue.clear();
    add("long", 60'000);
    ASSERT_EQ(start_next(), "long");
    for (int i = 0; i < 200; ++i) {
      QueuePlace& place = add(std::to_string(i), 60'000);
      if (share_a_matrix) place.outline.mutable_matrix()->set_bucket("long");
      if (i > 0) place.free_since = QueuePlace::kNotYet;
    }
    add("small", 100).free_since = QueuePlace::kNotYet;
    EXPECT_EQ(start_next(), "small");
    EXPECT_EQ(start_next(), "none");
  }
}

// Of models with points, on 256 workers.
class ScheduleOfModels : public Schedule {
 protected:
  ScheduleOfModels() {
    settings = {};
    hardware = {.speed = {31e9, 62e9}, .worker_bytes_per_s = 120e6, .link_bytes_per_s = 250e6};
    workers.clear();
    for (const std::string site : {"a", "b", "c", "d"}) {
      for (int i = 0; i < 64; ++i)
        workers.push_back({.name = site + std::to_string(i), .site = site, .memory = 3 * kGiB});
    }
  }

  void add_model(const std::string& id, Index n, Dtype dtype, double ns_per_entry) {
    auto& matrix = *add(id, n).outline.mutable_matrix();
    matrix.set_dtype(dtype);
    matrix.mutable_computed()->set_has_points(true);
    matrix.mutable_computed()->set_ns_per_entry(ns_per_entry);
  }
};

TEST_F(ScheduleOfModels, AMillionUnknownsGetAFineCopy) {
  add_model("dam", 1'000'000, pb::FLOAT64, 1);
  ASSERT_EQ(start_next(), "dam");
  EXPECT_GT(queue[0].outline.low_rank_allocation().fine_tolerance(), 0);
}

TEST_F(ScheduleOfModels, ASweepRunsSideBySideOnPartsOfTheCluster) {
  for (int i = 0; i < 100; ++i) add_model(std::to_string(i), 105'000, pb::COMPLEX128, 5);
  for (int i = 0; i < 12; ++i) {
    ASSERT_EQ(start_next(), std::to_string(i));
    const pb::LowRankAllocation& given = queue[i].outline.low_rank_allocation();
    EXPECT_THAT(given.workers_size(), testing::AllOf(testing::Ge(36), testing::Le(64)));
    EXPECT_GT(given.fine_tolerance(), 0);
    // The first has room for either method until it has chosen.
    queue[i].outline.set_reserved_for(pb::LOW_RANK);
    *queue[i].outline.mutable_allocation() = given.workers();
  }
}

TEST_F(ScheduleOfModels, ASweepPassesByWorkersThatAreFullOfOverdueJobs) {
  for (int i = 0; i < 100; ++i) {
    add_model(std::to_string(i), 105'000, pb::COMPLEX128, 5);
    queue[i].outline.set_reserved_for(pb::LOW_RANK);
  }
  for (int i = 0; i < 4; ++i) {
    const bool is_overdue = i < 3;
    queue[i].running = true;
    for (std::size_t worker = is_overdue; worker < workers.size(); worker += 2)
      queue[i].outline.add_allocation(workers[worker].name);
    if (is_overdue) bring_to_step(queue[i], 100);
  }
  EXPECT_EQ(start_next(), "4");
}

TEST_F(ScheduleOfModels, AShortSweepRunsAllAtOnceEvenWhileAnotherUserUploads) {
  for (const bool in_company : {false, true}) {
    queue.clear();
    for (int i = 0; i < 8; ++i) {
      add_model(std::to_string(i), 105'000, pb::COMPLEX128, 2.5);
      queue[i].outline.set_reserved_for(pb::LOW_RANK);
      if (in_company && i >= control::kPlacesPerUser) queue[i].free_since = QueuePlace::kNotYet;
    }
    for (int i = 0; i < 8; ++i) ASSERT_EQ(start_next(), std::to_string(i)) << in_company;
  }
}

TEST_F(ScheduleOfModels, ALightUsersJobSparesNoWorkersForAnothersSweep) {
  const auto add_light = [&] {
    add_model("light", 150'000, pb::FLOAT64, 1);
    queue.back().user = "light";
  };
  add_light();
  const Seconds alone = job_forecast("light").finish;
  queue.clear();
  for (int i = 0; i < 100; ++i) {
    add_model(std::to_string(i), 105'000, pb::COMPLEX128, 2.5);
    queue[i].outline.set_reserved_for(pb::LOW_RANK);
  }
  while (start_next() != "none") continue;
  for (QueuePlace& place : queue) place.free_since = place.running ? 0 : QueuePlace::kNotYet;
  add_light();
  std::ranges::stable_partition(queue, &QueuePlace::has_turn);
  const auto admitted = admit(queue, workers, settings, hardware).value();
  ASSERT_EQ(admitted.job_id, "light");
  const pb::ExpectedTime& time = admitted.allocation.low_rank.expected();
  EXPECT_LT((time.load_s() + time.factor_s() + time.refine_s()) / time.slowdown(), 1.2 * alone.count());
}

TEST_F(Schedule, APanelWidthAsksForAllSites) {
  add("job", 100).outline.mutable_options()->set_panel_width(8);
  ASSERT_EQ(start_next(), "job");
  EXPECT_TRUE(allocation.empty());
}

TEST_F(Schedule, SmallJobsTakeOneSiteEach) {
  for (const char* id : {"1", "2", "3", "4", "5"})
    add(id, 8000).outline.mutable_options()->set_fp64_only(true);
  for (const char site : {'a', 'b', 'c', 'd'}) {
    ASSERT_NE(start_next(), "none");
    EXPECT_THAT(allocation,
                testing::AllOf(testing::SizeIs(4), testing::Each(testing::StartsWith(std::string(1, site)))));
  }
  EXPECT_EQ(start_next(), "none");
  EXPECT_THAT(job_forecast("5").reason, HasSubstr("job 1"));
}

TEST_F(Schedule, AWaitIsNotExplainedByTheIdOfAnotherUsersJob) {
  for (const char* id : {"ann/secret", "bob/mine"})
    add(id, 48'000).outline.mutable_options()->set_panel_width(256);
  ASSERT_EQ(start_next(), "ann/secret");
  bring_to_step(queue[0], 10);
  EXPECT_THAT(job_forecast("bob/mine").reason, HasSubstr("Waiting for another user's job to"));
}

TEST_F(Schedule, TheNextJobOnTheSameWorkersStartsInTheTail) {
  for (const char* id : {"1", "2", "3"}) add(id, 48'000).outline.mutable_options()->set_panel_width(256);
  ASSERT_EQ(start_next(), "1");
  bring_to_step(queue[0], 10);
  EXPECT_EQ(start_next(), "none");
  EXPECT_THAT(job_forecast("2").reason, HasSubstr("job 1"));
  EXPECT_GT(job_forecast("2").start, Seconds(0));
  EXPECT_GT(job_forecast("3").start, job_forecast("2").start);
  bring_to_step(queue[0], 80);
  EXPECT_EQ(job_forecast("2").start, Seconds(0));
  ASSERT_EQ(start_next(), "2");
  EXPECT_EQ(start_next(), "none");
}

TEST_F(Schedule, AJobThatOverrunsItsReservationIsAsBusyAsOneThatKeepsToIt) {
  for (const char* id : {"1", "2"}) add(id, 48'000).outline.mutable_options()->set_panel_width(256);
  ASSERT_EQ(start_next(), "1");
  bring_to_step(queue[0], 10);
  const Seconds reserved = job_forecast("1").finish;
  for (const double overrun : {1, 3, 20}) {
    queue[0].outline.mutable_progress()->set_estimated_remaining_s(overrun * reserved.count());
    ASSERT_EQ(start_next(), "none") << overrun;
  }
  bring_to_step(queue[0], 80);
  queue[0].outline.mutable_progress()->set_estimated_remaining_s(reserved.count() / 2);
  EXPECT_EQ(start_next(), "2");
}

TEST_F(Schedule, AJobWithBatchesOfRightHandSidesToGoIsNotIdle) {
  for (const char* id : {"1", "2"}) add(id, 48'000).outline.mutable_options()->set_panel_width(256);
  ASSERT_EQ(start_next(), "1");
  bring_to_step(queue[0], 100);
  queue[0].outline.mutable_progress()->set_estimated_remaining_s(100);
  EXPECT_EQ(start_next(), "none");
  queue[0].outline.mutable_progress()->set_estimated_remaining_s(3);
  EXPECT_EQ(start_next(), "2");
}

TEST_F(Schedule, AWorkerHoldsThreeJobsAtMostHoweverIdleTheyLeaveIt) {
  for (const char* id : {"1", "2", "3", "4"}) add(id, 4000).outline.mutable_options()->set_panel_width(1);
  for (const char* id : {"1", "2", "3", "none"}) EXPECT_EQ(start_next(), id);
}

TEST_F(Schedule, ALongQueueGivesEachJobFewerWorkers) {
  for (const char* id : {"1", "2", "3", "4", "5", "6"}) add(id, 32'000);
  for (const char* id : {"1", "2"}) {
    ASSERT_EQ(start_next(), id);
    EXPECT_THAT(allocation, testing::SizeIs(testing::AllOf(testing::Gt(0), testing::Le(8))));
  }
}

TEST_F(Schedule, ALargeJobSparesNoWorkersForALongQueue) {
  for (const char* id : {"1", "2", "3", "4", "5", "6"}) add(id, 48'000);
  ASSERT_EQ(start_next(), "1");
  EXPECT_TRUE(allocation.empty()) << allocation.size();
}

TEST_F(Schedule, AThousandWorkersAreAllUsedOnlyByAJobThatGainsOrInsists) {
  workers.clear();
  for (int i = 0; i < 1000; ++i)
    workers.push_back({.name = std::to_string(i), .site = std::to_string(i % 4), .memory = 3 * kGiB});
  hardware = {.speed = {54e9, 220e9}, .worker_bytes_per_s = 120e6};
  const auto holders = [&](Index n, Index panel_width) {
    queue.clear();
    add("job", n).outline.mutable_options()->set_panel_width(panel_width);
    start_next();
    return allocation.empty() ? 1000 : std::ssize(allocation);
  };
  EXPECT_THAT(holders(64'000, 0), testing::AllOf(testing::Ge(64), testing::Le(256)));
  EXPECT_EQ(holders(64'000, 512), 1000);
  EXPECT_EQ(holders(450'000, 0), 1000);
}

TEST_F(Schedule, AJobGetsEnoughWorkersForItsFallbackToFp64) {
  for (Member& worker : workers) worker.memory = 400 * kMiB;
  for (const char* id : {"1", "2", "3", "4", "5"}) add(id, 6000);
  ASSERT_EQ(start_next(), "1");
  EXPECT_TRUE(allocation.empty() || allocation.size() >= 8) << allocation.size();
}

TEST_F(Schedule, JobsThatFitTogetherOnlyInFp32DoNotOverlap) {
  for (const char* id : {"1", "2"}) add(id, 60'000);
  ASSERT_EQ(start_next(), "1");
  bring_to_step(queue[0], 99);
  EXPECT_EQ(start_next(), "none");
  EXPECT_THAT(job_forecast("2").reason, HasSubstr("memory"));
  queue.erase(queue.begin());
  EXPECT_EQ(start_next(), "2");
}

// The third worker has restarted, and the other two hold its tiles.
TEST_F(Schedule, AJobWaitsForTheMemoryThatARunningOneHasTakenSinceAFault) {
  workers.clear();
  for (const char* name : {"a", "b", "c"})
    workers.push_back({.name = name, .site = name, .memory = 1600 * kMiB});
  add("large", 16'000).outline.mutable_options()->set_panel_width(64);
  ASSERT_EQ(start_next(), "large");
  bring_to_step(queue[0], 5);
  queue[0].outline.mutable_progress()->set_workers(2);
  add("small", 4000).outline.mutable_options()->set_method(pb::LOW_RANK);
  const std::string started = start_next();
  EXPECT_TRUE(started == "none" || allocation.size() == 1) << allocation.size() << " workers";
}

TEST_F(Schedule, JobsThatWouldFitTogetherIfTheyWereRealDoNotOverlap) {
  for (const auto& [dtype, second] : {std::pair(pb::FLOAT64, "2"), {pb::COMPLEX128, "none"}}) {
    queue.clear();
    for (const char* id : {"1", "2"}) add(id, 42'000).outline.mutable_matrix()->set_dtype(dtype);
    ASSERT_EQ(start_next(), "1");
    bring_to_step(queue[0], 99);
    EXPECT_EQ(start_next(), second);
  }
}

TEST_F(Schedule, AJobStartsOnAnIdleClusterThatHasShrunkBelowItsNeeds) {
  add("job", 200'000);
  for (Member& worker : workers) worker.live = false;
  EXPECT_EQ(start_next(), "job");
}

TEST_F(Schedule, AUserWhoHasHadTwoTurnsPassesOnlyItsOwnJobs) {
  for (const auto& [user, second] : std::map<std::string, std::string>{{"ann", "small2"}, {"bob", "none"}}) {
    queue.clear();
    add("running", 60'000);
    ASSERT_EQ(start_next(), "running");
    add("blocked", 60'000, user);
    add("small1", 2000);
    add("small2", 2000).free_since = ++revision;
    EXPECT_EQ(start_next(), "small1");
    EXPECT_EQ(start_next(), second);
  }
}

TEST_F(Schedule, OneSmallJobAfterAnotherPassesABlockedOne) {
  add("running", 60'000);
  ASSERT_EQ(start_next(), "running");
  add("blocked", 60'000);
  QueuePlace& small = add("small", 2000, "bob");
  small.free_since = ++revision, small.lone = true;
  EXPECT_EQ(start_next(), "small");
}

TEST_F(Schedule, ThePassingStopsWhenTheOlderJobsHaveEnded) {
  add("running", 60'000);
  ASSERT_EQ(start_next(), "running");
  add("blocked", 60'000);
  queue[0].queued = ++revision;
  add("small", 2000, "bob");
  EXPECT_EQ(start_next(), "none");
}

TEST_F(Schedule, ALoadCaseGoesWhereItsFactorsAre) {
  QueuePlace& place = add("loads", 2000);
  place.follows = true;
  for (const char* name : {"b1", "c2", "d3"}) place.outline.add_allocation(name);
  ASSERT_EQ(start_next(), "loads");
  EXPECT_THAT(allocation, testing::ElementsAre("b1", "c2", "d3"));
}

TEST_F(Schedule, NoJobPassesOneThatItWouldHoldUp) {
  add("running", 60'000);
  ASSERT_EQ(start_next(), "running");
  bring_to_step(queue[0], 95);
  add("blocked", 60'000);
  add("small", 8000);
  EXPECT_EQ(start_next(), "none");
}

TEST_F(Schedule, JobsOnOneMatrixTakeTurns) {
  add("owner", 100);
  add("loads", 100).outline.mutable_matrix()->set_bucket("owner");
  ASSERT_EQ(start_next(), "owner");
  EXPECT_EQ(start_next(), "none");
  EXPECT_THAT(job_forecast("loads").reason, HasSubstr("owner"));
}

TEST_F(Schedule, AJobThatWaitsForItsMatrixLeavesIdleWorkersToOthers) {
  add("owner", 100);
  add("loads", 100, "bob").outline.mutable_matrix()->set_bucket("owner");
  add("long", 30'000, "cat");
  ASSERT_EQ(start_next(), "owner");
  EXPECT_EQ(start_next(), "long");
}

TEST_F(Schedule, SmallJobsAndAFewLoadCasesStartOutOfTurn) {
  add("small", 100, "cat").free_since = QueuePlace::kNotYet;
  for (const auto& [id, count] : {std::pair("few", 3), std::pair("many", 500)}) {
    QueuePlace& place = add(id, 30'000, "cat");
    place.free_since = QueuePlace::kNotYet;
    place.outline.set_matrix_of("earlier"), place.outline.set_rhs_count(count);
    place.outline.mutable_affinity()->set_factored_by(pb::DENSE);
  }
  for (const char* id : {"small", "few", "none"}) EXPECT_EQ(start_next(), id);
}

TEST_F(Schedule, EveryJobOfALongQueueHasAReasonAndALaterStart) {
  for (int i = 0; i < 200; ++i) add(std::to_string(i), 1000 + 7919 * i % 60'000);
  const auto job_forecasts = forecast(queue, workers, settings, hardware);
  for (int i = 1; i < 200; ++i) {
    EXPECT_NE(job_forecasts.at(std::to_string(i)).reason, "");
    EXPECT_GT(job_forecasts.at(std::to_string(i)).finish, job_forecasts.at(std::to_string(i)).start);
    EXPECT_GE(job_forecasts.at(std::to_string(i)).start, job_forecasts.at(std::to_string(i - 1)).start);
  }
}

// 256 machines of one core and 4 GiB, and the usual ladder.
class FullSize : public Schedule {
 protected:
  FullSize() {
    settings = {};
    hardware = {.speed = {69e9, 138e9}, .worker_bytes_per_s = 120e6, .link_bytes_per_s = 1250e6};
    workers.clear();
    for (int i = 0; i < 256; ++i)
      workers.push_back(
          {.name = std::to_string(i), .site = std::to_string(i % 4), .memory = 4 * kGiB * 5 / 6});
  }

  pb::Job& job(const std::string& id) { return std::ranges::find(queue, id, &QueuePlace::id)->outline; }

  // As the coordinator does with a matrix that compresses.
  void start_low_rank(const std::string& id) {
    ASSERT_EQ(start_next(), id);
    job(id).set_reserved_for(pb::LOW_RANK);
    *job(id).mutable_allocation() = job(id).low_rank_allocation().workers();
  }

  void send_back_for_dense(const std::string& id) {
    job(id).set_reserved_for(pb::DENSE);
    std::ranges::find(queue, id, &QueuePlace::id)->running = false;
    std::ranges::sort(queue, {},
                      [](const QueuePlace& place) { return std::pair(!place.running, place.queued); });
  }
};

TEST_F(FullSize, ThreeJobsFactorSideBySideOnDifferentTeams) {
  std::map<std::string, Index> teams;
  for (const char* id : {"1", "2", "3", "4"}) add(id, 250'000, id);
  for (const char* id : {"1", "2", "3"}) {
    start_low_rank(id);
    EXPECT_EQ(job(id).low_rank_allocation().team_size(), 64);
    EXPECT_TRUE(job(id).allocation().empty()) << job(id).allocation_size();
    for (const std::string& name : job(id).low_rank_allocation().team()) ++teams[name];
    EXPECT_EQ(std::ranges::count(teams | std::views::values, 1), std::ssize(teams)) << id;
  }
  EXPECT_EQ(start_next(), "none");
}

// Coded matrices of different users, each on a team that is drawn by chance.
class Peak : public FullSize {
 protected:
  Peak() {
    for (Member& worker : workers) worker.memory = 3900 * kMiB;
  }

  void add_coded(const std::string& id, Index n, Dtype dtype, Index team) {
    pb::Job& outline = add(id, n, id).outline;
    outline.mutable_matrix()->set_dtype(dtype), outline.mutable_matrix()->mutable_coding();
    outline.set_reserved_for(pb::LOW_RANK);
    std::vector<Member> drawn = workers;
    for (Index i = 0; i < team; ++i) {
      std::swap(drawn[i], drawn[i + random() % (drawn.size() - i)]);
      outline.mutable_affinity()->add_team(drawn[i].name);
    }
  }

  Index start_all() {
    Index started = 0;
    while (start_next() != "none") ++started;
    return started;
  }

  void end_oldest() { queue.erase(queue.begin()); }

  std::mt19937 random;
};

TEST_F(Peak, EachLargeJobRunsOnItsTeamInItsTurnAndFewAtOnce) {
  const std::vector<std::tuple<Index, Dtype, Index>> jobs{
      {105'000, pb::COMPLEX128, 162}, {105'000, pb::COMPLEX128, 162}, {60'000, pb::COMPLEX128, 70},
      {80'000, pb::FLOAT64, 74},      {105'000, pb::COMPLEX128, 162}, {60'000, pb::COMPLEX128, 70},
      {120'000, pb::FLOAT64, 124},    {150'000, pb::FLOAT64, 158},    {250'000, pb::FLOAT64, 222},
      {105'000, pb::COMPLEX128, 162}, {60'000, pb::COMPLEX128, 70},   {80'000, pb::FLOAT64, 74}};
  for (const auto& [n, dtype, team] : jobs) add_coded(std::to_string(queue.size()), n, dtype, team);
  for (std::size_t next = 0; next < jobs.size(); end_oldest()) {
    for (std::string id; (id = start_next()) != "none"; ++next) {
      EXPECT_EQ(id, std::to_string(next));
      EXPECT_THAT(allocation, testing::UnorderedElementsAreArray(job(id).affinity().team()));
    }
    EXPECT_THAT(std::ranges::count(queue, true, &QueuePlace::running),
                testing::AllOf(testing::Ge(3), testing::Le(6)));
  }
}

TEST_F(Peak, SmallJobsAndLoadCasesWaitForNoLargeJob) {
  for (int i = 0; i < 8; ++i) add_coded(std::to_string(i), 105'000, pb::COMPLEX128, 162);
  ASSERT_LT(start_all(), 8);
  for (QueuePlace& place : queue) place.outline.mutable_progress()->set_estimated_remaining_s(1);
  add("tiny", 500, "tiny");
  EXPECT_EQ(start_next(), "tiny");
  std::erase_if(queue, [](const QueuePlace& place) { return place.id == "tiny"; });
  add_coded("small", 16'000, pb::FLOAT64, 16);
  EXPECT_EQ(start_next(), "small");
  std::erase_if(queue, [](const QueuePlace& place) { return place.id == "small"; });
  add_coded("loads", 250'000, pb::FLOAT64, 222);
  job("loads").set_matrix_of("earlier");
  job("loads").mutable_affinity()->set_factored_by(pb::LOW_RANK);
  *job("loads").mutable_allocation() = job("loads").affinity().team();
  EXPECT_EQ(start_next(), "loads");
}

TEST_F(Peak, AJobThatIsCrowdedOutComesBackFirstAndInTheEndAlone) {
  for (int i = 0; i < 8; ++i) add_coded(std::to_string(i), 105'000, pb::COMPLEX128, 162);
  const Index company = start_all() - 1;
  job("0").set_crowded_out(kMostCrowdedOut);
  queue[0].running = false;
  std::ranges::stable_partition(queue, &QueuePlace::running);
  for (Index left = company; left > 0; --left, end_oldest()) EXPECT_EQ(start_next(), "none");
  EXPECT_EQ(start_next(), "0");
  EXPECT_EQ(start_next(), "none");
}

TEST_F(Peak, AJobTakesAPlaceOnTheHoldersOfItsMatrixWhicheverWorkersFactorIt) {
  for (const Index team : {0, 200}) {
    queue.clear();
    for (int i = 0; i < 12; ++i) add_coded(std::to_string(i), 12'000, pb::FLOAT64, team);
    EXPECT_EQ(start_all(), 4) << team;  // three places, and one for a user who has nothing running
  }
}

TEST_F(Peak, ALoadCaseWaitsForNoSmallJobThatFactors) {
  for (const Bytes memory : {3900 * kMiB, 480 * kMiB}) {  // the others wait for a place, or for memory
    queue.clear();
    for (Member& worker : workers) worker.memory = memory;
    for (int i = 0; i < 8; ++i) add_coded(std::to_string(i), 8000, pb::FLOAT64, 0);
    for (QueuePlace& place : queue) place.outline.mutable_options()->set_panel_width(512);  // on all workers
    ASSERT_LT(start_all(), 8);
    add_coded("loads", 8000, pb::FLOAT64, 0);
    job("loads").set_matrix_of("earlier");
    job("loads").mutable_affinity()->set_factored_by(pb::LOW_RANK);
    EXPECT_EQ(start_next(), "loads") << memory;
  }
}

TEST_F(Peak, TheFp64RungReservesItsOwnRoom) {
  const auto company_of = [&](pb::Precision precision) {
    queue.clear(), random.seed();
    for (int i = 0; i < 8; ++i) add_coded(std::to_string(i), 105'000, pb::COMPLEX128, 162);
    EXPECT_EQ(start_next(), "0");
    job("0").add_attempts()->set_precision(precision);
    return start_all();
  };
  EXPECT_LT(company_of(pb::FP64), company_of(pb::FP32));
}

TEST_F(FullSize, ASweepFillsTheClusterAndLeavesALightUserAPlace) {
  for (int i = 0; i < 100; ++i) {
    pb::StoredMatrix& matrix = *add(std::to_string(i), 105'000, "sweeper").outline.mutable_matrix();
    matrix.set_dtype(pb::COMPLEX128);
    matrix.mutable_computed()->set_ns_per_entry(25), matrix.mutable_computed()->set_has_points(true);
  }
  std::map<std::string, Index> jobs_on;
  for (std::string id; (id = start_next()) != "none";) {
    job(id).set_reserved_for(pb::LOW_RANK);
    *job(id).mutable_allocation() = job(id).low_rank_allocation().workers();
    for (const Member& worker : workers)
      jobs_on[worker.name] +=
          job(id).allocation().empty() || std::ranges::count(job(id).allocation(), worker.name);
  }
  EXPECT_GE(std::ranges::count(queue, true, &QueuePlace::running), 6);
  EXPECT_GE(std::ranges::min(jobs_on | std::views::values), 2);

  add("light", 30'000, "light");
  for (QueuePlace& place : queue) {
    if (!place.running && place.user == "sweeper") place.free_since = QueuePlace::kNotYet;
  }
  std::ranges::stable_partition(queue, &QueuePlace::has_turn);
  EXPECT_EQ(start_next(), "light");
}

TEST_F(FullSize, ALowRankJobWaitsNeitherForThreeDenseOnesNorBehindAFourth) {
  for (const char* id : {"1", "2", "3", "4"}) {
    pb::JobOptions& options = *add(id, 64'000, id).outline.mutable_options();
    options.set_method(pb::DENSE), options.set_panel_width(64);
  }
  for (const char* id : {"1", "2", "3", "none"}) ASSERT_EQ(start_next(), id);
  add("dam", 100'000, "dam");
  EXPECT_EQ(start_next(), "dam");
}

TEST_F(FullSize, TwoJobsRunWithASiteCutOff) {
  for (Member& worker : workers) worker.live = worker.site != "2";
  for (const char* id : {"1", "2"}) add(id, 250'000);
  for (const char* id : {"1", "2"}) start_low_rank(id);
}

TEST_F(FullSize, OnAnIdleClusterAJobHasRoomForEitherMethodUntilItHasChosen) {
  for (const char* id : {"1", "2"}) add(id, 250'000);
  ASSERT_EQ(start_next(), "1");
  EXPECT_FALSE(job("1").has_reserved_for());
  EXPECT_EQ(start_next(), "none");
}

TEST_F(FullSize, JobsThatAllGoDenseRunInTheirOldOrderAndNoNewcomerPassesThem) {
  for (const char* id : {"1", "2", "3", "new"}) add(id, 250'000, id);
  for (const char* id : {"1", "2", "3"}) start_low_rank(id);
  for (const char* id : {"3", "1"}) {
    send_back_for_dense(id);
    EXPECT_EQ(start_next(), "none");
    EXPECT_THAT(job_forecast(id).reason, HasSubstr("memory"));
  }
  send_back_for_dense("2");
  for (const char* id : {"1", "2", "3"}) {
    ASSERT_EQ(start_next(), id);
    EXPECT_EQ(start_next(), "none");
    queue.erase(queue.begin());
  }
  EXPECT_EQ(start_next(), "new");
}

TEST_F(FullSize, AWaitingJobIsPromisedItsMethodsTimeAndMoreOfItInCompany) {
  add("1", 250'000);
  const Seconds alone = job_forecast("1").finish;
  add("2", 250'000);
  EXPECT_GT(job_forecast("2").finish, 1.2 * alone);
  EXPECT_LT(job_forecast("2").finish, 2 * alone);
  job("1").mutable_options()->set_method(pb::DENSE);
  EXPECT_GT(job_forecast("1").finish, 2 * alone);
}

TEST_F(FullSize, AJobIsPromisedMoreTimeForThePausesTheUploadsAndTheJobsBehindIt) {
  add("first", 200'000);
  Background background;
  const auto promise = [&] {
    const pb::ExpectedTime time =
        admit(queue, workers, settings, hardware, background)->allocation.low_rank.expected();
    const Seconds promised(time.load_s() + time.factor_s() + time.refine_s());
    EXPECT_NEAR(promised / forecast(queue, workers, settings, hardware, background).at("first").finish, 1,
                1e-6);
    return promised;
  };
  const Seconds alone = promise();
  background.pauses = {Seconds(2), 2.0 / 30};
  const Seconds pausing = promise();
  EXPECT_GT(pausing, alone + Seconds(15));

  QueuePlace upload = queue[0];
  upload.id = "upload", upload.outline.mutable_matrix()->set_bucket("upload");
  background.uploads = {{upload, Seconds(5000)}};
  background.upload_utilisation = 0.02;  // one client on a slow link
  EXPECT_LT(promise(), 1.05 * pausing);
  background.upload_utilisation = 1;
  EXPECT_NEAR(promise() / pausing, 2, 0.01);

  background.uploads.clear();
  add("second", 200'000);
  EXPECT_GT(promise(), 1.2 * pausing);
}

TEST_F(FullSize, ADenseJobOf64000GetsTheSameGridOfAThousandWorkersAsOf64) {
  add("job", 64'000).outline.mutable_options()->set_method(pb::DENSE);
  for (const double speed : {138e9, 220e9}) {
    for (const double bandwidth : {120e6, 190e6}) {
      hardware = {.speed = {speed / 2, speed}, .worker_bytes_per_s = bandwidth};
      const auto allocation_among = [&](Index count) {
        workers.clear();
        for (Index i = 0; i < count; ++i)
          workers.push_back({.name = std::to_string(i), .site = std::to_string(i % 4), .memory = kGiB});
        return admit(queue, workers, settings, hardware)->allocation;
      };
      const control::Allocation few = allocation_among(64), many = allocation_among(1000);
      EXPECT_TRUE(few.workers.empty());
      EXPECT_EQ(many.workers.size(), 64);
      EXPECT_EQ(std::pair(many.row_groups, many.panel_width), std::pair(few.row_groups, few.panel_width));
    }
  }
}

}  // namespace
}  // namespace farsolve::scheduler
