#include "job/protocol/peers.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

constexpr Patience kPatience{Seconds(0.2)};
const std::vector<WorkerId> kAll{1, 2, 3};

// Worker 0 asks three others, each of which answers with its name after `work_`.
class AskingAny : public testing::Test {
 protected:
  AskingAny() {
    for (const char* name : {"caller", "first", "second", "third"}) {
      nodes_.push_back(&world_.add_node(name, "a"));
      members_.emplace_back().set_address(name);
    }
  }

  void run(const std::function<void(Peers&)>& body) {
    world_.run([&] {
      for (const WorkerId worker : kAll) nodes_[worker]->spawn([this, worker] { serve(worker); });
      sleep_for(Seconds(1));
      nodes_[0]->run([&] {
        Peers peers(nodes_[0]->rpc(), members_, 0);
        body(peers);
      });
    });
  }

  void serve(WorkerId worker) {
    Rpc& rpc = nodes_[worker]->rpc();
    const auto pings =
        rpc.serve<wire::Ping, wire::Done>([](const auto&, Buffer) { return With<wire::Done>{}; });
    const auto calls = rpc.serve<wire::GetAnalysis, wire::Done>([this, worker](const auto&, Buffer) {
      ++asked_[worker];
      sleep_for(work_);
      ++finished_[worker];
      return With<wire::Done>{{}, Buffer::copy_of(members_[worker].address())};
    });
    world::sleep_forever();
  }

  static auto ask(Peers& peers) {
    return [&peers](WorkerId worker) { return peers.call<wire::Done>(worker, wire::GetAnalysis())->payload; };
  }

  world::World world_{1};
  std::vector<world::Node*> nodes_;
  std::vector<wire::GroupMember> members_;
  std::array<Index, 4> asked_{}, finished_{};
  Seconds work_{0.01};
};

TEST_F(AskingAny, WaitsForABusyWorkerHoweverLongItTakes) {
  work_ = Seconds(30);
  run([&](Peers& peers) { EXPECT_EQ(peers.ask_any(kAll, kPatience, ask(peers))->view(), "first"); });
  EXPECT_EQ(asked_, (std::array<Index, 4>{0, 1, 0, 0}));
}

TEST_F(AskingAny, PassesByABusyWorkerAfterTheLongestWait) {
  work_ = Seconds(30);
  run([&](Peers& peers) { peers.ask_any(kAll, {kPatience.quiet, Seconds(20)}, ask(peers)).value(); });
  EXPECT_EQ(asked_, (std::array<Index, 4>{0, 1, 1, 0}));
}

TEST_F(AskingAny, AsksOneMoreOnceLikeCallsShowThatTheFirstIsLate) {
  work_ = Seconds(30);
  run([&](Peers& peers) {
    for (const Index open : {6, 4}) {  // of ten
      Lateness lateness(10, Lateness::kInCompany);
      lateness.note_open(open);
      asked_ = {};
      peers.ask_any(kAll, {kPatience.quiet, kUntilDone, &lateness}, ask(peers)).value();
      EXPECT_EQ(asked_, (std::array<Index, 4>{0, 1, open < 5, 0}));
    }
  });
}

TEST_F(AskingAny, PassesByAPausedWorkerOnceAndAsksItAgainWhenItIsBack) {
  run([&](Peers& peers) {
    nodes_[1]->pause();
    const Instant began = now();
    EXPECT_EQ(peers.ask_any(kAll, kPatience, ask(peers))->view(), "second");
    const Instant passed = now();
    EXPECT_LT(passed - began, 3 * kPatience.quiet);
    EXPECT_EQ(peers.ask_any(kAll, kPatience, ask(peers))->view(), "second");
    EXPECT_LT(now() - passed, kPatience.quiet / 2);
    nodes_[1]->resume();
    sleep_for(Seconds(1));
    EXPECT_EQ(peers.ask_any(kAll, kPatience, ask(peers))->view(), "first");
  });
  EXPECT_EQ(asked_[3], 0);
}

TEST_F(AskingAny, AsksTwinsAtOnceAndASpareOnlyWhenBothAreSilentForItsTime) {
  const std::array<Candidate, 3> candidates{{{1, {}}, {2, {}}, {3, {Seconds(5)}}}};
  run([&](Peers& peers) {
    peers.ask_any(candidates, ask(peers)).value();
    sleep_for(Seconds(1));
    EXPECT_EQ(asked_, (std::array<Index, 4>{0, 1, 1, 0}));
    nodes_[1]->pause(), nodes_[2]->pause();
    const Instant began = now();
    EXPECT_EQ(peers.ask_any(candidates, ask(peers))->view(), "third");
    EXPECT_GE(now() - began, Seconds(5));
    nodes_[1]->resume(), nodes_[2]->resume();
  });
}

TEST_F(AskingAny, FailsOnceEveryWorkerIsDeadOrLost) {
  run([&](Peers& peers) {
    nodes_[1]->crash(), nodes_[2]->pause(), nodes_[3]->crash();
    peers.set_lost({2});
    EXPECT_EQ(peers.ask_any(kAll, kPatience, ask(peers)).error().code, Code::unavailable);
    nodes_[2]->resume();
  });
}

TEST_F(AskingAny, CancelsTheLosersWork) {
  work_ = Seconds(30);
  run([&](Peers& peers) {
    const auto body = [&](WorkerId worker) {
      return peers.call_revocably<wire::Done>(worker, wire::GetAnalysis())->payload;
    };
    peers.ask_any(kAll, {kPatience.quiet, Seconds(20)}, body).value();
    sleep_for(2 * work_);
  });
  EXPECT_EQ(asked_, (std::array<Index, 4>{0, 1, 1, 0}));
  EXPECT_EQ(finished_, (std::array<Index, 4>{0, 1, 0, 0}));
}

TEST_F(AskingAny, RepeatsOneCallInThreeIfAllAreLate) {
  constexpr Index kCalls = 600, kReserve = 64;
  work_ = Seconds(3);
  run([&](Peers& peers) {
    for_each_index(kCalls, 30, [&](Index) {
      peers.ask_any(std::array<WorkerId, 2>{1, 2}, {kPatience.quiet, Seconds(1)}, ask(peers)).value();
    }).value();
  });
  EXPECT_EQ(asked_[1], kCalls);
  EXPECT_GT(asked_[2], kCalls / 4);
  EXPECT_LT(asked_[2], kCalls / 2 + kReserve);
}

TEST_F(AskingAny, AsksTheOnlyWorkerAgainIfItsConnectionIsReset) {
  work_ = Seconds(5);
  run([&](Peers& peers) {
    const auto reset = [&] {
      sleep_for(Seconds(3));
      world_.conditions().reset_chance = 1;
      peers.tell(1, wire::Ping(), {}, Priority::urgent);
      sleep_for(Seconds(0.02));
      world_.conditions().reset_chance = 0;
    };
    side_by_side([&] { EXPECT_EQ(peers.ask<wire::Done>(1, wire::GetAnalysis())->payload.view(), "first"); },
                 reset);
  });
  EXPECT_EQ(asked_[1], 2);
}

TEST_F(AskingAny, DoesNotHideAConflictBehindAnotherAnswer) {
  run([&](Peers& peers) {
    const auto body = [](WorkerId worker) {
      return worker == 1 ? throw Failure(error(Code::conflict, "other pivots")) : Buffer();
    };
    EXPECT_EQ(peers.ask_any(kAll, kPatience, body).error().code, Code::conflict);
  });
}

}  // namespace
}  // namespace farsolve::job
