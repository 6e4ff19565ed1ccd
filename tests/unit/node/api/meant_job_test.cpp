// Requests that name only an id, where that has come to stand for another job.

#include <gtest/gtest-spi.h>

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

  void commit_and_lose(System system) {
    const std::string& id = system.submission.job_id;
    system.submission.rereadable = true;
    const auto commit = [&](Worker& worker) {
      worker.uploads().create(id, system.submission.shape, {}, {}, {}, {.rereadable = true}).value();
      for (const Part& part : system.parts) worker.uploads().put_matrix_part(part).value();
      worker.uploads().put_rhs_part(system.rhs).value();
      ASSERT_TRUE(worker.uploads().commit(system.submission)->has_provisional());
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

// A known issue: only the voters know that the first copy found no job.
TEST_F(MeantJob, IsExpectedToFailForALateCopyThatOutlivesTheVoters) {
  run([&] {
    EXPECT_EQ(refusal_of("DELETE", "/v1/jobs/job"), Code::not_found);
    cluster.etcd.rebuild();
    sleep_for(Seconds(120));
    cluster.upload("a1", System("job", 20, 1)).value();
    const std::optional<Code> refusal = refusal_of("DELETE", "/v1/jobs/job");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, Code::conflict), "refusal");
  });
}

TEST_F(MeantJob, AnIdThatHasHadTwoInputsGivesItsResultOnlyToWhoeverNamesOne) {
  cluster.settings.defer_parity_from_n = 0;
  run([&] {
    commit_and_lose(System("taken", 64, 1));
    const pb::Job job = solve(System("taken", 64, 2));
    EXPECT_EQ(refusal_of("GET", "/v1/jobs/taken/result"), Code::conflict);
    EXPECT_FALSE(refusal_of("GET", "/v1/jobs/taken/result?input=" + to_hex(job.input_digest())));

    commit_and_lose(System("repeated", 64, 1));
    solve(System("repeated", 64, 1));
    EXPECT_FALSE(refusal_of("GET", "/v1/jobs/repeated/result"));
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
