// What must hold between an outage and the return of the last workers: for shares, tokens and members' jobs.
#include <gtest/gtest-spi.h>

#include "control/jobs/readers.hpp"
#include "node/api/api.hpp"
#include "node/http/target.hpp"
#include "tests/unit/node/faults/histories.hpp"

namespace farsolve::node::histories {
namespace {

class AfterOutages : public Histories {
 protected:
  void run(const std::function<void()>& body) {
    cluster.beside_worker = [&](Worker& worker) -> std::shared_ptr<void> {
      const auto api = std::make_shared<Api>(this_runtime(), worker);
      apis[worker.config().name] = api.get();
      return api;
    };
    cluster.run([&] {
      add_user("admin", "admin's").value();
      change([](pb::Accounts& accounts) { control::set_admin(accounts, "admin", true); }).value();
      sleep_for(kUntilAllIsQuiet);
      body();
    });
  }

  // Nothing if the request succeeds.
  std::optional<Code> refusal_of(const std::string& method, const std::string& target,
                                 const Json& document = Json::object(),
                                 const std::string& secret = "admin's") {
    const std::string body = document.dump();
    const Status outcome = cluster.once_at(via, [&](Worker&) {
      return capture([&] {
        HttpRequest request{.method = method, .token = token_of(secret), .content_length = std::ssize(body)};
        request.read_body = [&] { return Buffer::copy_of(body); };
        request.check_client_waits = [] {};
        parse_target(target, request);
        apis.at(via)->handle(request);
      });
    });
    return outcome ? std::nullopt : std::optional(outcome.error().code);
  }

  std::optional<Code> refusal_of_new_token(const std::string& secret, const std::string& lifetime) {
    return refusal_of("POST", "/v1/users/admin/tokens",
                      {{"sha256", to_hex(sha256(token_of(secret)))}, {"expires", lifetime}});
  }

  void open(const std::string& id, const Sender& sender) {
    ask([&](Worker& worker) { return worker.uploads().create(id, {24}, {}, {}, {}, sender); }).value();
  }

  void end_all_shares() { sleep_for(kUntilAllIsQuiet), leave_the_few_behind(), go_on_with_the_few(); }

  void expect_no_upload_to_be_shared_again(const Sender& sender) {
    for (const char* id : {"reopened", "untouched"}) open(id, sender), share(id, "bob");
    end_all_shares();
    open("reopened", sender), import(most);
    EXPECT_THAT(listed("reopened")->shared_with(), IsEmpty());
    EXPECT_THAT(listed("untouched")->shared_with(), IsEmpty());
  }

  std::map<std::string, Api*> apis;
};

TEST_P(AfterOutages, AnEndedShareDoesNotPassToAnAnonymousSender) {
  run([&] { expect_no_upload_to_be_shared_again({.is_anonymous = true}); });
}

TEST_P(AfterOutages, AnEndedShareDoesNotPassToALaterAdmission) {
  run([&] { expect_no_upload_to_be_shared_again({.admit_only = true}); });
}

TEST_P(AfterOutages, AnEndedShareDoesNotPassToANewUserOfItsReadersName) {
  run([&] {
    // The accounts forget the name of a user who never had a token.
    EXPECT_EQ(refusal_of("PUT", "/v1/users/bob"), std::nullopt);
    solve("dam", 1), share("dam", "bob"), end_all_shares();
    EXPECT_EQ(refusal_of("DELETE", "/v1/users/bob"), std::nullopt);
    sleep_for(kTimeToCollect);
    EXPECT_EQ(refusal_of("PUT", "/v1/users/bob"), std::nullopt);
    import(most), lose_the_voters();
    EXPECT_FALSE(control::has_any_reader(listed("dam").value()));
  });
}

TEST_P(AfterOutages, MembersKeepTheirJobsIfTheyReturnWhileRemovedWorkersFoundAgain) {
  run([&] {
    const Snapshot before_the_removal = cluster.etcd.snapshot();
    stop(most);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
    const std::string x = solve("dam", 1);
    stop(few), cluster.etcd.roll_back(before_the_removal), start(most), sleep_for(3 * kUntilAllIsQuiet),
        via = "a2";
    const std::string other_x = solve("other", 2);
    if (GetParam() % 2) {
      stop(most), cluster.etcd.roll_back(empty), start(all);
    } else {
      cluster.etcd.roll_back(empty), sleep_for(Seconds(10)), start(few);
    }
    sleep_for(kTimeToCollect);
    ask([](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    import(few);
    ASSERT_TRUE(listed("dam"));
    EXPECT_EQ(x_of("dam"), x);
    EXPECT_EQ(x_of("other"), other_x);
  });
}

TEST_P(AfterOutages, AWrongGuessOfTheTimeNeitherEndsATokenNorLengthensOne) {
  run([&] {
    EXPECT_EQ(refusal_of_new_token("for a week", "7d"), std::nullopt);
    stop(all);
    each({"a2", "b2", "c2"}, [](world::Node& node) { node.skew_clock(Seconds(2 * kWeekS)); });
    start(most), sleep_for(kUntilAllIsQuiet), via = "a2";
    EXPECT_EQ(refusal_of("GET", "/v1/users", Json::object(), "for a week"), Code::unavailable);
    EXPECT_EQ(refusal_of_new_token("for an hour", "1h"), Code::unavailable);
    EXPECT_EQ(refusal_of_new_token("for good", "never"), std::nullopt);

    start(few), sleep_for(kTimeToCollect);
    EXPECT_EQ(refusal_of("GET", "/v1/users", Json::object(), "for a week"), std::nullopt);
    EXPECT_EQ(refusal_of_new_token("for an hour", "1h"), std::nullopt);
    const auto left_s = cluster.at("a1", [](Worker& worker) {
      return capture([&] {
        return worker.accounts().authenticate(token_of("for an hour"))->expires_at_s -
               this_runtime().unix_time_s();
      });
    });
    EXPECT_NEAR(left_s.value(), 3600, 60);
  });
}

// A known issue: the workers see the same after an outage of two weeks in which the other clocks stood still.
TEST_P(AfterOutages, IsExpectedToFailToAdmitAValidTokenWhileHalfAreDownAndHalfOfTheOtherClocksAreFast) {
  run([&] {
    EXPECT_EQ(refusal_of_new_token("for a week", "7d"), std::nullopt);
    stop(all);
    each({"a2", "b2"}, [](world::Node& node) { node.skew_clock(Seconds(2 * kWeekS)); });
    start({"a1", "a2", "b2", "c1"}), sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal_of("GET", "/v1/users"), std::nullopt);
    const auto refusal = refusal_of("GET", "/v1/users", Json::object(), "for a week");
    EXPECT_NE(refusal, Code::unauthenticated);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, std::nullopt), "refusal");
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, AfterOutages, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
