// A request that a frozen worker holds must not undo what its client has done since.

#include <gtest/gtest.h>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"
#include "core/api/token.hpp"
#include "node/api/api.hpp"
#include "node/http/target.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

std::string token_of(const std::string& name) { return "fs_" + to_hex(sha256(name)); }

void add_users(pb::Accounts& accounts) {
  for (const std::string name : {"admin", "bob"}) {
    control::enrol(accounts, name).set_admin(name == "admin");
    pb::Token token;
    token.set_sha256(sha256(token_of(name)));
    control::add_token(accounts, name, token);
  }
}

struct Call {
  std::string method, target, body = {};
};

class LateRequests : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    cluster.run([&] {
      cluster.at("a1", [](Worker& worker) { return worker.accounts().change(add_users); }).value();
      cluster.upload("a1", System("job", 2, 1)).value();
      body();
    });
  }

  Result<Json> send(
      const std::string& via, const Call& call, const std::function<void()>& check = [] {}) {
    return cluster.once_at(via, [&](Worker& worker) {
      return capture([&] {
        HttpRequest request{
            .method = call.method, .token = token_of("admin"), .content_length = std::ssize(call.body)};
        request.read_body = [&] { return Buffer::copy_of(call.body); };
        request.check_client_waits = check;
        parse_target(call.target, request);
        return Json::parse(Api(this_runtime(), worker).handle(request).body.view());
      });
    });
  }

  pb::Job job() {
    return cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); }).value();
  }

  // As the clients send it.
  Call versioned(Call call, const std::string& subject) {
    call.target +=
        "?version=" + send("b1", {"GET", "/v1/version?" + subject})->at("version").get<std::string>();
    return call;
  }

  struct Deed {
    std::string subject;
    Call call, undoing;
    std::function<bool()> is_in_effect;
  };

  // Only one that gives access back needs its version.
  Call barest_undoing(const Deed& deed) {
    return deed.undoing.method == "PUT" ? versioned(deed.undoing, deed.subject) : deed.undoing;
  }

  std::vector<Deed> deeds() {
    const Call share{"PUT", "/v1/jobs/job/shares/bob"}, unshare{"DELETE", share.target};
    const Call drain{"POST", "/v1/workers/d2/drain"}, undrain{"DELETE", drain.target};
    const Call add{"PUT", "/v1/users/eve", "{}"}, remove{"DELETE", add.target};
    const auto is_shared = [this] { return !job().shared_with().empty(); };
    const auto is_admin = [this] { return send("b1", {"GET", "/v1/users/bob"})->at("admin") == true; };
    const auto exists = [this] { return send("b1", {"GET", "/v1/users/eve"}).ok(); };
    const auto drains = [this] {
      const auto seen = cluster.at("b1", [](Worker& worker) { return worker.members().member_snapshot(); });
      return std::ranges::any_of(seen->workers, &Member::draining);
    };
    return {{"job=job", share, unshare, is_shared},
            {"job=job", unshare, share, std::not_fn(is_shared)},
            {"user=bob",
             {"PUT", "/v1/users/bob", R"({"admin": true})"},
             {"PUT", "/v1/users/bob", R"({"admin": false})"},
             is_admin},
            {"user=eve", add, remove, exists},
            {"user=eve", remove, add, std::not_fn(exists)},
            {"worker=d2", drain, undrain, drains},
            {"worker=d2", undrain, drain, std::not_fn(drains)}};
  }

  static void hang_up() { throw Failure(error(Code::unavailable, "gone")); }

  Cluster cluster{1};
};

TEST_F(LateRequests, NothingIsChangedForAClientThatHasHungUp) {
  run([&] {
    const std::vector<Call> calls{
        {"PUT", "/v1/jobs/job", R"({"n": 3})"},
        {"PUT", "/v1/jobs/job/shares/bob"},
        {"POST", "/v1/jobs/job/cancel"},
        {"DELETE", "/v1/jobs/job"},
        {"PUT", "/v1/users/bob", R"({"admin": true})"},
        {"POST", "/v1/users/bob/tokens", Json{{"sha256", to_hex(sha256("another"))}}.dump()},
        {"DELETE", "/v1/users/bob/tokens/" + token_id(sha256(token_of("bob")))},
        {"DELETE", "/v1/users/bob"},
        {"DELETE", "/v1/workers/d2/drain"},
        {"DELETE", "/v1/workers/d2"},
        {"POST", "/v1/recovery"}};
    const Json users = send("a1", {"GET", "/v1/users"}).value();
    for (const Call& call : calls) {
      const auto reply = send("a1", call, hang_up);
      EXPECT_EQ(reply ? "done" : reply.error().message, "gone") << call.method << ' ' << call.target;
    }
    EXPECT_EQ(job().state(), pb::UPLOADING);
    EXPECT_EQ(job().n(), 2);
    EXPECT_TRUE(job().shared_with().empty());
    EXPECT_EQ(send("a1", {"GET", "/v1/users"}).value(), users);
  });
}

TEST_F(LateRequests, AWorkerThatStallsJustAfterItsCheckUndoesNothing) {
  run([&] {
    const std::vector<std::pair<Call, Call>> deeds{
        {{"PUT", "/v1/jobs/job/shares/bob"}, {"DELETE", "/v1/jobs/job/shares/bob"}},
        {{"PUT", "/v1/users/bob", R"({"admin": true})"}, {"PUT", "/v1/users/bob", R"({"admin": false})"}}};
    for (const auto& deed : deeds) {
      bool stalled = false, gone = false;
      const auto stall = [&] {
        if (gone) hang_up();
        stalled = true;
        EXPECT_TRUE(world::eventually([&] { return gone; }));
      };
      side_by_side([&] { EXPECT_FALSE(send("a1", deed.first, stall)); },
                   [&] {
                     EXPECT_TRUE(world::eventually([&] { return stalled; }));
                     send("b1", deed.first).value(), send("b1", deed.second).value();
                     gone = true;
                   });
    }
    EXPECT_TRUE(job().shared_with().empty());
    EXPECT_EQ(send("a1", {"GET", "/v1/users/bob"})->at("admin"), false);
  });
}

TEST_F(LateRequests, AWorkerThatNeverHearsOfTheHangUpUndoesNothing) {
  run([&] {
    for (const Deed& deed : deeds()) {
      const Call call = versioned(deed.call, deed.subject);
      bool stalled = false, undone = false;
      const auto stall = [&] {
        stalled = true;
        EXPECT_TRUE(world::eventually([&] { return undone; }));
      };
      side_by_side([&] { EXPECT_FALSE(send("a1", call, stall)); },
                   [&] {
                     EXPECT_TRUE(world::eventually([&] { return stalled; }));
                     send("b1", call).value(), send("b1", versioned(deed.undoing, deed.subject)).value();
                     undone = true;
                   });
      EXPECT_FALSE(deed.is_in_effect()) << call.method << ' ' << call.target;
    }
  });
}

TEST_F(LateRequests, ARequestThatWasNeverRepeatedYieldsToALaterOneThatChangedNothing) {
  run([&] {
    for (const Deed& deed : deeds()) {
      send("b1", barest_undoing(deed)).value();
      const Call call = versioned(deed.call, deed.subject);
      send("b1", barest_undoing(deed)).value();
      const auto late = send("a1", call);
      EXPECT_TRUE(!late && late.error().code == Code::conflict) << call.method << ' ' << call.target;
      EXPECT_FALSE(deed.is_in_effect()) << call.method << ' ' << call.target;
      const Call afresh = versioned(deed.call, deed.subject);
      EXPECT_TRUE(send("a1", afresh));
      EXPECT_TRUE(send("b1", afresh)) << "it can be repeated";
      EXPECT_TRUE(deed.is_in_effect()) << call.method << ' ' << call.target;
    }
  });
}

TEST_F(LateRequests, AShareThatWasRefusedStaysSoOnceTheJobOrTheUserExists) {
  run([&] {
    const Call of_no_job = versioned({"PUT", "/v1/jobs/later/shares/bob"}, "job=later");
    EXPECT_EQ(send("b1", of_no_job).error().code, Code::not_found);
    cluster.upload("a1", System("later", 2, 1)).value();
    EXPECT_FALSE(send("a1", of_no_job));

    const Call with_nobody = versioned({"PUT", "/v1/jobs/job/shares/eve"}, "job=job");
    EXPECT_EQ(send("b1", with_nobody).error().code, Code::invalid);
    send("b1", {"PUT", "/v1/users/eve", "{}"}).value();
    EXPECT_FALSE(send("a1", with_nobody));
    EXPECT_TRUE(job().shared_with().empty());
  });
}

TEST_F(LateRequests, ARefusalUsesTheVersionUpUnlessItWasForTheVersion) {
  const std::vector<std::pair<Call, std::string>> refused{{{"DELETE", "/v1/workers/d2"}, "worker=d2"},
                                                          {{"POST", "/v1/workers/z9/drain"}, "worker=z9"},
                                                          {{"DELETE", "/v1/users/admin"}, "user=admin"}};
  run([&] {
    for (const auto& [call, subject] : refused) {
      const Call first = versioned(call, subject);
      EXPECT_FALSE(send("b1", first));
      EXPECT_NE(versioned(call, subject).target, first.target);
    }
    const Call promote{"PUT", "/v1/users/bob", R"({"admin": true})"}, late = versioned(promote, "user=bob");
    send("b1", {"PUT", promote.target, "{}"}).value();
    const Call current = versioned(promote, "user=bob");
    EXPECT_FALSE(send("a1", late));
    EXPECT_TRUE(send("a1", current));
  });
}

// That is what stops a write whose worker was suspended after it had checked the version.
TEST_F(LateRequests, ARequestThatChangesNothingStillFailsEarlierConditions) {
  const std::map<std::string, std::string> keys{{"job=job", control::kJobs.key("job")},
                                                {"user=bob", control::kAccountsKey},
                                                {"user=eve", control::kAccountsKey},
                                                {"worker=d2", control::kWorkers.key("d2")}};
  run([&] {
    for (const Deed& deed : deeds()) {
      const control::Transaction read{.reads = {{control::KeyRange::only(keys.at(deed.subject))}}};
      const auto revision = [&] {
        return cluster.at("b1", [&](Worker& worker) { return worker.etcd().commit(read); })
            ->single(0)
            .modified;
      };
      send("b1", barest_undoing(deed)).value();
      const control::Revision before = revision();
      send("b1", barest_undoing(deed)).value();
      EXPECT_GT(revision(), before) << deed.subject;
    }
  });
}

TEST_F(LateRequests, ANameThatOnlyJobsRememberDoesNotComeBack) {
  run([&] {
    cluster.upload("a1", System("ann/job", 2, 1)).value();
    send("b1", {"PUT", "/v1/jobs/job/shares/bob"}).value();
    const auto forget_bob = [](pb::Accounts& all) { all.mutable_users()->RemoveLast(); };
    cluster.at("a1", [&](Worker& worker) { return worker.accounts().change(forget_bob); }).value();
    for (const std::string name : {"ann", "bob"})
      EXPECT_EQ(send("b1", {"PUT", "/v1/users/" + name, "{}"}).error().code, Code::conflict) << name;
    EXPECT_TRUE(send("b1", {"PUT", "/v1/users/an", "{}"}));
  });
}

TEST_F(LateRequests, ATokenDoesNotComeBack) {
  run([&] {
    const Call add{"POST", "/v1/users/bob/tokens", Json{{"sha256", to_hex(sha256("another"))}}.dump()};
    const std::string id = send("b1", add)->at("id");
    send("b1", {"DELETE", add.target + "/" + id}).value();
    EXPECT_FALSE(send("a1", add));
    EXPECT_EQ(send("b1", {"GET", "/v1/users/bob"})->at("tokens").size(), 1);
  });
}

TEST_F(LateRequests, OnlyTheJobThatIsNamedIsEnded) {
  run([&] {
    const double created_at_s = send("a1", {"GET", "/v1/jobs/job?identify=1"})->at("created_at_s");
    for (const Call& call : {Call{"POST", "/v1/jobs/job/cancel"}, Call{"DELETE", "/v1/jobs/job"}}) {
      const auto name = [&](double time_s) {
        return send("a1", {call.method, fmt::format("{}?created_at_s={}", call.target, time_s)});
      };
      const pb::JobState before = job().state();
      for (const double other : {0.0, created_at_s + 1}) {
        const auto reply = name(other);
        EXPECT_TRUE(!reply && reply.error().code == Code::conflict);
      }
      EXPECT_EQ(job().state(), before);
      EXPECT_TRUE(name(created_at_s));
      EXPECT_NE(job().state(), before);
      EXPECT_TRUE(name(created_at_s));
    }
    EXPECT_EQ(send("a1", {"GET", "/v1/jobs/job?identify=1"})->at("created_at_s"), 0);
  });
}

}  // namespace
}  // namespace farsolve::node
