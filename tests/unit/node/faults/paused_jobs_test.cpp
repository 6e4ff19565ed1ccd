#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/node.pb.h"
#include "job/protocol/wire.hpp"
#include "job/worker/dense/factors.hpp"
#include "lu/dense/exchange/piece.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using world::eventually;

// Sixteen workers, and a job that is slow enough to be struck while it runs.
class Life : public testing::TestWithParam<int> {
 protected:
  explicit Life(Index n = 96) : system("job", n, 1) { system.submission.options.set_panel_width(n / 24); }

  // Straight from etcd, so that it does not matter which workers are up.
  pb::Job job(const std::string& id = "job") {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key(id)));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  }
  std::string coordinator() {
    const auto role = cluster.etcd.entries(control::KeyRange::only(control::kCoordinatorKey));
    return role.empty() ? "" : role[0].value;
  }
  bool gets_paused() {
    return eventually([&] { return control::is_paused(job()); }, Seconds(300));
  }
  bool gets_solved(const std::string& id = "job", Seconds timeout = Seconds(300)) {
    return eventually([&] { return job(id).state() == pb::SOLVED; }, timeout);
  }

  void start() {
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.05);
    cluster.commit("a1", system).value();
    ASSERT_TRUE(eventually([&] { return job().progress().checkpoint_step() >= 2; }));
  }

  // More than any promise covers.
  std::vector<world::Node*> most_workers() {
    std::vector<world::Node*> nodes;
    for (const char* name : {"a2", "a3", "a4", "b2", "b3", "b4", "c2", "c3", "c4", "d2", "d3", "d4"})
      nodes.push_back(&cluster.world.node(name));
    return nodes;
  }
  void lose_disks(const std::vector<world::Node*>& nodes) {
    for (world::Node* node : nodes) node->wipe(), node->restart();
  }

  Index workers_with_tiles(bool only_in_use = false) {
    Index count = 0;
    for (const char site : {'a', 'b', 'c', 'd'}) {
      for (int i = 1; i <= 4; ++i) {
        std::ignore = cluster.once_at(fmt::format("{}{}", site, i), [&](Worker& worker) {
          worker.solver().inspect(
              [&](const job::HeldFactors&, Epoch epoch) { count += !only_in_use || epoch != 0; });
          return Status();
        });
      }
    }
    return count;
  }

  void solve_another() {
    const System other("other", 32, 2);
    cluster.upload(coordinator(), other).value();
    cluster.commit(coordinator(), other).value();
    EXPECT_TRUE(gets_solved("other", Seconds(40)));
  }

  // As a job that exhausts its coordinator's memory would. Returns once it is paused.
  void kill_each_coordinator_as_it_refines(Index& killed) {
    const auto is_deadly = [&] {
      const pb::Job seen = job();
      return seen.progress().phase() == "refining" && cluster.world.node(seen.coordinator()).up() &&
             seen.timing().started_at_s() + seen.timing().solve_s() >
                 seen.recent_coordinators().rbegin()->took_job_at_s();
    };
    while (eventually([&] { return control::is_paused(job()) || is_deadly(); }) &&
           !control::is_paused(job())) {
      cluster.world.node(job().coordinator()).crash();
      ASSERT_LE(++killed, 8);
    }
  }

  auto losing_news_of_the_pause() {
    return [this](const Address&, const Address&, Packet& packet) {
      constexpr std::size_t kEnvelopeSize = 17;
      constexpr char kOneWay = 1;
      const google::protobuf::LogSilencer about_other_messages;
      pb::JobNews news;
      if (!packet.header.starts_with(kOneWay) || !news.ParseFromString(packet.header.substr(kEnvelopeSize)) ||
          news.job().id() != "job" || !control::is_paused(news.job()))
        return true;
      ++lost_news;
      news.mutable_job()->clear_pause();  // a packet that vanished would be noticed
      packet.header = packet.header.substr(0, kEnvelopeSize) + news.SerializeAsString();
      return true;
    };
  }

  Index lost_news = 0;
  Cluster cluster{std::uint64_t(GetParam()), 4};
  System system;
};

// Any one worker could rebuild a smaller system's parts.
class LostInput : public Life {
 protected:
  static constexpr Index kOrder = 384;
  LostInput() : Life(kOrder) {}
};

TEST_P(LostInput, AJobWhoseInputIsGoneWaitsAsideUntilTheSameDataIsSentAgain) {
  cluster.settings.max_running_jobs = 1;
  cluster.run([&] {
    start();
    lose_disks(most_workers());
    ASSERT_TRUE(gets_paused());
    EXPECT_THAT(job().reason(), AllOf(HasSubstr("It needs parts "), HasSubstr("Submit the same A and b")));
    EXPECT_TRUE(eventually([&] { return workers_with_tiles() == 0; }, Seconds(5)));
    solve_another();

    const System different("job", kOrder, 2);
    EXPECT_EQ(cluster.upload("b1", different).error().code, Code::conflict);
    EXPECT_EQ(cluster.commit("b1", different).error().code, Code::conflict);
    EXPECT_EQ(cluster.commit("b1", system).error().code, Code::corrupt) << "nothing has been sent yet";
    ASSERT_TRUE(control::is_paused(job()));

    const Index checkpoint = job().progress().checkpoint_step();
    cluster.upload("b1", system).value();
    cluster.commit("b1", system).value();
    ASSERT_TRUE(gets_solved());
    EXPECT_EQ(job().attempts_size(), 1);
    EXPECT_GE(job().recoveries().rbegin()->resumed_from_step(), checkpoint);
  });
}

TEST_P(LostInput, AJobThatEveryDiskHasLostTakesItsDataAgainBeforeItIsPaused) {
  cluster.run([&] {
    start();
    lose_disks(most_workers());
    for (const char* name : {"a1", "b1", "c1", "d1"}) lose_disks({&cluster.world.node(name)});
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
    ASSERT_EQ(job().state(), pb::RUNNING);
    cluster.upload("b1", system).value();
    cluster.commit("b1", system).value();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(LostInput, AJobNamesTheWorkersThatItNeedsAndGoesOnWhenTheyReturn) {
  cluster.run([&] {
    start();
    for (world::Node* node : most_workers()) node->crash();
    ASSERT_TRUE(gets_paused());
    EXPECT_THAT(job().reason(), HasSubstr("(a2, a3, a4, b2, b3, b4, c2, c3, c4, d2, d3, d4)"));
    for (world::Node* node : most_workers()) node->restart();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(LostInput, ALoadCaseTakesTheMatrixThatItBorrowedAgain) {
  cluster.run([&] {
    const System owner("owner", kOrder, 1);
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    ASSERT_TRUE(gets_solved("owner"));
    System borrower = system;
    borrower.parts.clear();
    borrower.submission.matrix_parts.reset();
    borrower.submission.matrix_of = "owner";
    std::swap(system, borrower);
    start();
    lose_disks(most_workers());
    ASSERT_TRUE(gets_paused());
    EXPECT_THAT(cluster.commit("b1", system).error().message, HasSubstr("submit it with A.npy"));

    std::swap(system, borrower);
    cluster.upload("b1", system).value();
    cluster.commit("b1", system).value();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(LostInput, ALoadCaseThatIsRepeatedWhileItsMatrixIsAwayIsNoBadInput) {
  cluster.run([&] {
    const System owner("owner", kOrder, 1);
    cluster.upload("a1", owner).value();
    cluster.commit("a1", owner).value();
    ASSERT_TRUE(gets_solved("owner"));
    system.parts.clear(), system.submission.matrix_parts.reset(), system.submission.matrix_of = "owner";
    start();
    const std::vector<world::Node*> most = most_workers(), away(most.begin(), most.begin() + 6);
    lose_disks({most.begin() + 6, most.end()});
    for (world::Node* node : away) node->crash();
    ASSERT_TRUE(gets_paused());
    sleep_for(Seconds(30));
    const auto repeat = [&](Worker& w) { return w.uploads().commit(system.submission); };
    EXPECT_EQ(cluster.once_at("b1", repeat).error().code, Code::unavailable);
    for (world::Node* node : away) node->restart();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(LostInput, AJobThatEndedWhilePausedIsNotRescued) {
  cluster.run([&] {
    start();
    lose_disks(most_workers());
    ASSERT_TRUE(gets_paused());
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("job"); }).value();
    EXPECT_EQ(cluster.upload("b1", system).error().code, Code::conflict);
    EXPECT_EQ(cluster.commit("b1", system)->state(), pb::CANCELLED);
  });
}

// The workers answer every poll, and the rows that they wait for never come.
class Stall : public Life {
 protected:
  void lose_pieces_while(std::function<bool()> condition, bool and_news = false) {
    cluster.world.links().set_filter([=, this](const Address& from, const Address& to, Packet& packet) {
      if (and_news) losing_news_of_the_pause()(from, to, packet);
      constexpr std::size_t kEnvelopeSize = 17;
      job::wire::Piece piece;
      if (packet.payload.empty() || !piece.ParseFromString(packet.header.substr(kEnvelopeSize)) ||
          lu::Kind(piece.name().kind()) != lu::Kind::share || !condition())
        return true;
      piece.set_epoch(0);  // a packet that vanished would be noticed
      packet.header = packet.header.substr(0, kEnvelopeSize) + piece.SerializeAsString();
      return true;
    });
  }
};

TEST_P(Stall, AJobThatStandsStillIsRestartedFromItsCheckpoint) {
  cluster.settings.stall_timeout_s = 20;
  cluster.run([&] {
    start();
    lose_pieces_while([&, epoch = job().epoch()] { return job().epoch() == epoch; });
    ASSERT_TRUE(gets_solved());
    EXPECT_EQ(job().stalls(), 1);
    ASSERT_EQ(job().recoveries_size(), 1);
    EXPECT_THAT(job().recoveries(0).cause(), HasSubstr("no progress for 20 s"));
    EXPECT_GE(job().recoveries(0).resumed_from_step(), 2);
  });
}

TEST_P(Stall, AJobThatRestartsDoNotHelpIsSetAsideAndTriedLater) {
  cluster.settings.stall_timeout_s = 10;
  cluster.run([&] {
    start();
    lose_pieces_while([] { return true; });
    ASSERT_TRUE(gets_paused());
    EXPECT_EQ(job().pause().cause(), pb::Pause::REPEATED_FAILURE);
    cluster.world.links().set_filter({});
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(Stall, AJobThatIsPausedForRepeatedFailureKeepsItsWork) {
  cluster.settings.stall_timeout_s = 10;
  cluster.run([&] {
    start();
    lose_pieces_while([] { return true; });
    ASSERT_TRUE(gets_paused());
    ASSERT_EQ(job().pause().cause(), pb::Pause::REPEATED_FAILURE);
    cluster.world.links().set_filter({});
    ASSERT_TRUE(gets_solved());
    ASSERT_GT(job().recoveries_size(), 0);
    const pb::Recovery last = *job().recoveries().rbegin();
    EXPECT_EQ(last.replayed_tiles(), last.restored_tiles());
  });
}

TEST_P(Stall, AJobThatIsPausedForRepeatedFailureGivesItsMemoryToAnotherAndKeepsItsWork) {
  cluster.settings.stall_timeout_s = 10;
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 16) / 16;
  cluster.run([&] {
    start();
    lose_pieces_while([] { return true; });
    ASSERT_TRUE(gets_paused());
    cluster.world.links().set_filter({});
    const Index saved = probe_counts()["solve.saved_evicted_tile"];
    System other("other", 96, 2);
    other.submission.options = system.submission.options;
    cluster.upload(coordinator(), other).value();
    cluster.commit(coordinator(), other).value();
    EXPECT_TRUE(gets_solved("other", Seconds(40)));
    EXPECT_GT(probe_counts()["solve.saved_evicted_tile"], saved);
    ASSERT_TRUE(gets_solved());
    const pb::Recovery last = *job().recoveries().rbegin();
    EXPECT_EQ(last.replayed_tiles(), last.restored_tiles());
  });
}

TEST_P(Stall, AJobThatIsPausedForRepeatedFailureKeepsItsWorkAlthoughTheNewsIsLost) {
  cluster.settings.stall_timeout_s = 10;
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 16) / 16;
  cluster.run([&] {
    start();
    lose_pieces_while([] { return true; }, true);
    ASSERT_TRUE(gets_paused());
    ASSERT_EQ(job().pause().cause(), pb::Pause::REPEATED_FAILURE);
    ASSERT_TRUE(eventually([&] { return lost_news > 0; }));
    cluster.world.links().set_filter(losing_news_of_the_pause());
    System other("other", 96, 2);
    other.submission.options = system.submission.options;
    cluster.upload(coordinator(), other).value();
    cluster.commit(coordinator(), other).value();
    EXPECT_TRUE(gets_solved("other", Seconds(40)));
    ASSERT_TRUE(gets_solved());
    const pb::Recovery last = *job().recoveries().rbegin();
    EXPECT_GT(last.restored_tiles(), 0);
    EXPECT_EQ(last.replayed_tiles(), last.restored_tiles());
  });
}

TEST_P(Life, AJobThatGetsOnIsNoStallHoweverLongItTakes) {
  cluster.settings.stall_timeout_s = 5;
  cluster.run([&] {
    start();
    ASSERT_TRUE(gets_solved());
    EXPECT_GT(job().timing().solve_s(), 2 * cluster.settings.stall_timeout_s);
    EXPECT_EQ(job().stalls(), 0);
  });
}

TEST_P(Life, AJobThatKillsItsCoordinatorsIsSetAsideAndRetriedEverMoreRarely) {
  cluster.settings.max_running_jobs = 1;
  cluster.run([&] {
    start();
    Index killed = 0;
    kill_each_coordinator_as_it_refines(killed);
    EXPECT_EQ(killed, 4);
    EXPECT_THAT(job().reason(), HasSubstr("its last 4 coordinators"));
    EXPECT_TRUE(eventually([&] { return workers_with_tiles(true) == 0; }, Seconds(5)));
    const auto wait_for_retry = [&] {
      const Instant paused_at = now();
      EXPECT_TRUE(eventually([&] { return job().state() == pb::RUNNING; }));
      return (now() - paused_at).count();
    };
    side_by_side([&] { solve_another(); }, [&] { EXPECT_GE(wait_for_retry(), 55); });

    kill_each_coordinator_as_it_refines(killed);
    EXPECT_EQ(killed, 5);
    EXPECT_GE(job().pause().retry_at_s() - this_runtime().cluster_time_s(), 115);
    for (Index down = 6; down <= 8; ++down) {
      const Seconds least(60 << (down - 5));
      EXPECT_FALSE(eventually([&] { return job().state() == pb::RUNNING; }, least - Seconds(5)));
      ASSERT_TRUE(eventually([&] { return job().state() == pb::RUNNING; }, least));
      kill_each_coordinator_as_it_refines(killed);
      ASSERT_EQ(killed, down);
    }
    const Seconds until_retry(job().pause().retry_at_s() - this_runtime().cluster_time_s());
    EXPECT_FALSE(eventually([&] { return job().state() == pb::RUNNING; }, until_retry + Seconds(60)))
        << "a ninth would be the majority";
    const System third("third", 32, 3);
    cluster.upload(coordinator(), third).value();
    cluster.commit(coordinator(), third).value();
    EXPECT_TRUE(gets_solved("third", Seconds(40))) << "the half that is left serves others";
    cluster.world.node(job().recent_coordinators(0).worker()).restart();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(Life, AJobThatKeepsKillingItsCoordinatorsFailsByItself) {
  cluster.run([&] {
    start();
    Index victims = 0;
    while (job().state() != pb::FAILED) {
      Index killed = 0;
      kill_each_coordinator_as_it_refines(killed);
      ASSERT_LE(victims += killed, 12);
      for (world::Node& node : cluster.world.nodes()) {
        if (!node.up()) node.restart();
      }
      ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
      const auto skip_the_hours = [](pb::Job& paused) -> Status {
        if (control::is_paused(paused)) paused.mutable_pause()->set_retry_at_s(0);
        return {};
      };
      cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", skip_the_hours); }).value();
      ASSERT_TRUE(eventually([&] { return job().state() == pb::RUNNING || job().state() == pb::FAILED; }));
    }
    EXPECT_THAT(job().reason(), HasSubstr("stopped 12 coordinators"));
    solve_another();
  });
}

class SetAside : public Life {
 protected:
  // Snapshots keep the lost work within its budget only if no more than half of the tiles are lost.
  double share_of_tiles_lost(const std::function<void()>& meanwhile) {
    start();
    Index tiles = 0, killed = 0;
    const auto count_tiles = [&](Worker& worker) {
      worker.solver().inspect([&](const job::HeldFactors& factors, Epoch) {
        tiles = dynamic_cast<const job::Factors&>(factors).shard.layout.tiles();
      });
      return Status();
    };
    cluster.at("a1", count_tiles).value();
    EXPECT_GT(tiles, 0);
    kill_each_coordinator_as_it_refines(killed);
    meanwhile();
    EXPECT_TRUE(control::is_paused(job()));
    EXPECT_TRUE(gets_solved());
    const pb::Recovery last = *job().recoveries().rbegin();
    return double(last.replayed_tiles() - last.restored_tiles()) / double(tiles);
  }

  Index workers_with_its_tiles() {
    Index count = 0;
    for (const world::Node& node : cluster.world.nodes()) {
      if (node.name().starts_with("voter")) continue;
      std::ignore = cluster.once_at(node.name(), [&](Worker& worker) {
        worker.solver().inspect([&](const job::HeldFactors& factors, Epoch) {
          count += factors.attempt.factors() == job().attempts(0).factors() && factors.memory_at_rest() > 0;
        });
        return Status();
      });
    }
    return count;
  }

  void solve_load_case() {
    System load("load", 96, 1);
    load.parts.clear();
    load.submission.matrix_parts.reset();
    load.submission.matrix_of = "job";
    cluster.upload(coordinator(), load).value();
    cluster.commit(coordinator(), load).value();
    ASSERT_TRUE(gets_solved("load", Seconds(40)));
    ASSERT_TRUE(job("load").attempts(0).reused_factors());
  }

  void solve_one_that_needs_the_memory() {
    const Index holders = workers_with_its_tiles();
    System other("other", 96, 2);
    other.submission.options = system.submission.options;
    cluster.upload(coordinator(), other).value();
    cluster.commit(coordinator(), other).value();
    EXPECT_TRUE(gets_solved("other", Seconds(40)));
    EXPECT_LT(workers_with_its_tiles(), holders);
  }
};

TEST_P(SetAside, AJobLosesOnlyTheWorkOfTheWorkersThatCrashed) {
  cluster.run([&] { EXPECT_LE(share_of_tiles_lost([] {}), 0.5); });
}

TEST_P(SetAside, AJobKeepsItsTilesWhileOthersRunBesideThem) {
  cluster.run([&] { EXPECT_LE(share_of_tiles_lost([&] { solve_another(); }), 0.5); });
}

TEST_P(SetAside, AJobGivesItsMemoryToOneThatNeedsItAndStillKeepsItsWork) {
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 12) / 12;
  cluster.run([&] {
    const double lost = share_of_tiles_lost([&] {
      const Index holders = workers_with_its_tiles();
      System other("other", 96, 2);
      other.submission.options = system.submission.options;
      cluster.upload(coordinator(), other).value();
      cluster.commit(coordinator(), other).value();
      EXPECT_TRUE(gets_solved("other", Seconds(40)));
      EXPECT_LT(workers_with_its_tiles(), holders);
    });
    EXPECT_LE(lost, 0.5);
    EXPECT_EQ(job().attempts_size(), 1);
  });
}

TEST_P(SetAside, AJobKeepsItsWorkAlthoughALoadCaseHasUsedItsTiles) {
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 12) / 12;
  cluster.run([&] {
    const double lost = share_of_tiles_lost([&] {
      System load("load", 96, 1);
      load.parts.clear();
      load.submission.matrix_parts.reset();
      load.submission.matrix_of = "job";
      cluster.upload(coordinator(), load).value();
      cluster.commit(coordinator(), load).value();
      ASSERT_TRUE(gets_solved("load", Seconds(40)));
      ASSERT_TRUE(job("load").attempts(0).reused_factors());

      const Index holders = workers_with_its_tiles();
      System other("other", 96, 2);
      other.submission.options = system.submission.options;
      cluster.upload(coordinator(), other).value();
      cluster.commit(coordinator(), other).value();
      EXPECT_TRUE(gets_solved("other", Seconds(40)));
      EXPECT_LT(workers_with_its_tiles(), holders);
    });
    EXPECT_LE(lost, 0.5);
  });
}

TEST_P(SetAside, AJobKeepsTheTilesThatALoadCaseHasPutOnRestartedWorkers) {
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 16) / 16;
  cluster.run([&] {
    const double lost = share_of_tiles_lost([&] {
      for (world::Node& node : cluster.world.nodes()) {
        if (!node.up()) node.restart();
      }
      for (const char* name : {"a3", "b3", "c3"}) cluster.world.node(name).restart();
      ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
      const Index holders = workers_with_its_tiles();
      solve_load_case();
      ASSERT_GT(workers_with_its_tiles(), holders);
      solve_one_that_needs_the_memory();
    });
    EXPECT_EQ(lost, 0);
  });
}

TEST_P(SetAside, AJobKeepsItsWorkAlthoughTheNewsOfItsPauseIsLost) {
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 12) / 12;
  cluster.world.links().set_filter(losing_news_of_the_pause());
  cluster.run([&] { EXPECT_LE(share_of_tiles_lost([&] { solve_one_that_needs_the_memory(); }), 0.5); });
  EXPECT_GT(lost_news, 0);
}

TEST_P(SetAside, AJobWhoseTilesTheStoreRefusesStillGivesItsMemoryToAnother) {
  cluster.memory = scheduler::memory_needed(system.submission.shape.matrix_size(), 12) / 12;
  cluster.run([&] {
    share_of_tiles_lost([&] {
      const Index holders = workers_with_its_tiles();
      System other("other", 96, 2);
      other.submission.options = system.submission.options;
      cluster.upload(coordinator(), other).value();
      const Index saved = probe_counts()["solve.saved_evicted_tile"];
      for (world::Node& node : cluster.world.nodes())
        node.drive().set_capacity(node.drive().used() + 15 * kPageSize);  // less than jobs are promised
      cluster.commit(coordinator(), other).value();
      EXPECT_TRUE(gets_solved("other", Seconds(40)));
      EXPECT_LT(workers_with_its_tiles(), holders);
      EXPECT_EQ(probe_counts()["solve.saved_evicted_tile"], saved);
      for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(kGiB);
    });
  });
}

TEST_P(Life, AHarmlessJobEndsAlthoughFiveOfItsCoordinatorsStayDown) {
  cluster.run([&] {
    start();
    Index killed = 0;
    kill_each_coordinator_as_it_refines(killed);
    ASSERT_TRUE(eventually([&] { return job().state() == pb::RUNNING; }));
    kill_each_coordinator_as_it_refines(killed);
    ASSERT_EQ(killed, 5) << "of sixteen, and no more will die";
    const Seconds until_retry(job().pause().retry_at_s() - this_runtime().cluster_time_s());
    EXPECT_TRUE(gets_solved("job", until_retry + Seconds(120))) << job().reason();
  });
}

TEST_P(Life, CoordinatorsThatCameBackAndDiedOfSomethingElseDoNotHoldAJob) {
  cluster.run([&] {
    start();
    Index killed = 0;
    kill_each_coordinator_as_it_refines(killed);
    const auto victims = job().recent_coordinators();
    for (const pb::Incarnation& victim : victims) cluster.world.node(victim.worker()).restart();
    ASSERT_TRUE(eventually([&] { return job().state() == pb::RUNNING; }));
    kill_each_coordinator_as_it_refines(killed);
    for (const pb::Incarnation& victim : victims) cluster.world.node(victim.worker()).crash();
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(Life, CoordinatorsThatComeBackDuringThePauseAreNoLongerItsVictims) {
  cluster.run([&] {
    start();
    Index killed = 0;
    kill_each_coordinator_as_it_refines(killed);
    const auto back = [&] {
      return std::ranges::count_if(job().recent_coordinators(), &pb::Incarnation::came_back);
    };
    EXPECT_FALSE(eventually([&] { return back() > 0; }, Seconds(10)));
    const pb::Job paused = job();
    for (const pb::Incarnation& victim : paused.recent_coordinators())
      cluster.world.node(victim.worker()).restart();
    EXPECT_TRUE(eventually([&] { return back() == killed; }, Seconds(15)));
    EXPECT_TRUE(control::is_paused(job()));
  });
}

TEST_P(Life, AJobThatWasSetAsideIsRetriedAlthoughTheClockIsSetBack) {
  cluster.run([&] {
    start();
    Index killed = 0;
    kill_each_coordinator_as_it_refines(killed);
    ASSERT_TRUE(job().has_pause());
    for (world::Node& node : cluster.world.nodes()) node.skew_clock(Seconds(-86'400), 1);
    EXPECT_TRUE(gets_solved());
  });
}

TEST_P(Life, AJobThatGetsOnOutlivesAnyNumberOfCoordinators) {
  system = System("job", 192, 1);
  system.submission.options.set_panel_width(2);
  cluster.run([&] {
    const Index set_aside = probe_counts()["control.job_set_aside"];
    start();
    for (int crashes = 0; crashes < 7; ++crashes) {
      const pb::Job before = job();
      ASSERT_EQ(before.state(), pb::RUNNING);
      cluster.world.node(before.coordinator()).crash();
      ASSERT_TRUE(eventually([&] {
        return job().epoch() > before.epoch() &&
               job().progress().checkpoint_step() > before.progress().checkpoint_step() + 1;
      }));
    }
    EXPECT_TRUE(gets_solved());
    EXPECT_EQ(probe_counts()["control.job_set_aside"], set_aside);
  });
}

TEST_P(Life, ACoordinatorThatSavedNothingWasNotLostInItsPredecessorsPhase) {
  cluster.run([&] {
    start();
    for (int crashes = 1; crashes <= 5; ++crashes) {
      const Epoch epoch = job().epoch();
      cluster.world.node(job().coordinator()).crash();
      ASSERT_TRUE(eventually([&] { return job().epoch() > epoch; }));
      ASSERT_EQ(control::is_paused(job()), crashes == 5);
    }
    EXPECT_TRUE(gets_solved()) << "the first retry is made although five are down";
  });
}

TEST_P(Stall, CoordinatorsThatSurviveAJobAreNotHeldAgainstIt) {
  cluster.run([&] {
    const Index set_aside = probe_counts()["control.job_set_aside"];
    start();
    lose_pieces_while([] { return true; });
    for (int pauses = 0; pauses < 8; ++pauses) {
      world::Node& holder = cluster.world.node(job().coordinator());
      holder.pause();
      ASSERT_TRUE(eventually([&] { return job().coordinator() != holder.name(); }));
      holder.resume();
      ASSERT_TRUE(eventually([&] { return job().recent_coordinators_size() == 1; }));
    }
    EXPECT_EQ(probe_counts()["control.job_set_aside"], set_aside);
  });
}

TEST_P(Stall, OnlyTheTenthOutageInARowIsHeldAgainstAJob) {
  cluster.run([&] {
    start();
    lose_pieces_while([] { return true; });
    for (int cuts = 1; cuts <= 10; ++cuts) {
      const Epoch epoch = job().epoch();
      for (world::Node& node : cluster.world.nodes()) node.lose_power();
      sleep_for(Seconds(1));
      for (world::Node& node : cluster.world.nodes()) node.restart();
      ASSERT_TRUE(eventually([&] { return job().epoch() > epoch; }));
      ASSERT_EQ(control::is_paused(job()), cuts == 10);
    }
  });
}

TEST(Blame, AWorkerThatKeepsTakingOverFromItselfCountsAsOutages) {
  world::World world(1);
  world.run([] {
    pb::Job job;
    job.set_state(pb::RUNNING);
    job.set_coordinator("a1");
    for (int crashes = 0; crashes <= 10; ++crashes) {
      pb::Incarnation process;
      process.set_worker("a1");
      process.set_number(crashes);
      process.set_started_at_s(10 * crashes);
      process.set_took_job_at_s(10 * crashes + 1);
      control::hand_to(job, process);
      ASSERT_EQ(control::is_paused(job), crashes == 10);
    }
  });
}

TEST(Blame, NewlySavedRightHandSidesAreACheckpoint) {
  const auto is_set_aside = [](bool saves_more) {
    pb::Job job;
    job.set_state(pb::RUNNING);
    job.mutable_progress()->set_phase("refining");
    job.mutable_progress()->add_saved_batches()->set_count(8);
    for (int crashes = 0; crashes <= 10; ++crashes) {
      pb::Incarnation process;
      process.set_worker(std::to_string(crashes));
      process.set_number(crashes);
      process.set_took_job_at_s(10 * crashes);
      control::hand_to(job, process);
      if (control::is_paused(job)) return true;
      job.set_coordinator(process.worker());
      const pb::Job before = job;
      job.mutable_timing()->set_solve_s(10 * crashes + 5);
      job.mutable_progress()->set_solved_rhs_count(16 + crashes);
      if (saves_more) job.mutable_progress()->add_saved_batches()->set_count(8);
      control::note_progress(before, job);
    }
    return false;
  };
  world::World world(1);
  world.run([&] {
    EXPECT_FALSE(is_set_aside(true));
    EXPECT_TRUE(is_set_aside(false));
  });
}

TEST(Blame, ARetryIsMadeWhileAMinorityIsDownUnlessTheJobCouldTakeTheMajority) {
  const auto is_retried = [](Index all, Index victims, Index others) {
    pb::Job job;
    std::vector<Member> workers;
    for (Index i = 0; i < all; ++i) {
      workers.push_back({.name = std::to_string(i), .live = i >= victims + others});
      if (i < victims && i >= victims - 32) job.add_recent_coordinators()->set_worker(workers.back().name);
    }
    return control::may_risk_another_coordinator(job, workers);
  };
  EXPECT_TRUE(is_retried(12, 5, 0));
  EXPECT_FALSE(is_retried(12, 6, 0));
  EXPECT_FALSE(is_retried(12, 4, 2));
  EXPECT_FALSE(is_retried(8, 4, 0));
  EXPECT_TRUE(is_retried(13, 4, 1));
  EXPECT_FALSE(is_retried(13, 5, 1));
  EXPECT_FALSE(is_retried(13, 6, 0));
  EXPECT_TRUE(is_retried(256, 127, 0));
  EXPECT_FALSE(is_retried(255, 127, 0));
  EXPECT_TRUE(is_retried(12, 1, 5)) << "a large site is lost, with the coordinator";
}

TEST(Blame, AJobIsRetriedWhenItIsDueUnderEveryCoveredFaultAndNoOther) {
  const auto is_retried = [](Index all, Index down, Index sites_down, double overdue_s) {
    pb::Job job;
    job.set_retries(1);
    job.mutable_pause()->set_retry_at_s(this_runtime().cluster_time_s() - overdue_s);
    std::vector<Member> workers;
    for (Index i = 0; i < all; ++i) {
      const std::string site = i < down ? std::to_string(i % sites_down) : "up";
      workers.push_back({.name = std::to_string(i), .site = site, .live = i >= down});
      if (i < 4) job.add_recent_coordinators()->set_worker(workers.back().name);
    }
    return control::may_retry(job, workers);
  };
  world::World(1).run([&] {
    EXPECT_FALSE(is_retried(9, 4, 2, -1));
    EXPECT_TRUE(is_retried(9, 4, 2, 1));
    EXPECT_TRUE(is_retried(255, 127, 2, 1));
    EXPECT_TRUE(is_retried(8, 4, 1, 1)) << "a site with half of the workers";
    EXPECT_FALSE(is_retried(8, 4, 2, 1e6));
    EXPECT_FALSE(is_retried(9, 5, 2, 1e6));
    EXPECT_TRUE(is_retried(10, 4, 2, 1));
    EXPECT_FALSE(is_retried(10, 4, 2, -1));
  });
}

TEST(Blame, NoRetryCanTakeTheMajorityThoughSomeVictimsAreBack) {
  const auto is_retried = [](Index all, Index back, Index down) {
    pb::Job job;
    std::vector<Member> workers;
    for (Index i = 0; i < all; ++i) {
      workers.push_back({.name = std::to_string(i), .live = i < back || i >= back + down});
      if (i < 4) job.add_recent_coordinators()->set_worker(workers.back().name);
    }
    return control::may_risk_another_coordinator(job, workers);
  };
  for (const Index back : {0, 1, 2, 3}) {
    EXPECT_FALSE(is_retried(9, back, 4)) << back;
    EXPECT_FALSE(is_retried(16, back, 8)) << back;
    EXPECT_TRUE(is_retried(16, back, 7)) << back;
  }
  EXPECT_TRUE(is_retried(9, 4, 4)) << "it has taken nobody for good";
  EXPECT_TRUE(is_retried(8, 0, 3)) << "one of the four of nine has been removed";
}

class Restarts : public Life {
 protected:
  // At once, so that no connection is refused for long.
  void expect_solved_while_restarting(const std::string& name) {
    const Index set_aside = probe_counts()["control.job_set_aside"];
    Scope restarts;
    restarts.spawn([&] {
      for (;; sleep_for(Seconds(2 + 2 * this_runtime().random_fraction())))
        cluster.world.node(name).restart();
    });
    EXPECT_TRUE(gets_solved()) << job().recoveries_size() << " recoveries";
    EXPECT_LE(job().recoveries_size(), 4);
    EXPECT_EQ(probe_counts()["control.job_set_aside"], set_aside);
  }
};

TEST_P(Restarts, AWorkerThatKeepsRestartingIsLeftOut) {
  cluster.run([&] {
    start();
    expect_solved_while_restarting(coordinator() == "b2" ? "c2" : "b2");
  });
}

TEST_P(Restarts, ACoordinatorThatKeepsRestartingLosesItsRole) {
  cluster.run([&] {
    start();
    expect_solved_while_restarting(coordinator());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostInput, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Life, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, SetAside, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Stall, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Restarts, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
