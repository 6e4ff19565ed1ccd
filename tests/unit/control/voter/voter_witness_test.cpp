#include "control/voter/voter_witness.hpp"

#include <gtest/gtest.h>

#include "control/etcd/sealed_file.hpp"
#include "tests/unit/control/voter/log_writer.hpp"
#include "tests/world/expected_failure.hpp"
#include "tests/world/world.hpp"

namespace farsolve::control {
namespace {

using Verdict = VoterWitness::Verdict;

// Eight supervisors. A file stands for etcd's log; a voter that is told to replace itself goes no further.
class Witnesses : public testing::Test {
 protected:
  Witnesses() {
    for (int i = 0; i < 8; ++i)
      peers.push_back(
          {std::to_string(i), world.add_node(std::to_string(i), std::to_string(i / 2) + "s").address()});
  }

  world::Node& voter(int i) { return world.node(std::to_string(i)); }

  void boot(int i) {
    voter(i).boot([this, i] {
      const auto has_log = [&] { return voter(i).drive().files().contains("log"); };
      VoterWitness witness(voter(i).rpc(), voter(i).disk(), voter(i).name(), peers, has_log());
      witnesses[i] = &witness;
      while ((verdicts[i] = witness.before_starting(has_log(), [&] { return committing_in; })) !=
             Verdict::vote) {
        if (verdicts[i] == Verdict::replace && may_rejoin && witness.readmit()) break;
        sleep_for(Seconds(0.1));
      }
      verdicts[i] = Verdict::vote;
      voter(i).disk().write("log", 0, {Buffer::copy_of("log")}, Reuse::soon).value();
      voter(i).disk().sync("log").value();
      for (; witness.while_running(true); sleep_for(Seconds(0.5))) {
        if (i != hung) witness.note_status(term, i == leader, now());
        if (!witness.is_contradicted()) continue;
        verdicts[i] = Verdict::diverged;
        world::sleep_forever();
      }
      verdicts[i] = Verdict::replace;
      world::sleep_forever();
    });
  }

  void restart(std::initializer_list<int> voters) {
    for (const int i : voters) {
      voter(i).restart();
      verdicts[i] = Verdict::wait;
    }
  }

  // After ten entries that all have in common.
  void commit(std::initializer_list<int> voters, std::uint64_t last, std::uint64_t in_term,
              const std::string& text) {
    const LogWriter log =
        LogWriter().entries(1, 10, 1, "common").entries(11, last, in_term, text).commit(last);
    for (const int i : voters) voter(i).run([&] { log.save(voter(i).disk()); });
  }

  // Appends to a log that has just those ten.
  void take_lost_history(int i) {
    const LogWriter log =
        LogWriter().entries(1, 10, 1, "common").commit(10).entries(11, 30, 1, "lost").commit(30);
    voter(i).run([&] { log.save(voter(i).disk()); });
  }

  // From its next start on, the voter tells its saved state, and answers about its log with `show`.
  void stand_in(int i, const std::function<pb::CommittedEntry()>& show) {
    voter(i).boot([this, i, show] {
      pb::VoterState state;
      ASSERT_TRUE(state.ParseFromString(load_sealed(voter(i).disk(), "voter-state").value()));
      const auto witness = voter(i).rpc().serve<pb::VoterState, pb::VoterState>(
          [&](const pb::VoterState&, Buffer) { return With<pb::VoterState>{state}; });
      const auto log = voter(i).rpc().serve<pb::ShowCommittedEntry, pb::CommittedEntry>(
          [&](const pb::ShowCommittedEntry&, Buffer) { return With{show()}; });
      world::sleep_forever();
    });
  }

  // The voters whose etcd may connect to this one's.
  std::string met_by(int i) {
    std::string names;
    voter(i).run([&] {
      for (int other = 0; other < 8; ++other) {
        if (other != i && witnesses[i]->may_meet(peers[other].address)) names += peers[other].name;
      }
    });
    return names;
  }

  // Whether this voter closes the other's connections within that time.
  bool parts_from(int i, int other, Seconds time) {
    bool parts = false;
    const auto watch = [&] {
      witnesses[i]->wait_for_contradiction(peers[other].address);
      parts = true;
    };
    voter(i).run([&] { race({watch, [&] { sleep_for(time); }}).value(); });
    return parts;
  }

  // After a long while, a letter for each voter.
  std::string verdicts_later() {
    sleep_for(Seconds(20));
    std::string letters;
    for (int i = 0; i < 8; ++i) letters += voter(i).up() ? "wvrd"[int(verdicts[i])] : '-';
    return letters;
  }

  void with_cluster(const std::function<void()>& body) {
    world.run([&] {
      for (int i = 0; i < 8; ++i) boot(i);
      ASSERT_EQ(verdicts_later(), "vvvvvvvv");
      body();
    });
  }

  std::vector<VoterWitness::Peer> peers;
  std::array<VoterWitness*, 8> witnesses{};  // of those that are up
  std::array<Verdict, 8> verdicts{};
  bool may_rejoin = false;
  int leader = -1, hung = -1;  // whose etcd leads, and whose does not answer
  std::uint64_t term = 1;
  std::optional<std::uint64_t> committing_in;
  world::World world;
};

TEST_F(Witnesses, AVoterWhoseSyncsFailedForAWhileSavesItsTickAgain) {
  with_cluster([&] {
    world::Drive& drive = voter(3).drive();
    drive.set_errors({.syncs = true});
    sleep_for(Seconds(2));
    drive.set_errors({});
    const std::string before = drive.files().at("voter-state").bytes;
    EXPECT_EQ(verdicts_later(), "vvvvvvvv");
    EXPECT_TRUE(drive.files().at("voter-state").bytes != before);
  });
}

TEST_F(Witnesses, ANewClusterWaitsForEveryVoter) {
  world.run([&] {
    for (int i = 0; i < 7; ++i) boot(i);
    EXPECT_EQ(verdicts_later().substr(0, 7), "wwwwwww");
    boot(7);
    EXPECT_EQ(verdicts_later(), "vvvvvvvv");
  });
}

TEST_F(Witnesses, AMajorityRestartsAfterPowerIsLostEverywhere) {
  with_cluster([&] {
    for (int round = 0; round < 20; ++round) {
      sleep_for(Seconds(world.timeline().fraction()));
      for (int i = 0; i < 8; ++i) voter(i).lose_power();
      restart({1, 2, 3, 5});
      ASSERT_EQ(verdicts_later(), "-www-w--");
      restart({7});
      ASSERT_EQ(verdicts_later(), "-vvv-v-v");
    }
  });
}

TEST_F(Witnesses, NoStartGivesALeaderBackItsMajority) {
  with_cluster([&] {
    for (int* suspect : {&leader, &hung}) {
      *suspect = 7;
      sleep_for(Seconds(3));
      for (int i = 0; i < 6; ++i) voter(i).lose_power();
      restart({0, 2, 4});
      EXPECT_EQ(verdicts_later(), "w-w-w-vv");
      *suspect = -1;
      EXPECT_EQ(verdicts_later(), "v-v-v-vv");
    }
  });
}

TEST_F(Witnesses, ALeaderHoldsUpNoStartIfItCommitsOrIsNotNeeded) {
  leader = 7;
  with_cluster([&] {
    for (int i = 0; i < 6; ++i) voter(i).lose_power();
    restart({0, 1, 2, 4});
    EXPECT_EQ(verdicts_later(), "vvv-v-vv");
    voter(1).crash();
    committing_in = term;
    restart({0});
    EXPECT_EQ(verdicts_later(), "v-v-v-vv");
  });
}

TEST_F(Witnesses, ADiskFromALaterTermThanTheOthersCommitInDoesNotVote) {
  term = 5, leader = 7;
  with_cluster([&] {
    voter(1).lose_power(), voter(3).lose_power();
    term = 3;
    sleep_for(Seconds(1));
    committing_in = 5;  // so the leader's word was only old
    restart({1});
    EXPECT_EQ(verdicts_later(), "vvv-vvvv");
    committing_in = 3;
    restart({3});
    EXPECT_EQ(verdicts_later(), "vvvdvvvv");
  });
}

TEST_F(Witnesses, ADiskFromALaterTermWaitsOutTheOthersElection) {
  term = 5, leader = 7;
  with_cluster([&] {
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    term = 3, leader = -1;
    sleep_for(Seconds(1));
    restart({1});
    sleep_for(Seconds(6));
    committing_in = term = 4;
    EXPECT_EQ(verdicts_later(), "vdv-v-vv");
  });
}

TEST_F(Witnesses, ADiskFromALaterTermWaitsAfreshOnceTheOthersHaveBeenAway) {
  term = 5, leader = 7;
  with_cluster([&] {
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    term = 3, leader = -1;
    sleep_for(Seconds(1));
    restart({1});
    sleep_for(Seconds(3));
    world.partition({"1"});
    ASSERT_EQ(verdicts_later(), "vwv-v-vv");
    world.heal();
    sleep_for(Seconds(8));
    committing_in = term = 4;
    EXPECT_EQ(verdicts_later(), "vdv-v-vv");
  });
}

TEST_F(Witnesses, ADiskThatIsAheadGivesItsVoteInTheEndThoughAnswersAreLostNowAndThen) {
  term = 5, leader = 7;
  with_cluster([&] {
    for (const int i : {1, 3, 5, 7}) voter(i).lose_power();
    term = 3, leader = -1;
    sleep_for(Seconds(1));
    restart({1});
    for (int round = 0; round < 5; ++round) {
      sleep_for(Seconds(3));
      world.partition({"1"});
      sleep_for(Seconds(1));
      world.heal();
    }
    EXPECT_EQ(verdicts[1], Verdict::vote);
  });
}

TEST_F(Witnesses, ADiskWithALostHistoryDoesNotVoteWhileTheOthersHaveNoLeader) {
  term = 5, leader = 7;
  with_cluster([&] {
    commit({1, 3, 5}, 30, 5, "lost");
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    committing_in = term = 3;  // the other five have gone back, and go on from there
    commit({0, 2, 4, 6, 7}, 20, 3, "new");
    ASSERT_EQ(verdicts_later(), "v-v-v-vv");
    leader = -1, committing_in.reset();
    sleep_for(Seconds(1));
    restart({1});
    const std::string letters = verdicts_later();
    ASSERT_EQ(letters.substr(2), "v-v-vv");
    EXPECT_NE(letters[1], 'v');
  });
}

TEST_F(Witnesses, ALostHistoryOfTheSameTermNeverVotesBesideTheNewOne) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 1, "lost");
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    commit({0, 2, 4, 6, 7}, 20, 1, "new");
    for (const int i : {0, 2, 4, 6, 7}) voter(i).lose_power();
    restart({0, 1, 2, 3, 5});
    ASSERT_EQ(verdicts_later(), "wwww-w--");
    restart({4, 6});
    ASSERT_EQ(verdicts_later(), "wwwwwww-");
    restart({7});
    EXPECT_EQ(verdicts_later(), "vdvdvdvv");
  });
}

TEST_F(Witnesses, NoMinorityThatIsDownOrHasAnotherHistoryHoldsUpAStart) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 1, "lost");
    commit({0, 2, 4}, 20, 1, "new");
    commit({6, 7}, 15, 1, "new");
    for (const auto& others : {std::vector<int>{}, {1}, {1, 3}, {1, 3, 5}}) {
      for (int i = 0; i < 8; ++i) voter(i).lose_power();
      for (const int i : others) restart({i});
      restart({0, 2, 4, 6, 7});
      sleep_for(Seconds(1.5));
      for (const int i : {0, 2, 4, 6, 7}) EXPECT_EQ(verdicts[i], Verdict::vote) << i;
      for (const int i : others) EXPECT_EQ(verdicts[i], Verdict::diverged) << i;
    }
  });
}

TEST_F(Witnesses, VotersThatAreSlowToShowTheirLogsAreWaitedForAndThoseThatCannotAreNot) {
  with_cluster([&] {
    commit({0}, 20, 1, "new");
    for (const bool slow : {true, false}) {
      for (int i = 0; i < 8; ++i) voter(i).lose_power();
      for (int i = 1; i < 5; ++i) {
        voter(i).boot([this, i, slow] {
          pb::VoterState state;
          ASSERT_TRUE(state.ParseFromString(load_sealed(voter(i).disk(), "voter-state").value()));
          const auto witness = voter(i).rpc().serve<pb::VoterState, pb::VoterState>(
              [&](const pb::VoterState&, Buffer) { return With<pb::VoterState>{state}; });
          Rpc::Registration log;
          if (slow) {
            log = voter(i).rpc().serve<pb::ShowCommittedEntry, pb::CommittedEntry>(
                [](const pb::ShowCommittedEntry&, Buffer) {
                  sleep_for(Seconds(5));
                  return With<pb::CommittedEntry>{};
                });
          }
          world::sleep_forever();
        });
      }
      restart({0, 1, 2, 3, 4});
      EXPECT_EQ(verdicts_later()[0], slow ? 'w' : 'v');
    }
  });
}

TEST_F(Witnesses, AVoterThatFailsToShowItsLogIsNotTakenForAnEarlierRelease) {
  with_cluster([&] {
    commit({0}, 30, 1, "lost");
    for (const Code code : {Code::failed, Code::unavailable}) {
      for (int i = 0; i < 8; ++i) voter(i).lose_power();
      for (int i = 1; i < 5; ++i)
        stand_in(i, [code]() -> pb::CommittedEntry { throw Failure(error(code, "The disk fails.")); });
      restart({0, 1, 2, 3, 4});
      EXPECT_EQ(verdicts_later()[0], 'w');
    }
  });
}

TEST_F(Witnesses, ADiskThatKnowsItIsRolledBackVouchesForNobody) {
  with_cluster([&] {
    const auto old = voter(0).drive().snapshot();
    sleep_for(Seconds(5));
    commit({1, 3, 5, 7}, 30, 1, "lost");
    for (int i = 0; i < 8; ++i) voter(i).lose_power();
    voter(0).drive().roll_back(old);
    // It is told of its later ticks, and is held up before it can act on that.
    voter(0).boot([this] {
      const VoterWitness witness(voter(0).rpc(), voter(0).disk(), "0", peers, true);
      world::sleep_forever();
    });
    restart({0, 1, 3, 5, 7});
    EXPECT_EQ(verdicts_later().substr(1), "w-w-w-w");
  });
}

TEST_F(Witnesses, ADiskThatIsFoundOutBetweenTwoQuestionsVouchesForNobody) {
  with_cluster([&] {
    commit({1}, 30, 1, "lost");
    for (int i = 0; i < 8; ++i) voter(i).lose_power();
    for (const int i : {3, 5, 7}) stand_in(i, [] { return pb::CommittedEntry(); });
    world.partition({"2", "4", "6"});  // so that the first question takes half a second
    voter(0).boot([this] {
      VoterWitness witness(voter(0).rpc(), voter(0).disk(), "0", peers, true);
      sleep_for(Seconds(1.3));
      witness.condemn().value();
      world::sleep_forever();
    });
    restart({0, 2, 3, 4, 5, 6, 7});
    sleep_for(Seconds(1));
    restart({1});
    EXPECT_EQ(verdicts_later()[1], 'w');
  });
}

TEST_F(Witnesses, ALostHistoryDoesNotWinOverTheLastToRecordTheOthersFirstCommit) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 5, "lost");
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    commit({0, 2, 4, 6}, 11, 3, "new");
    commit({7}, 10, 1, "");
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    ASSERT_EQ(verdicts_later(), "vwvwvwvv");
    commit({7}, 11, 3, "new");
    restart({7});
    EXPECT_EQ(verdicts_later(), "vdvdvdvv");
  });
}

TEST_F(Witnesses, ALostHistoryDoesNotVoteThoughPowerFailedDuringTheOthersFirstCommit) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 5, "lost");
    for (const int i : {1, 3, 5}) voter(i).lose_power();
    commit({0, 2, 4}, 11, 3, "new");
    commit({6, 7}, 10, 1, "");
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    const std::string letters = verdicts_later();
    EXPECTED_TO_FAIL("bug 841: it can win one of the two over, and then neither history has a majority",
                     EXPECT_NE(letters[1], 'v'));
  });
}

TEST_F(Witnesses, ALostHistoryThatNeverStoppedMeetsNoneOfTheOthersAndGivesWay) {
  with_cluster([&] {
    world.partition({"1", "3", "5"});
    sleep_for(Seconds(3));
    commit({1, 3, 5}, 30, 1, "lost");
    commit({0, 2, 4, 6, 7}, 20, 1, "new");
    for (const int i : {0, 2, 4, 6, 7}) voter(i).lose_power();
    world.heal();
    sleep_for(Seconds(10));
    restart({0, 2, 4, 6, 7});
    ASSERT_TRUE(world::eventually([&] { return verdicts[0] == Verdict::vote; }));
    const std::array met{"2467", "35", "0467", "15", "0267", "13", "0247", "0246"};
    for (int i = 0; i < 8; ++i) EXPECT_EQ(met_by(i), met[i]) << i;
    EXPECT_EQ(verdicts_later(), "vdvdvdvv");
  });
}

TEST_F(Witnesses, ALostHistoryThatReturnsDuringTheOthersFirstCommitMeetsNoneOfThem) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 1, "lost");
    commit({0, 2, 4}, 11, 1, "new");
    commit({6, 7}, 10, 1, "");
    ASSERT_EQ(met_by(0), "2467");
    const std::string met = met_by(1);
    EXPECTED_TO_FAIL("bug 960: those that have not recorded it seem only to lag", EXPECT_EQ(met, "35"));
  });
}

TEST_F(Witnesses, AVoterThatLaggedIsPartedFromOnceItTakesALostHistory) {
  with_cluster([&] {
    commit({3, 5}, 30, 1, "lost");
    commit({0, 2, 4, 6}, 20, 1, "new");
    commit({1}, 10, 1, "");
    voter(7).lose_power();
    ASSERT_EQ(met_by(0), "1246");
    ASSERT_EQ(met_by(1), "023456");
    Scope beside;
    beside.spawn([&] {
      sleep_for(Seconds(10));
      take_lost_history(1);
    });
    const Instant began = now();
    EXPECT_TRUE(parts_from(0, 1, Seconds(11)));
    EXPECT_TRUE(now() - began > Seconds(10));
    EXPECT_TRUE(parts_from(1, 0, Seconds(1)));
  });
}

TEST_F(Witnesses, NoVoterIsPartedFromForLaggingOrSilenceOrAnError) {
  with_cluster([&] {
    commit({0}, 30, 5, "kept");
    commit({1}, 20, 5, "kept");
    for (const int i : {3, 4, 5, 6}) voter(i).lose_power();
    voter(3).wipe();
    voter(4).boot([] { world::sleep_forever(); });
    stand_in(5, []() -> pb::CommittedEntry { throw Failure(error(Code::failed, "The disk fails.")); });
    restart({3, 4, 5});
    world.partition({"7"});
    for (int other = 1; other < 8; ++other) EXPECT_FALSE(parts_from(0, other, Seconds(10))) << other;
    EXPECT_FALSE(parts_from(1, 0, Seconds(10)));
  });
}

TEST_F(Witnesses, AVoterThatLaggedAndTakesALostHistoryIsPartedFromThoughItShowsNothing) {
  with_cluster([&] {
    commit({0, 2, 4, 6, 7}, 20, 1, "new");
    commit({1}, 10, 1, "");
    ASSERT_TRUE(met_by(0).starts_with("1"));
    world.partition({"1"});  // its supervisor's calls, which etcd's do not depend on
    take_lost_history(1);
    const bool parts = parts_from(0, 1, Seconds(3));
    EXPECTED_TO_FAIL("bug 960: silence closes no connection", EXPECT_TRUE(parts));
  });
}

TEST_F(Witnesses, VotersMeetThoseThatLagOrLearnOrAreOfAnEarlierReleaseButNotThoseThatShowNothing) {
  with_cluster([&] {
    commit({0}, 30, 5, "kept");
    commit({1}, 20, 5, "kept");
    commit({2}, 10, 1, "");
    for (const int i : {3, 4, 5, 6}) voter(i).lose_power();
    voter(3).wipe();
    voter(4).boot([] { world::sleep_forever(); });
    stand_in(5, []() -> pb::CommittedEntry { throw Failure(error(Code::failed, "The disk fails.")); });
    restart({3, 4, 5});
    ASSERT_EQ(verdicts_later()[3], 'r');
    EXPECT_EQ(met_by(0), "12347");
    EXPECT_EQ(met_by(2), "01347");
    EXPECT_EQ(met_by(3), "0124567");
  });
}

TEST_F(Witnesses, NoDiskGivesWayToVotersThatOnlyLagOrToHalfOfThem) {
  with_cluster([&] {
    commit({1, 3, 5}, 30, 5, "kept");
    commit({0, 2, 4, 6, 7}, 10, 1, "");
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    EXPECT_EQ(verdicts_later(), "vvvvvvvv");
    commit({7}, 30, 5, "kept");
    commit({0, 2, 4, 6}, 40, 6, "other");
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    EXPECT_EQ(verdicts_later(), "wwwwwwww");
  });
}

TEST_F(Witnesses, OldDisksThatAMajorityHasTakenInAreNotCondemnedByLateVotersAtARestart) {
  with_cluster([&] {
    std::map<int, world::Drive::Snapshot> old;
    for (const int i : {0, 2, 4}) old[i] = voter(i).drive().snapshot();
    for (const int i : {6, 7}) voter(i).lose_power();
    sleep_for(Seconds(100));
    commit({1, 3, 5}, 30, 1, "lost");
    for (int i = 0; i < 6; ++i) voter(i).lose_power();
    for (const int i : {0, 2, 4}) voter(i).drive().roll_back(old[i]);
    restart({0, 2, 4, 6, 7});
    ASSERT_EQ(verdicts_later(), "v-v-v-vv");
    commit({0, 2, 4, 6, 7}, 20, 1, "new");
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    EXPECT_EQ(verdicts_later(), "vdvdvdvv");
  });
}

TEST_F(Witnesses, ThreeWipedVotersAreReplaced) {
  with_cluster([&] {
    for (const int i : {0, 1, 6}) voter(i).wipe();
    restart({0, 1, 6});
    EXPECT_EQ(verdicts_later(), "rrvvvvrv");
    may_rejoin = true;
    EXPECT_EQ(verdicts_later(), "vvvvvvvv");
    restart({0, 1, 6});
    may_rejoin = false;
    EXPECT_EQ(verdicts_later(), "vvvvvvvv");
  });
}

TEST_F(Witnesses, AWipedMajorityNeverFoundsASecondCluster) {
  with_cluster([&] {
    world.partition({"7"});
    for (int i = 0; i < 7; ++i) voter(i).wipe();
    restart({0, 1, 2, 3, 4, 5, 6});
    EXPECT_EQ(verdicts_later(), "wwwwwwwv");
    world.heal();
    EXPECT_EQ(verdicts_later(), "wwwwwwwv");
  });
}

TEST_F(Witnesses, RolledBackDisksAreFoundOutEvenAfterPowerIsLostEverywhere) {
  with_cluster([&] {
    std::vector<world::Drive::Snapshot> old;
    for (int i = 0; i < 3; ++i) old.push_back(voter(i).drive().snapshot());
    sleep_for(Seconds(1.5));
    for (int i = 0; i < 8; ++i) voter(i).lose_power();
    for (int i = 0; i < 3; ++i) voter(i).drive().roll_back(old[i]);
    restart({0, 1, 2});
    EXPECT_EQ(verdicts_later(), "www-----");
    restart({3, 4, 5, 6, 7});
    EXPECT_EQ(verdicts_later(), "rrrvvvvv");
  });
}

TEST_F(Witnesses, ALostLogOrADamagedStateCondemnsTheDisk) {
  with_cluster([&] {
    for (const int i : {2, 4}) voter(i).crash();
    voter(2).drive().remove("log").value();
    voter(4).drive().flip_bit("voter-state", 200);
    restart({2, 4});
    EXPECT_EQ(verdicts_later(), "vvrvrvvv");
  });
}

TEST_F(Witnesses, ADiskOfTheClusterBeforeADisasterDoesNotVoteInTheNext) {
  with_cluster([&] {
    const auto old = voter(5).drive().snapshot();
    for (int i = 0; i < 8; ++i) voter(i).wipe();
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    ASSERT_EQ(verdicts_later(), "vvvvvvvv");
    voter(5).crash();
    voter(5).drive().roll_back(old);
    restart({5});
    EXPECT_EQ(verdicts_later(), "vvvvvrvv");
  });
}

}  // namespace
}  // namespace farsolve::control
