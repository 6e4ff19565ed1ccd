#include "control/voter/database_check.hpp"

#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

// Eight voters that hold one key each, and answer at once. The first is the one that is checked.
class ComparedVoters : public testing::Test, public EtcdTransport {
 protected:
  static constexpr Revision kRevision = 100;
  struct Voter {
    std::string value = "sound";
    Revision revision = kRevision;
    bool answers = true;
  };

  ComparedVoters() {
    for (std::size_t i = 0; i < voters.size(); ++i) {
      VoterConfig& voter = config.voters.emplace_back();
      voter.name = voter.client_address = std::to_string(i);
    }
    config.name = "0";
  }

  void start(const EtcdCall& call, Done done) override { done(answer(std::stoul(call.to), call)); }

  void run(const std::function<void(DatabaseCheck&)>& body) {
    world.run([&] {
      world.add_node("supervisor", "a").run([&] {
        DatabaseCheck check(*this, config);
        body(check);
      });
      world.shut_down();
    });
  }

  static bool finds_damage(DatabaseCheck& check, Seconds time) {
    bool found = false;
    race({[&] { check.wait_for_damage(), found = true; }, [&] { sleep_for(time); }}).value();
    return found;
  }

  std::array<Voter, 8> voters;
  std::size_t leader = 1;

 private:
  // A member's id is its index plus one.
  Result<std::string> answer(std::size_t index, const EtcdCall& call) {
    Voter& voter = voters.at(index);
    if (!voter.answers) return error(Code::unavailable, "connection refused");
    if (call.method == kStatusMethod) {
      pb::etcd::StatusReply status;
      status.mutable_header()->set_member_id(index + 1);
      status.set_leader(leader + 1);
      return status.SerializeAsString();
    }
    if (call.method != kTxnMethod) {
      pb::etcd::MemberId successor;
      if (index != leader || !successor.ParseFromString(call.request))
        return error(Code::unavailable, "not the leader");
      leader = successor.id() - 1;
      return std::string();
    }
    pb::etcd::Txn request;
    if (!request.ParseFromString(call.request) || request.if_held(0).range().revision() > voter.revision)
      return error(Code::unavailable, "a future revision");
    pb::etcd::TxnReply reply;
    reply.mutable_header()->set_revision(voter.revision);
    auto& entry = *reply.add_replies()->mutable_range()->add_entries();
    entry.set_key("key");
    entry.set_value(voter.value);
    return reply.SerializeAsString();
  }

  world::World world;
  NodeConfig config;
};

TEST_F(ComparedVoters, TakeTheLeadFromOneThatIsDamaged) {
  voters[leader].value = "round";
  run([&](DatabaseCheck& check) { EXPECT_FALSE(finds_damage(check, Seconds(200))); });
  EXPECT_EQ(voters[leader].value, "sound");
}

TEST_F(ComparedVoters, PassTheLeadOnEvenIfTooFewAnswerForAReplacement) {
  voters[leader = 0].value = "round";
  voters[5].answers = voters[6].answers = voters[7].answers = false;
  run([&](DatabaseCheck& check) { EXPECT_FALSE(finds_damage(check, Seconds(60))); });
  EXPECT_TRUE(voters[leader].answers && voters[leader].value == "sound");
}

TEST_F(ComparedVoters, KeepTheirLeaderWhenHalfStandAgainstHalf) {
  for (std::size_t i = 0; i < 4; ++i) voters[i].value = "round";
  run([&](DatabaseCheck& check) { EXPECT_FALSE(finds_damage(check, Seconds(60))); });
  EXPECT_EQ(leader, 1);
}

TEST_F(ComparedVoters, DoNotCheckACopyAgainstTheLeaderThatSentIt) {
  run([&](DatabaseCheck& check) {
    for (Index copies = 0; copies < 50; ++copies) {
      voters[0].value = "sound", leader = 1;
      voters[1].value = "sound";
      ASSERT_FALSE(finds_damage(check, Seconds(10)));
      voters[0].value = voters[1].value = "round";
      check.start_over();
      ASSERT_TRUE(finds_damage(check, Seconds(3)));
      ASSERT_GT(leader, 1) << "its replacement would be sent the same damage";
    }
  });
}

TEST_F(ComparedVoters, ReplaceOneThatStaysBehindForTenMinutes) {
  voters[0].revision = kRevision - 1;
  run([&](DatabaseCheck& check) {
    EXPECT_FALSE(finds_damage(check, Seconds(590)));
    EXPECT_TRUE(finds_damage(check, Seconds(30)));
  });
}

TEST_F(ComparedVoters, DoNotReplaceOneThatIsBehindBeforeAndAfterALongCut) {
  voters[0].revision = kRevision - 1;
  run([&](DatabaseCheck& check) {
    for (const bool is_cut : {false, true, false}) {
      for (std::size_t i = 1; i < voters.size(); ++i) voters[i].answers = !is_cut;
      EXPECT_FALSE(finds_damage(check, Seconds(is_cut ? 900 : 10)));
    }
  });
}

}  // namespace
}  // namespace farsolve::control
