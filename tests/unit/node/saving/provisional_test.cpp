#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "scheduler/memory_model.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class Provisional : public testing::Test {
 protected:
  Provisional() {
    system.submission.rereadable = true;
    system.submission.options.set_method(pb::LOW_RANK);
    cluster.settings.defer_parity_from_n = 0;
  }

  Result<pb::Job> submit(const System& submitted) {
    return cluster.at("a1", [&](Worker& worker) {
      return capture([&] {
        worker.uploads().create("job", submitted.submission.shape, "", {}, {}, {true}).value();
        worker.uploads().put_rhs_part(submitted.rhs).value();
        // The job may be acknowledged as soon as the lost parts are back. A client then goes on to its
        // commit.
        for (const Part& part : submitted.parts) {
          const auto put = worker.uploads().put_matrix_part(part);
          if (!put && put.error().code == Code::conflict && !job().has_provisional()) break;
          put.value();
        }
        return worker.uploads().commit(submitted.submission).value();
      });
    });
  }

  pb::Job job() {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all()).at(0)).job();
  }

  void wipe_holders_of_first_part() {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      const auto holds = [&](Worker& worker) {
        return Result(worker.store().has_piece_of(job().matrix().bucket(), 0));
      };
      if (cluster.at(name, holds).value())
        cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    }
  }

  Cluster cluster{1};
  System system{"job", 160, 1, "dam"};
};

TEST_F(Provisional, AJobThatIsSolvedAsItsMatrixIsLostKeepsItsIdAndWaitsQuietlyForItsClient) {
  cluster.run([&] {
    ASSERT_TRUE(submit(system)->has_provisional());
    while (job().state() != pb::SOLVED) sleep_for(Seconds(0.005));
    wipe_holders_of_first_part();
    const Index tries_before = probe_counts()["node.acknowledgement_failed"];
    sleep_for(Seconds(600));
    EXPECT_THAT(probe_counts()["node.acknowledgement_failed"] - tries_before,
                testing::AllOf(testing::Gt(0), testing::Lt(30)));
    EXPECT_TRUE(job().state() == pb::SOLVED && job().has_provisional());
    EXPECT_TRUE(cluster.result("a1", "job"));

    EXPECT_EQ(submit(System("job", 160, 2)).error().code, Code::conflict);
    EXPECT_FALSE(submit(system)->has_provisional());
  });
}

TEST_F(Provisional, OnTightWorkersAJobThatGoesDenseLaterWaitsForItsParity) {
  System dense("job", 320, 1);
  dense.submission.rereadable = true;
  cluster.settings.low_rank_from_n = 300;
  cluster.memory = scheduler::memory_needed(dense.submission.shape.matrix_size(), 8) / 8 + 100 * kMiB;
  cluster.run([&] {
    ASSERT_TRUE(submit(dense)->has_provisional());
    while (job().attempts_size() < 2 && !control::has_ended(job().state())) sleep_for(Seconds(0.001));
    const pb::Job seen = job();
    ASSERT_EQ(seen.attempts_size(), 2);
    ASSERT_EQ(seen.attempts(0).method(), pb::LOW_RANK);
    ASSERT_EQ(seen.attempts(1).method(), pb::DENSE);
    EXPECT_FALSE(seen.has_provisional());
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_F(Provisional, AJobThatWasAcknowledgedAfterItsEndStaysSoAndKeepsItsResultIfTheVotersForgetThat) {
  cluster.leave_no_room_for_parity_of_caches();
  cluster.run([&] {
    ASSERT_TRUE(submit(system)->has_provisional());
    while (job().state() != pb::SOLVED) sleep_for(Seconds(0.005));
    wipe_holders_of_first_part();
    const std::string answer = cluster.result("a1", "job").value();
    sleep_for(Seconds(60));
    const auto old = cluster.etcd.snapshot();
    ASSERT_TRUE(job().has_provisional());
    ASSERT_FALSE(submit(system)->has_provisional());

    wipe_holders_of_first_part();
    cluster.etcd.roll_back(old);
    sleep_for(Seconds(600));
    EXPECT_EQ(cluster.result("d1", "job").value(), answer);
    EXPECT_FALSE(job().has_provisional());
    EXPECT_EQ(cluster.commit("a1", System("job", 160, 2)).error().code, Code::conflict);
    EXPECT_FALSE(cluster.commit("a1", system)->has_provisional());
  });
}

}  // namespace
}  // namespace farsolve::node
