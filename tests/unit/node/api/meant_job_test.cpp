// Requests that name only an id, where that has come to stand for another job.

#include "control/jobs/job_record.hpp"
#include "control/jobs/provisional.hpp"
#include "tests/unit/node/api/operated_cluster.hpp"

namespace farsolve::node {
namespace {

class MeantJob : public OperatedCluster {
 protected:
  // Nothing if it succeeds.
  std::optional<Code> refusal_of(const std::string& method, const std::string& target,
                                 const std::string& body = {}) {
    const auto reply = cluster.at("a1", [&](Worker&) {
      HttpRequest request{.method = method, .token = kToken, .content_length = std::ssize(body)};
      request.read_body = [&] { return Buffer::copy_of(body); };
      request.check_client_waits = [] {};
      parse_target(target, request);
      return capture([&] { apis.at("a1")->handle(request); });
    });
    return reply ? std::nullopt : std::optional(reply.error().code);
  }

  pb::Job solve(const System& system) {
    cluster.upload("a1", system).value();
    const pb::Job job = cluster.commit("a1", system).value();
    cluster.result("a1", job.id()).value();
    return job;
  }

  void fill(bool is_full) {
    for (const auto& [name, api] : apis) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(is_full ? drive.space().total : 0);
    }
  }

  void commit_on_one_copy(System system, bool loses_it) {
    const std::string& id = system.submission.job_id;
    system.submission.rereadable = true;
    const auto commit = [&](Worker& worker) {
      worker.uploads().create(id, system.submission.shape, {}, {}, {}, {.rereadable = true}).value();
      for (const Part& part : system.parts) worker.uploads().put_matrix_part(part).value();
      worker.uploads().put_rhs_part(system.rhs).value();
      ASSERT_TRUE(worker.uploads().commit(system.submission)->has_provisional());
      if (loses_it)
        worker.table().update(id, [](pb::Job& job) { return control::unbind(job), Status(); }).value();
    };
    cluster.at("a1", [&](Worker& worker) { return capture([&] { commit(worker); }); }).value();
  }
};

TEST_F(MeantJob, ALateCopyOfARequestThatFoundNoJobEndsNoLaterOne) {
  run([&] {
    for (const auto& [method, suffix] : {std::pair("DELETE", ""), {"POST", "/cancel"}}) {
      const std::string id = method, target = "/v1/jobs/" + id + suffix;
      EXPECT_EQ(refusal_of(method, target), Code::not_found);
      cluster.upload("a1", System(id, 20, 1)).value();
      EXPECT_EQ(refusal_of(method, target), Code::conflict);
      const Json job = send("GET", "/v1/jobs/" + id);
      EXPECT_EQ(job["state"], "uploading");
      EXPECT_FALSE(refusal_of(method, target + "?created_at_s=" + job["created_at_s"].dump()));

      cluster.upload("a1", System("other" + id, 20, 1)).value();
      EXPECT_FALSE(refusal_of(method, "/v1/jobs/other" + id + suffix));
    }
  });
}

TEST_F(MeantJob, ALateCopyThatOutlivesTheVotersEndsNoLaterJob) {
  run([&] {
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::not_found);
    for (int i = 0; i < 2; ++i) cluster.etcd.rebuild(), sleep_for(Seconds(120));
    for (const char* id : {"job", "other"}) cluster.upload("a1", System(id, 20, 1)).value();
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::conflict);
    EXPECT_FALSE(refusal_of("DELETE", "/v1/jobs/other"));
  });
}

TEST_F(MeantJob, ALateCopyFromFullDisksEndsNoJobAfterARecoveryWithTheVoters) {
  run([&] {
    const auto list_of = [](const std::string& id) { return checksum(sha256(id)) % 512; };
    std::string earlier = "earlier";
    for (int i = 0; list_of(earlier) != list_of("job"); ++i) earlier = fmt::format("earlier{}", i);
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/" + earlier), Code::not_found);
    fill(true);
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::no_space);
    fill(false), cluster.etcd.roll_back(cluster.etcd.snapshot()), sleep_for(Seconds(120));
    for (const std::string& id : {earlier, std::string("job")}) {
      cluster.upload("a1", System(id, 20, 1)).value();
      EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/" + id), Code::conflict) << id;
    }
  });
}

TEST_F(MeantJob, OnFullDisksARequestHearsThatThereIsNoJobOnlyOnceItsLateCopyIsHarmless) {
  run([&] {
    fill(true);
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job?created_at_s=0"), Code::not_found);
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::no_space);
    fill(false);
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::not_found);
    cluster.etcd.rebuild(), sleep_for(Seconds(120));
    cluster.upload("a1", System("job", 20, 1)).value();
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::conflict);
  });
}

TEST_F(MeantJob, AnIdThatHadOtherInputInAnEarlierReleaseGivesItsResultOnlyToWhoeverNamesOne) {
  run([&] {
    const pb::Job job = solve(System("taken", 64, 2));
    const auto note_former = [&](const Digest& input) {
      const std::string key = control::former_inputs_prefix("taken") + to_hex(input);
      cluster.at("a1", [&](Worker& worker) { return worker.etcd().commit({.puts = {{key, ""}}}); }).value();
    };
    note_former(job.input_digest());
    EXPECT_FALSE(refusal_of("GET", "/v1/jobs/taken/result"));
    note_former(sha256("other numbers"));
    EXPECT_EQ(refusal_of("GET", "/v1/jobs/taken/result"), Code::conflict);
    EXPECT_FALSE(refusal_of("GET", "/v1/jobs/taken/result?input=" + to_hex(job.input_digest())));
  });
}

TEST_F(MeantJob, AnIdWhoseInputIsLostAfterItsCommitTakesThatInputAndNoOther) {
  cluster.settings.defer_parity_from_n = 0;
  cluster.settings.upload_expiry_s = 60;
  run([&] {
    for (const std::string id : {"open", "expired", "forgotten"}) {
      commit_on_one_copy(System(id, 64, 1), id != "forgotten");
      if (id == "forgotten") cluster.etcd.rebuild();
      if (id != "open") {
        sleep_for(Seconds(200));
        EXPECT_EQ(refusal_of("GET", "/v1/jobs/" + id), Code::not_found) << id;
      }
      const System other(id, 64, 2);
      cluster.upload("a1", other).value();
      const auto refused = cluster.commit("a1", other);
      ASSERT_FALSE(refused) << id;
      EXPECT_EQ(refused.error().code, Code::conflict);
      solve(System(id, 64, 1));
      EXPECT_FALSE(refusal_of("GET", "/v1/jobs/" + id + "/result"));
    }
  });
}

TEST_F(MeantJob, ACommitThatIsOnRecordCanBeRepeatedOnFullDisks) {
  cluster.settings.defer_parity_from_n = 0;
  run([&] {
    System system("job", 64, 1);
    commit_on_one_copy(system, false);
    fill(true), system.submission.rereadable = true;
    const auto again =
        cluster.once_at("a1", [&](Worker& w) { return w.uploads().commit(system.submission); });
    EXPECT_TRUE(again) << again.error().message;
  });
}

// The opening asks for the lost parts, and that write reads the job anew.
TEST_F(MeantJob, AJobThatIsDeletedWhileItIsOpenedAgainIsAConflict) {
  run([&] {
    std::set<std::optional<Code>> replies;
    for (int step = 0; step < 40; ++step) {
      System system(fmt::format("job{}", step), 20, 1);
      system.submission.options.set_keep_s(86400);
      const pb::Job job = solve(system);
      const auto lose_a_part = [&](Worker& worker) {
        return worker.store().erase({job.matrix().bucket(), 0, system.parts[0].digest}), Status();
      };
      cluster.at("a1", lose_a_part).value();
      sleep_for(Seconds(2));
      const auto open = [&] {
        sleep_for(Seconds(0.1));
        replies.insert(refusal_of("PUT", "/v1/jobs/" + job.id(), R"({"n": 20, "admit_only": true})"));
      };
      side_by_side(open, [&] {
        sleep_for(Seconds(0.02 * step));
        cluster.at("b1", [&](Worker& worker) { return worker.jobs().erase(job.id()); }).value();
      });
    }
    EXPECT_EQ(replies, (std::set<std::optional<Code>>{std::nullopt, Code::conflict}));
  });
}

}  // namespace
}  // namespace farsolve::node
