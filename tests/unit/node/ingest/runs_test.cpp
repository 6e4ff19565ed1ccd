// Rows count only for a commit of their own run.

#include <gmock/gmock.h>

#include "control/jobs/provisional.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

// Two matrices of 32 parts, with the same b.
class Runs : public testing::Test {
 protected:
  Runs() {
    other.rhs = own.rhs;
    other.submission.rhs_parts = own.submission.rhs_parts;
    name_runs("own", "other");
    cluster.settings.defer_parity_from_n = 0;
  }

  void name_runs(const std::string& of_own, const std::string& of_other) {
    own = own.in_run(of_own), other = other.in_run(of_other);
  }

  // Returns the number of the upload.
  std::uint64_t send(const System& system, Index first, Index end, bool rereadable = false) {
    const auto send_all = [&](Worker& worker) {
      return capture([&] {
        const Sender sender{rereadable, system.submission.run};
        const auto plan = worker.uploads().create("job", system.submission.shape, "", {}, {}, sender).value();
        worker.uploads().put_rhs_part(system.rhs).value();
        for (Index p = first; p < end; ++p) worker.uploads().put_matrix_part(system.parts[p]).value();
        return plan.upload.number();
      });
    };
    return cluster.at("a1", send_all).value();
  }

  static pb::Share share_of(const System& system, Index first, Index end) {
    pb::Share share;
    RunningDigest digest;
    for (Index p = first; p < end; ++p) share.add_parts(p), digest.add(system.parts[p].digest);
    share.set_digest(digest.finish());
    return share;
  }

  static PieceRecord rows_of(const Part& part, Index first, Index rows) {
    const Index n = part.shape.n;
    const MatrixPiece piece{part.shape.parts().first_row(part.index) + first, rows,
                            StridedRange::consecutive(0, n)};
    const Buffer numbers = part.bytes.slice(first * n * kNumberBytes, rows * n * kNumberBytes);
    return PieceRecord::seal(piece,
                             concatenate(std::vector{Buffer::allocate(PieceRecord::kHeaderSize), numbers}));
  }

  void stay(Scope& senders, const pb::Share& share) {
    senders.spawn([this, share] {
      const auto report = [&](Worker& worker) {
        return capture([&] {
          worker.uploads().hear_sender(worker.table().peek("job").value(), {"job", {640}}, share).value();
        });
      };
      for (;; sleep_for(Seconds(2))) std::ignore = cluster.at("d1", report);
    });
  }

  Result<pb::Job> commit_run(System system) {
    system.submission.matrix_parts.reset();
    return cluster.commit("c2", system);
  }

  Result<pb::Job> compare(const std::string& run, const pb::Share& share) {
    return cluster.at("b1", [&](Worker& w) {
      return w.uploads().compare({"job", {640}, run_called(run)}, share);
    });
  }

  void expect_refusal(Code code, const std::string& words) {
    const auto job = commit_run(own);
    ASSERT_FALSE(job);
    EXPECT_EQ(job.error().code, code);
    EXPECT_THAT(job.error().message, HasSubstr(words));
  }

  // The second commit names the digests.
  void expect_own_matrix() {
    EXPECT_TRUE(commit_run(own));
    EXPECT_TRUE(cluster.commit("a1", own));
  }

  bool is_collected(std::uint64_t upload) {
    const auto look = [&](Worker& w) {
      return w.store().inventory(bucket_name("matrix", "job", upload), store::Redundancy::full,
                                 store::Pin::no);
    };
    return world::eventually([&] { return sleep_for(Seconds(5)), cluster.at("a1", look)->empty(); });
  }

  Cluster cluster{1};
  System own{"job", 640, 1}, other{"job", 640, 2};
};

TEST_F(Runs, AnEarlierRunsRowsFillNoGapAndBlockNothing) {
  cluster.run([&] {
    const auto earlier = send(other, 0, 32);
    send(own, 16, 32);
    expect_refusal(Code::invalid, "parts 0-15 of A are missing");
    send(own, 0, 16);
    expect_own_matrix();
    EXPECT_TRUE(is_collected(earlier));
  });
}

TEST_F(Runs, TwoMayTakeTurnsAndTheFirstCommitWins) {
  cluster.run([&] {
    send(other, 0, 16), send(own, 0, 16), send(other, 16, 32), send(own, 16, 32);
    commit_run(other).value();
    EXPECT_TRUE(cluster.commit("a1", other));
    expect_refusal(Code::conflict, "taken");
  });
}

TEST_F(Runs, ACommitDoesNotTakeTheJobOfARivalThatNamedItsParts) {
  name_runs("own", "own");
  cluster.run([&] {
    send(own, 0, 32), send(other, 0, 32);
    expect_refusal(Code::conflict, "parts 0-31 of A were uploaded with different numbers");
    cluster.commit("a1", other).value();
    expect_refusal(Code::conflict, "taken");
  });
}

TEST_F(Runs, OnlyTheJobsOwnRunRepeatsItsCommitOnceTheCacheIsGone) {
  cluster.settings.cache_retention_s = 10;
  cluster.run([&] {
    send(own, 0, 32);
    const auto sealed = send(other, 0, 32);
    commit_run(other).value();
    cluster.result("a1", "job").value();
    sleep_for(Seconds(600));
    ASSERT_TRUE(is_collected(sealed));
    expect_refusal(Code::conflict, "taken");
    EXPECT_TRUE(commit_run(other));
  });
}

TEST_F(Runs, ANameThatIsUsedAgainForOtherNumbersNoLongerStandsForTheJob) {
  cluster.run([&] {
    send(own, 0, 32);
    commit_run(own).value();
    EXPECT_TRUE(compare("own", share_of(own, 3, 9)));
    EXPECT_FALSE(compare("other", share_of(other, 3, 9)));
    expect_own_matrix();
    EXPECT_FALSE(compare("own", share_of(other, 3, 9)));
    expect_refusal(Code::conflict, "taken");
    EXPECT_TRUE(cluster.commit("a1", own));
  });
}

TEST_F(Runs, ANamedOneHasOneShape) {
  cluster.run([&] {
    send(own, 0, 32);
    for (const Shape& shape : {Shape{641}, Shape{640, 1, pb::COMPLEX128}}) {
      const auto open = [&](Worker& w) {
        return w.uploads().create("job", shape, "", "", "", {.run = run_called("own")});
      };
      EXPECT_THAT(cluster.at("b1", open).error().message, HasSubstr("another run"));
    }
    expect_own_matrix();
  });
}

TEST_F(Runs, AnAbortVoidsOneUploadHoweverOftenItIsRepeated) {
  name_runs("own", "own");
  cluster.run([&] {
    const auto first = send(other, 0, 32);
    const auto abort = [&](Worker& worker) { return worker.uploads().abort("job", first); };
    cluster.at("a1", abort).value();
    expect_refusal(Code::invalid, "parts 0-31 of A are missing");
    send(own, 0, 32);
    cluster.at("b1", abort).value();
    EXPECT_TRUE(is_collected(first));
    expect_own_matrix();
  });
}

TEST_F(Runs, ManyPrivateOnesDoNotPushOutANamedOne) {
  cluster.run([&] {
    send(own, 0, 32);
    const auto oldest = send(other.in_run("~first"), 0, 1);
    for (int i = 0; i < kMostUploads; ++i) send(other.in_run(fmt::format("~{}", i)), 0, 1);
    EXPECT_TRUE(is_collected(oldest));
    expect_own_matrix();
  });
}

TEST_F(Runs, WithoutANameRowsCountOnlyWhileTheirSenderIsThere) {
  name_runs("", "");
  cluster.run([&] {
    Scope senders;
    send(own, 0, 32);
    stay(senders, share_of(own, 16, 32));
    expect_refusal(Code::invalid, "rows 0-319 of A (counting from 0) have no sender");
    stay(senders, share_of(own, 0, 16));
    expect_own_matrix();
  });
}

// In these two, what the sender has sent of part 0 is lost without a trace.
TEST_F(Runs, AnOlderPartDoesNotPassForOneThatIsLost) {
  name_runs("", "");
  cluster.run([&] {
    Scope senders;
    send(other, 0, 1), send(own, 1, 32);
    stay(senders, share_of(own, 0, 32));
    expect_refusal(Code::conflict, "different numbers");
  });
}

TEST_F(Runs, NorForAPieceThatIsLost) {
  name_runs("", "");
  cluster.run([&] {
    send(own, 0, 32);
    for (const System* system : {&other, &own}) {
      Scope senders;
      pb::Share top, bottom = share_of(own, 1, 32);
      top.set_piece_headers(std::string(rows_of(system->parts[0], 0, 7).copy_of_header().bytes().view()));
      bottom.set_piece_headers(std::string(rows_of(own.parts[0], 7, 13).copy_of_header().bytes().view()));
      stay(senders, top), stay(senders, bottom);
      system == &own ? expect_own_matrix() : expect_refusal(Code::conflict, "different numbers");
    }
  });
}

TEST_F(Runs, AnIdThatHasComeFreeTakesNothingOfItsEarlierSenders) {
  name_runs("", "");
  cluster.run([&] {
    send(other, 0, 32, true);
    other.submission.rereadable = true;
    ASSERT_TRUE(cluster.commit("a1", other)->has_provisional());
    const auto unbind = [](pb::Job& job) { return control::unbind(job), Status(); };
    cluster.at("a1", [&](Worker& w) { return w.table().update("job", unbind); }).value();
    expect_refusal(Code::invalid, "rows 0-639 of A (counting from 0) have no sender");
  });
}

TEST_F(Runs, AWorkerThatWakesLateErasesNothingOfTheJobThatHasTheIdByThen) {
  cluster.run([&] {
    send(own, 0, 32, true), send(other, 0, 32, true);
    other.submission.rereadable = true;
    ASSERT_TRUE(cluster.commit("a1", other)->has_provisional());
    sleep_for(Seconds(0.001));
    cluster.world.node("a1").pause();
    const auto unbind = [](pb::Job& job) { return control::unbind(job), Status(); };
    cluster.at("b1", [&](Worker& w) { return w.table().update("job", unbind); }).value();
    cluster.upload("b1", own).value();
    EXPECT_EQ(cluster.commit("b1", own).error().code, Code::conflict);
    other.submission.rereadable = false;
    cluster.upload("b1", other).value();
    const pb::Job job = cluster.commit("b1", other).value();
    ASSERT_FALSE(job.has_provisional());

    cluster.world.node("a1").resume();
    sleep_for(Seconds(30));
    EXPECT_EQ(cluster.at("b1", [&](Worker& w) { return w.store().inventory(job.matrix().bucket()); })->size(),
              32u);
  });
}

TEST_F(Runs, SharesByHomeStayWhenWorkersComeAndGo) {
  const auto plan = [&] {
    const Sender sender{.run = run_called("own"), .by_homes = true};
    return cluster.at("a1", [&](Worker& w) { return w.uploads().create("job", {640}, "", "", "", sender); })
        .value();
  };
  cluster.run([&] {
    const UploadPlan first = plan();
    ASSERT_EQ(first.upload.homes_size(), 8);
    cluster.world.node("b1").crash();
    ASSERT_TRUE(world::eventually([&] { return plan().homes != first.homes; }));
    EXPECT_EQ(plan().upload.SerializeAsString(), first.upload.SerializeAsString());
  });
}

}  // namespace
}  // namespace farsolve::node
