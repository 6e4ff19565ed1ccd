// A run whose upload is known to hold other numbers never becomes a job's matrix.

#include <gtest/gtest.h>

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// Two matrices under one name.
class SpoiledRuns : public testing::Test {
 protected:
  SpoiledRuns() { first.submission.matrix_parts.reset(); }

  void send_other_numbers() {
    cluster.at("b1", [&](Worker& worker) { return worker.uploads().put_matrix_part(second.parts[0]); })
        .value();
  }

  void lose_other_numbers() {
    const auto erase = [&](Worker& worker) {
      return worker.store().erase({bucket_of(worker, "matrix", "job"), 0, second.parts[0].digest}), Status();
    };
    cluster.at("a1", erase).value();
    sleep_for(Seconds(2));
  }

  Cluster cluster{1};
  System first = System("job", 160, 1).in_run("run"), second = System("job", 160, 2).in_run("run");
};

TEST_F(SpoiledRuns, StayConflictsThoughTheSecondVersionIsLostAndTheVotersForgetIt) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    const auto old = cluster.etcd.snapshot();
    send_other_numbers();
    lose_other_numbers();
    EXPECT_EQ(cluster.commit("a1", first).error().code, Code::conflict);
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    EXPECT_EQ(cluster.commit("a1", first).error().code, Code::conflict);
  });
}

TEST_F(SpoiledRuns, AreConflictsIfTheSecondVersionComesAfterTheCommitHasLooked) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    first.submission.matrix_parts =
        cluster.at("a1", [](Worker& worker) { return worker.uploads().assemble("job", run_called("run")); })
            ->digests;
    first.submission.assembled = true;
    send_other_numbers();
    EXPECT_EQ(cluster.commit("a1", first).error().code, Code::conflict);
  });
}

TEST_F(SpoiledRuns, AreConflictsThoughWorkersAreDownAndTheVotersForgetTheSecondVersion) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    const auto old = cluster.etcd.snapshot();
    send_other_numbers();
    for (const char* name : {"b1", "b2", "c1"}) cluster.world.node(name).crash();
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    const Result<pb::Job> job = cluster.commit("a1", first);
    ASSERT_FALSE(job);
    EXPECT_EQ(job.error().code, Code::conflict) << job.error().message;
  });
}

TEST_F(SpoiledRuns, ThatWereAbortedGiveNoRowsThoughTheVotersForgetThat) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    const auto old = cluster.etcd.snapshot();
    const auto abort = [](Worker& worker) {
      return worker.uploads().abort("job", worker.table().get("job")->uploads(0).number());
    };
    cluster.at("a1", abort).value();
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    const Result<pb::Job> job = cluster.commit("a1", first);
    ASSERT_FALSE(job);
    EXPECT_EQ(job.error().code, Code::invalid) << job.error().message;
    cluster.upload("a1", first).value();
    EXPECT_TRUE(cluster.commit("a1", first));
  });
}

TEST_F(SpoiledRuns, ThatWereEndedGiveNoRowsThoughTheVotersForgetThat) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    const auto old = cluster.etcd.snapshot();
    cluster.at("a1", [](Worker& worker) { return worker.uploads().end_run("job", run_called("run")); })
        .value();
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    const Result<pb::Job> job = cluster.commit("a1", first);
    EXPECT_TRUE(!job && job.error().code == Code::invalid);
  });
}

TEST_F(SpoiledRuns, KeepTheRoundingOfASenderThatTheVotersForget) {
  cluster.run([&] {
    cluster.upload("a1", first).value();
    const auto old = cluster.etcd.snapshot();
    const auto join = [&](Worker& worker) {
      return worker.uploads().create("job", {160}, {}, {}, {},
                                     {.run = run_called("run"), .rounding = 0x1p-23});
    };
    cluster.at("b1", join).value();
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(60));
    const pb::Job job = cluster.commit("a1", first).value();
    EXPECT_EQ(job.matrix().rounding(), 0x1p-23);
    EXPECT_TRUE(job.matrix().looks_rounded());
  });
}

TEST(WholeSubmissions, AreTakenIntoAnUploadOfAnEarlierGeneration) {
  Cluster cluster(1);
  const System system("job", 20, 1);
  std::vector<Buffer> numbers;
  for (const Part& part : system.parts) numbers.push_back(part.bytes);
  numbers.push_back(system.rhs.bytes);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    sleep_for(Seconds(60));
    const auto submit = [&](Worker& w) {
      return w.uploads().submit(system.submission, concatenate(numbers), {});
    };
    EXPECT_TRUE(cluster.at("a1", submit));
  });
}

TEST(Drains, ThatTheWorkersHaveNotConfirmedAreNotReportedAsDone) {
  Cluster cluster(1);
  cluster.run([&] {
    const std::vector<std::string> away{"b1", "b2", "c1", "c2", "d1"};
    const auto drain = [](Worker& worker) { return worker.members().set_draining("d2", true); };
    for (const std::string& name : away) cluster.world.node(name).crash();
    const Status unconfirmed = cluster.once_at("a1", drain);
    ASSERT_FALSE(unconfirmed);
    EXPECT_EQ(unconfirmed.error().code, Code::unavailable);
    sleep_for(Seconds(60));
    for (const std::string name : {"b1", "b1", "b2"}) {
      bool is_on_record = name == "b1";
      cluster
          .once_at("a1", [&](Worker& worker) { return worker.members().remove(name, {}, {}, &is_on_record); })
          .value();
      EXPECT_EQ(is_on_record, name == "b2");  // three of six can confirm
    }
    for (const std::string& name : away) cluster.world.node(name).restart();
    EXPECT_TRUE(world::eventually([&] { return cluster.formed(); }));
    EXPECT_TRUE(cluster.once_at("a1", drain));
  });
}

}  // namespace
}  // namespace farsolve::node
