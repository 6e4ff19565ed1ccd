#include <gmock/gmock.h>

#include "control/jobs/provisional.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

// Two matrices of 32 parts, with the same b.
class Declarations : public testing::Test {
 protected:
  Declarations() {
    other.rhs = own.rhs;
    other.submission.rhs_parts = own.submission.rhs_parts;
    cluster.settings.defer_parity_from_n = 0;
  }

  void send(const System& system, Index first, Index end, bool declares, Sender sender = {}) {
    cluster
        .at("a1",
            [&](Worker& worker) {
              return capture([&] {
                worker.uploads().create("job", system.submission.shape, "", {}, {}, sender).value();
                worker.uploads().put_rhs_part(system.rhs).value();
                for (Part part : std::span(system.parts).subspan(first, end - first)) {
                  part.declares = declares;
                  worker.uploads().put_matrix_part(part).value();
                }
              });
            })
        .value();
  }

  Result<pb::Job> commit_without_digests() {
    Submission unnamed = own.submission;
    unnamed.matrix_parts.reset();
    return cluster.at("c2", [&](Worker& worker) { return worker.uploads().commit(unnamed); });
  }

  void expect_refusal(Code code, const std::string& words) {
    const auto job = commit_without_digests();
    ASSERT_FALSE(job);
    EXPECT_EQ(job.error().code, code);
    EXPECT_THAT(job.error().message, HasSubstr(words));
  }

  Cluster cluster{1};
  System own{"job", 640, 1}, other{"job", 640, 2};
};

TEST_F(Declarations, ACommitDoesNotTakeTheJobOfARivalWithTheSameB) {
  cluster.run([&] {
    send(own, 0, 32, true), send(other, 0, 32, false);
    cluster.commit("a1", other).value();
    expect_refusal(Code::conflict, "taken");
  });
}

TEST_F(Declarations, NorThatOfARivalWhoseRowsWereAssembledFirst) {
  cluster.run([&] {
    send(other, 0, 32, true);
    const Completion seen = cluster.at("a1", [](Worker& w) { return w.uploads().assemble("job"); }).value();
    send(own, 0, 32, true);
    other.submission.assembly = seen.assembly;
    cluster.commit("a1", other).value();
    expect_refusal(Code::conflict, "taken");
  });
}

TEST_F(Declarations, NorOnceTheCacheHasDroppedThem) {
  cluster.settings.cache_retention_s = 60;
  cluster.run([&] {
    send(other, 0, 32, true);
    const Completion seen = cluster.at("a1", [](Worker& w) { return w.uploads().assemble("job"); }).value();
    send(own, 0, 32, true);
    other.submission.assembly = seen.assembly;
    cluster.commit("a1", other).value();
    cluster.result("a1", "job").value();
    ASSERT_TRUE(world::eventually([&] {
      sleep_for(Seconds(10));
      return cluster.at("a1", [](Worker& w) { return w.store().inventory(bucket_name("declared", "job")); })
          ->empty();
    }));
    expect_refusal(Code::conflict, "taken");
  });
}

TEST_F(Declarations, ACommitIsRepeatedWhoeverCommittedTheSameNumbersFirst) {
  cluster.run([&] {
    send(own, 0, 32, true);
    cluster.commit("a1", own).value();
    EXPECT_TRUE(commit_without_digests());
  });
}

TEST_F(Declarations, AnAbandonedSubmissionFillsNoGapUntilASenderDeclaresTheSameRows) {
  cluster.run([&] {
    send(own, 0, 16, false), send(own, 16, 32, true);
    expect_refusal(Code::invalid, "parts 0-15 of A are missing");
    Declaration declaration;
    for (Index part = 0; part < 16; ++part) declaration.digests[part] = own.parts[part].digest;
    cluster.at("b1", [&](Worker& w) { return w.uploads().declare_parts("job", {640}, declaration); }).value();
    EXPECT_TRUE(commit_without_digests());
    EXPECT_TRUE(commit_without_digests());
  });
}

TEST_F(Declarations, ARealAndAComplexMatrixOfOneSizeAreAConflict) {
  cluster.run([&] {
    send(own, 0, 32, true);
    const Declaration rival{.digests = {{0, other.parts[0].digest}}};
    cluster
        .at("b1",
            [&](Worker& w) {
              return w.uploads().declare_parts("job", {640, pb::COMPLEX128}, rival);
            })
        .value();
    expect_refusal(Code::conflict, "both a real and a complex");
  });
}

TEST_F(Declarations, AnOlderPartDoesNotPassForOneThatIsLost) {
  cluster.run([&] {
    send(other, 0, 1, true, {.rereadable = true}), send(own, 0, 32, true, {.rereadable = true});
    cluster
        .at("a1",
            [&](Worker& worker) {
              return worker.store().erase({bucket_name("matrix", "job"), 0, own.parts[0].digest}), Status();
            })
        .value();
    sleep_for(Seconds(30));
    expect_refusal(Code::conflict, "parts 0 of A were uploaded with different numbers");
  });
}

TEST_F(Declarations, AnIdThatHasComeFreeTakesNothingOfItsEarlierSenders) {
  cluster.run([&] {
    send(other, 0, 32, true, {.rereadable = true, .stays = true});
    other.submission.rereadable = true;
    ASSERT_TRUE(cluster.commit("a1", other)->has_provisional());
    const auto unbind = [](pb::Job& job) { return control::unbind(job), Status(); };
    EXPECT_TRUE(cluster.at("a1", [&](Worker& w) { return w.table().update("job", unbind); })->senders_stay());
    expect_refusal(Code::invalid, "parts 0-31 of A are missing");
  });
}

}  // namespace
}  // namespace farsolve::node
