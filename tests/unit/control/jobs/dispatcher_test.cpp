#include <gmock/gmock.h>

#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

constexpr Index kEndless = 1'000'000;

TEST(Dispatcher, RunsOneJobAtATimeInTurnsWithoutDelay) {
  Cluster cluster;
  cluster.run([&] {
    cluster.submit("a1", "ann-1", 20, "ann");
    EXPECT_TRUE(eventually([&] { return !cluster.runs.empty(); }, Seconds(0.1)));
    cluster.submit("a1", "ann-2", 2, "ann");
    cluster.submit("a1", "ann-3", 2, "ann");
    cluster.submit("b1", "bob-1", 2, "bob");
    ASSERT_TRUE(cluster.reaches("c1", "ann-3", pb::SOLVED));
    ASSERT_EQ(cluster.runs.size(), 4);
    EXPECT_EQ(cluster.runs[2].job, "bob-1");
    for (const int i : {1, 2, 3}) {
      const Seconds gap = cluster.runs[i].began - *cluster.runs[i - 1].ended;
      EXPECT_THAT(gap.count(), testing::AllOf(testing::Ge(0), testing::Lt(0.15)));
    }
  });
}

TEST(Dispatcher, ASuccessorResumesTheRunningJobBeforeOthers) {
  Cluster cluster;
  cluster.run([&] {
    const std::string holder = cluster.coordinator();
    const std::string via = cluster.far_from(holder);
    cluster.submit(via, "first", 30, "ann");
    ASSERT_TRUE(cluster.reaches(via, "first", pb::RUNNING));
    cluster.submit(via, "second", 1, "bob");
    cluster.world.node(holder).crash();
    ASSERT_TRUE(cluster.reaches(via, "second", pb::SOLVED));
    EXPECT_EQ(cluster.runs.at(1).job, "first");
    EXPECT_NE(cluster.runs.at(1).worker, holder);
  });
}

TEST(Dispatcher, ADeposedCoordinatorStopsWhenItWakes) {
  Cluster cluster;
  cluster.run([&] {
    Node& holder = cluster.world.node(cluster.coordinator());
    cluster.submit("a1", "j", kEndless);
    ASSERT_TRUE(cluster.reaches("a1", "j", pb::RUNNING));
    holder.pause();
    ASSERT_TRUE(eventually([&] { return cluster.runs.size() == 2; }));
    holder.resume();
    sleep_for(Seconds(5));
    for (const auto& run : cluster.runs) EXPECT_EQ(run.ended.has_value(), run.worker == holder.name());
  });
}

TEST(Dispatcher, CancellingAJobStartsTheNext) {
  Cluster cluster;
  cluster.run([&] {
    cluster.submit("a1", "long", kEndless);
    cluster.submit("a1", "short", 1);
    ASSERT_TRUE(cluster.reaches("a1", "long", pb::RUNNING));
    cluster.on("b2", [](Worker& worker) { return worker.jobs.update("long", become(pb::CANCELLED)); })
        .value();
    EXPECT_TRUE(eventually([&] { return cluster.runs.back().job == "short"; }, Seconds(0.5)));
  });
}

TEST(Dispatcher, AJobOutlastsASplitIntoHalves) {
  Cluster cluster;
  cluster.run([&] {
    cluster.submit("a1", "j", 30);
    ASSERT_TRUE(cluster.reaches("a1", "j", pb::RUNNING));
    cluster.world.partition({"a", "b"});
    sleep_for(Seconds(60));
    EXPECT_EQ(refusal(cluster.job("a1", "j")), Code::unavailable);
    cluster.world.heal();
    EXPECT_TRUE(cluster.reaches("a1", "j", pb::SOLVED));
  });
}

TEST(Dispatcher, OutagesAreRetriedForEverButAHopelessJobFails) {
  Cluster cluster;
  cluster.run([&] {
    cluster.sabotage = error(Code::unavailable, "Later.");
    cluster.submit("a1", "j", 1);
    ASSERT_TRUE(eventually([&] { return cluster.runs.size() > 20; }));
    EXPECT_EQ(cluster.job("a1", "j")->state(), pb::QUEUED);
    cluster.sabotage = error(Code::corrupt, "The input is lost.");
    ASSERT_TRUE(cluster.reaches("a1", "j", pb::FAILED));
    EXPECT_EQ(cluster.job("a1", "j")->reason(), "The input is lost.");
  });
}

TEST(Dispatcher, OnlyAnUntouchedUploadExpiresWhateverTheClocksSay) {
  Cluster cluster;
  cluster.settings.upload_expiry_s = 20;
  cluster.run([&] {
    cluster.world.node(cluster.coordinator()).skew_clock(Seconds(86400));
    for (const char* id : {"idle", "busy"}) {
      cluster.on("a1", [&](Worker& worker) { return worker.jobs.create(job_named(id, pb::UPLOADING)); })
          .value();
    }
    for (int elapsed_s = 0; elapsed_s < 60; elapsed_s += 5) {
      EXPECT_TRUE(elapsed_s >= 20 || cluster.job("a1", "idle"));
      cluster.on("c1", [](Worker& worker) { return worker.jobs.touch("busy"); }).value();
      sleep_for(Seconds(5));
    }
    EXPECT_TRUE(cluster.job("a1", "busy"));
    EXPECT_EQ(refusal(cluster.job("a1", "idle")), Code::not_found);
  });
}

}  // namespace
}  // namespace farsolve::control
