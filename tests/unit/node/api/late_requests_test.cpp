// A request that a frozen worker holds must not undo what its client has done since.

#include <gtest/gtest.h>

#include "control/accounts/account_edits.hpp"
#include "core/api/token.hpp"
#include "node/api/api.hpp"
#include "node/http/target.hpp"
#include "tests/unit/node/cluster.hpp"
#include "tests/world/expected_failure.hpp"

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
    const Call share{"PUT", "/v1/jobs/job/shares/bob"};
    bool stalled = false, undone = false;
    const auto stall = [&] {
      stalled = true;
      EXPECT_TRUE(world::eventually([&] { return undone; }));
    };
    side_by_side([&] { std::ignore = send("a1", share, stall); },
                 [&] {
                   EXPECT_TRUE(world::eventually([&] { return stalled; }));
                   send("b1", share).value(), send("b1", {"DELETE", share.target}).value();
                   undone = true;
                 });
    EXPECTED_TO_FAIL("bug 900: a change of a share names no earlier state",
                     EXPECT_TRUE(job().shared_with().empty()));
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
