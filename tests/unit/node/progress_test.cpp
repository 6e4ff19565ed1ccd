#include "job/coordinator/record/time_left.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// Two thirds of the steps have 96% of the arithmetic, and here every step takes as long as any other.
TEST(Progress, FollowsTheTimeOfAJobThatWaitsForItsRoundTrips) {
  Cluster cluster(1);
  cluster.run([&] {
    System system("job", 256, 1);
    system.submission.options.set_panel_width(1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    std::vector<pb::Job> seen;
    for (; seen.empty() || !control::has_ended(seen.back().state()); sleep_for(Seconds(0.5)))
      seen.push_back(cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); }).value());
    ASSERT_GT(seen.size(), 10);
    EXPECT_TRUE(
        std::ranges::is_sorted(seen, {}, [](const pb::Job& job) { return job.progress().time_fraction(); }));
    const pb::Progress& halfway = seen[seen.size() / 2].progress();
    EXPECT_GT(halfway.fraction(), 0.8);
    EXPECT_NEAR(halfway.time_fraction(), 0.5, 0.2);
  });
}

// Both stages end before the coordinator first looks at its progress.
TEST(Progress, ShortStagesKeepTheirOwnTime) {
  Cluster cluster(1);
  cluster.settings.low_rank_from_n = 16;
  cluster.run([&] {
    System system("job", 640, 1, "dam");
    system.submission.options.set_panel_width(32);
    system.submission.options.set_method(pb::LOW_RANK);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    const pb::Job job = cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); }).value();
    const pb::EarlyTimes& times = job.progress().early();
    ASSERT_GT(job.attempts(0).compressed_bytes(), 0);
    ASSERT_EQ(job.attempts(0).skeleton_rounds(), 0);
    EXPECT_GT(times.ordering_s(), times.rounds_s());
    EXPECT_GT(times.compressing_s(), times.rounds_s());
  });
}

TEST(Progress, StandsStillWithTheJob) {
  world::World world;
  world.run([&] {
    pb::Job job;
    pb::Progress& progress = *job.mutable_progress();
    progress.set_step(1), progress.set_flops_per_s(1), progress.set_estimated_remaining_s(100);
    job::ProgressClock clock;
    for (Index second = 0; second < 1000; ++second) sleep_for(Seconds(1)), clock.update(job);
    EXPECT_NEAR(progress.time_fraction(), 0.01, 0.005);
  });
}

TEST(Progress, CountsOnTheRefinementOfManyRightHandSidesAndOfOneThatIsOverdue) {
  pb::Job job;
  job.set_n(4000), job.set_rhs_count(1), job.mutable_progress()->set_workers(8);
  const Seconds for_one = job::refinement_left(job, {});
  EXPECT_GT(job::refinement_left(job, 100 * for_one), 10 * for_one);
  job.set_rhs_count(4000);
  EXPECT_GT(job::refinement_left(job, {}), 10 * for_one);
}

}  // namespace
}  // namespace farsolve::node
