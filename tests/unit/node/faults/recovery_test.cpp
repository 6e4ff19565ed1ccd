#include <gmock/gmock.h>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"
#include "core/api/token.hpp"
#include "core/data_format.hpp"
#include "node/jobs/admission.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using Names = std::vector<std::string>;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Seconds kUntilAllIsQuiet{20};

class LostVoters : public testing::TestWithParam<int> {
 protected:
  void each(const Names& names, const std::function<void(world::Node&)>& action) {
    for (const std::string& name : names) action(cluster.world.node(name));
  }

  void solve() {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    sleep_for(kUntilAllIsQuiet);
  }

  void lose_the_voters() {
    cluster.etcd.rebuild();
    sleep_for(kUntilAllIsQuiet);
  }

  // As after a power cut.
  void restart_the_voters() {
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    sleep_for(kUntilAllIsQuiet);
  }

  // Nothing serves until an operator has named them.
  void give_up(const Names& names) {
    sleep_for(kUntilAllIsQuiet);
    expect_to_wait_for(fmt::format("--without {}`", fmt::join(names, " ")));
    recover({{names.begin(), names.end()}}).value();
  }

  Status may_work(const std::string& name) {
    return cluster.once_at(name, [](Worker& worker) { return worker.members().quorum().check(); });
  }

  Result<pb::Job> listed(const std::string& via = "a1") {
    return cluster.at(via, [](Worker& worker) { return worker.table().get("job"); });
  }

  void expect_to_be_kept_out(const Names& names) {
    for (const std::string& name : names) {
      const Status working = may_work(name);
      ASSERT_FALSE(working) << name;
      EXPECT_THAT(working.error().message, HasSubstr("recover --import " + name));
    }
  }

  std::vector<Conflict> take_back(const Names& names, const std::string& via = "a1") {
    std::vector<Conflict> conflicts;
    const control::Orders orders{.imports = {names.begin(), names.end()}};
    cluster.at(via, [&](Worker& worker) { return worker.records().recover(orders, &conflicts); }).value();
    return conflicts;
  }

  // Returns the worker that has just made so many more writes to that key.
  Address await_writes(const std::string& key, Index count) {
    Address last;
    cluster.etcd.on_write([&](const Address& writer, const control::Entry& entry) {
      if (entry.key == key && --count == 0) last = writer;
    });
    while (last.empty()) sleep_for(Seconds(0.0001));
    cluster.etcd.on_write({});
    return last;
  }

  Result<Names> recover(const control::Orders& orders = {}) {
    return cluster.once_at("a1", [&](Worker& worker) { return worker.records().recover(orders); });
  }

  void expect_to_wait_for(const std::string& names, const control::Orders& orders = {}) {
    const auto outcome = recover(orders);
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().code, Code::unavailable);
    EXPECT_THAT(outcome.error().message, HasSubstr(names));
    EXPECT_EQ(cluster.result("a1", "job").error().code, Code::unavailable);
  }

  Cluster cluster{std::uint64_t(GetParam())};
  const System system{"job", 24, 1};
  const Names all{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
};

TEST_P(LostVoters, NeedNoOperatorOnceEveryWorkerIsBack) {
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    each({"d2"}, &world::Node::crash);
    lose_the_voters();
    expect_to_wait_for("no word from d2");
    each({"d2"}, &world::Node::restart);
    EXPECT_EQ(cluster.result("a1", "job").value(), answer);
  });
}

TEST_P(LostVoters, ThatLackTheLatestFoundingDoWithoutAMinorityEvenIfThePowerFailsAgain) {
  cluster.run([&] {
    solve();
    each({"c2", "d1", "d2"}, &world::Node::crash);
    const auto before_the_founding = cluster.etcd.snapshot();
    restart_the_voters();
    cluster.etcd.roll_back(before_the_founding);
    await_writes(control::kGenerationKey, 1);
    restart_the_voters();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(LostVoters, ThatHaveTheirDisksNeedNoOperatorOnceAMajorityIsBack) {
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    each({"c1", "c2", "d1", "d2"}, &world::Node::crash);
    restart_the_voters();
    expect_to_wait_for("c1, c2, d1, d2");
    each({"c1"}, &world::Node::restart);
    EXPECT_EQ(cluster.result("a1", "job").value(), answer);
    each({"d2"}, &world::Node::restart);
    EXPECT_EQ(cluster.result("d2", "job").value(), answer);
  });
}

TEST_P(LostVoters, WithoutAMajorityRecoveryWaitsForEveryWorkerThatIsNotGivenUp) {
  cluster.run([&] {
    solve();
    each({"c1", "c2", "d1", "d2"}, &world::Node::crash);
    lose_the_voters();
    expect_to_wait_for("c1, c2", {{"d1", "d2"}});
    for (int i = 0; i < 2; ++i) EXPECT_THAT(recover({{"c1", "c2", "d1", "d2"}}).value(), ElementsAre("job"));
    EXPECT_TRUE(cluster.result("a1", "job"));

    each({"d2"}, &world::Node::wipe);
    each({"d1", "d2"}, &world::Node::restart);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      sleep_for(kUntilAllIsQuiet);
      expect_to_be_kept_out({"d1"});
      EXPECT_TRUE(cluster.result("d2", "job"));
    }
    take_back({"d1"});
    EXPECT_TRUE(cluster.result("d1", "job"));
  });
}

TEST_P(LostVoters, AreRestoredOnDisksThatAreWhollyFull) {
  cluster.run([&] {
    solve();
    for_each_index(
        GetParam() == 1 ? 300 : 0, 16,
        [&](Index i) {  // more than a page of the root holds
          const std::string id = std::to_string(i);
          cluster
              .at("a1", [&](Worker& worker) { return worker.uploads().create(id, system.submission.shape); })
              .value();
          cluster.at("a1", [&](Worker& worker) { return worker.jobs().erase(id); }).value();
        })
        .value();
    sleep_for(2 * kUntilAllIsQuiet);
    for (int i = 0; i < 3; ++i) {
      each(all, [](world::Node& node) {
        node.crash(), node.drive().set_taken_by_others(node.drive().space().total);
      });
      cluster.etcd.rebuild();
      each(all, &world::Node::restart);
      EXPECT_TRUE(cluster.result("a1", "job"));
    }
  });
}

TEST_P(LostVoters, AreNotTakenOverByADiskOfAnotherCluster) {
  cluster.run([&] {
    for (int i = 0; i < 3; ++i) lose_the_voters();
    const world::Drive::Snapshot foreign = cluster.world.node("d2").drive().snapshot();
    each(all, &world::Node::wipe);
    cluster.etcd.rebuild();
    each(all, &world::Node::restart);
    solve();
    each(all, &world::Node::crash);
    cluster.world.node("d2").drive().roll_back(foreign);
    cluster.etcd.rebuild();
    each(all, &world::Node::restart);
    give_up({"d2"});
    EXPECT_TRUE(cluster.result("a1", "job"));
    sleep_for(kUntilAllIsQuiet);
    expect_to_be_kept_out({"d2"});
  });
}

TEST_P(LostVoters, TheRegistryOutlivesARestartOfEveryWorker) {
  cluster.run([&] {
    solve();
    each({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}, &world::Node::crash);
    cluster.etcd.rebuild();
    each({"a1", "b1", "c1"}, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_to_wait_for("a2, b2, c2, d1, d2");
  });
}

TEST_P(LostVoters, RecoveryFailsIfAWorkerThatShowsAsLiveDoesNotAnswer) {
  cluster.run([&] {
    solve();
    each({"c2", "d1", "d2"}, &world::Node::crash);
    lose_the_voters();
    each({"c1"}, &world::Node::crash);
    expect_to_wait_for("no word from c1", {{"c2", "d1", "d2"}});
  });
}

TEST_P(LostVoters, WorkersThatHaveNotRejoinedStillCountTowardsTheCapacity) {
  cluster.run([&] {
    solve();
    each({"c2", "d1", "d2"}, &world::Node::crash);
    restart_the_voters();
    cluster.result("a1", "job").value();
    const Shape needs_all_eight{22'000};
    ASSERT_GT(scheduler::memory_needed(needs_all_eight.matrix_size(), 5), 5 * kGiB);
    const Status fits = cluster.at("b1", [&](Worker& worker) {
      return check_capacity(needs_all_eight, worker.members().workers(), worker.store());
    });
    EXPECT_TRUE(fits) << fits.error().message;
  });
}

TEST_P(LostVoters, AWipedWorkerThatJoinsFirstDoesNotDenyAJob) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    solve();
    const Names intact{"a2", "b1", "b2", "c1", "c2", "d1", "d2"};
    each(intact, &world::Node::crash);
    each({"a1"}, &world::Node::wipe);
    cluster.etcd.rebuild();
    each({"a1"}, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(recover().error().code, Code::unavailable);
    Scope latecomers;
    latecomers.spawn([&] {
      sleep_for(Seconds(1));
      each(intact, &world::Node::restart);
    });
    const auto status = [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); };
    EXPECT_EQ(cluster.once_at("a1", status).error().code, Code::unavailable);
    latecomers.join();
  });
}

TEST_P(LostVoters, WipedWorkersNeitherDenyNorTakeAnIdHoweverLongTheyAreAlone) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    const Names wiped{"a1", "b1", "c1"}, intact{"a2", "b2", "c2", "d1", "d2"};
    each(intact, &world::Node::crash);
    each(wiped, &world::Node::wipe);
    cluster.etcd.rebuild();
    each(wiped, &world::Node::restart);
    EXPECT_THAT(cluster.result("a1", "job").error().message, HasSubstr("Start 2 more workers"));
    EXPECT_EQ(cluster.upload("b1", System("job", 24, 2)).error().code, Code::unavailable);

    each(intact, &world::Node::restart);
    give_up(wiped);
    EXPECT_EQ(cluster.result("a1", "job").value(), answer);
  });
}

TEST_P(LostVoters, RecoveryRefusesWorkersThatHaveLostTheirRosterUnlessItIsForced) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    solve();
    each(all, &world::Node::crash);
    each({"a1", "a2", "b1"}, [](world::Node& node) { node.drive().flip_bit(control::kStandingFile, 200); });
    cluster.etcd.rebuild();
    each({"a1", "a2", "b1", "b2", "c1"}, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_to_wait_for("c2, d1, d2");
    EXPECT_THAT(recover({.force = true}).value(), ElementsAre("job"));
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(LostVoters, WithoutFoundingWorkersNobodyTakesTheClusterForNew) {
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    const Names wiped{"a1", "b1", "c1"}, intact{"a2", "b2", "c2", "d1", "d2"};
    cluster.settings.founding_workers = Settings().founding_workers;
    each(intact, &world::Node::crash);
    each(wiped, &world::Node::wipe);
    cluster.etcd.rebuild();
    each(wiped, &world::Node::restart);
    EXPECT_THAT(cluster.result("a1", "job").error().message, HasSubstr("set founding_workers"));
    EXPECT_FALSE(cluster.upload("b1", System("job", 24, 2)));

    each(intact, &world::Node::restart);
    give_up(wiped);
    EXPECT_THAT(recover().value(), ElementsAre("job"));
    EXPECT_EQ(cluster.result("a1", "job").value(), answer);
  });
}

TEST_P(LostVoters, AnImportKeepsTheResultThatIsBeingServedAndReportsTheOther) {
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    const Names wiped{"a1", "b1", "c1"}, intact{"a2", "b2", "c2", "d1", "d2"};
    each(intact, &world::Node::crash);
    each(wiped, &world::Node::wipe);
    cluster.etcd.rebuild();
    each(wiped, &world::Node::restart);  // founding_workers is too low
    sleep_for(kUntilAllIsQuiet);
    const System other{"job", 24, 2};
    cluster.upload("a1", other).value();
    cluster.commit("a1", other).value();
    const std::string second = cluster.result("a1", "job").value();

    each(intact, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_to_be_kept_out(intact);
    const std::vector<Conflict> conflicts = take_back(intact);
    EXPECT_EQ(cluster.result("d1", "job").value(), second);
    ASSERT_EQ(conflicts.size(), 1u);
    EXPECT_EQ(conflicts[0].kept.result_sha256(), sha256(second));
    EXPECT_EQ(conflicts[0].overruled.back().result_sha256(), sha256(answer));
  });
}

// A worker was frozen as it put a job on record, and wakes in a later generation.
class ALateRecord : public LostVoters {
 protected:
  void end_its_generation() {
    written_in =
        cluster.at("a1", [](Worker& worker) { return Result(worker.members().generation()); }).value();
    lose_the_voters();
  }

  void take_the_id_after_a_recovery() {
    end_its_generation();
    solve();
    taken = listed().value();
    answer = cluster.result("a1", "job").value();
  }

  void write_it(pb::JobState state) {
    pb::Job late = taken;
    late.set_id("job"), late.set_state(state), late.set_recorded_state(state);
    late.set_input_digest(input), late.set_result_sha256(sha256("its x"));
    late.mutable_timing()->set_acknowledged_at_s(taken.timing().created_at_s() - 40);
    late.mutable_timing()->set_ended_at_s(taken.timing().created_at_s() - 30);
    const std::string bytes = record_bytes(late, written_in);
    store::BlockId block = record_on_file(late).value();
    block.digest = sha256(bytes);
    cluster.at("b1", [&](Worker& worker) { return worker.store().put(block, Buffer::copy_of(bytes)); })
        .value();
  }

  void write_it_and_recover(pb::JobState state) {
    write_it(state);
    lose_the_voters();
  }

  control::Ballot written_in = 0;
  Digest input = sha256("another system");
  pb::Job taken;
  std::string answer;
};

TEST_P(ALateRecord, OfTheSameInputNeitherReplacesXNorDeletesIt) {
  cluster.run([&] {
    take_the_id_after_a_recovery();
    input = taken.input_digest();
    for (const pb::JobState state : {pb::SOLVED, pb::DELETED}) {
      write_it_and_recover(state);
      EXPECT_EQ(listed()->result_sha256(), sha256(answer));
    }
  });
}

TEST_P(ALateRecord, DoesNotTakeAnIdThatIsFree) {
  cluster.run([&] {
    end_its_generation();
    write_it_and_recover(pb::SOLVED);
    EXPECT_EQ(listed().error().code, Code::not_found);
  });
}

TEST_P(ALateRecord, DoesNotReplaceTheJobThatHasTakenItsId) {
  cluster.run([&] {
    take_the_id_after_a_recovery();
    for (const pb::JobState state : {pb::SOLVED, pb::QUEUED}) {
      write_it_and_recover(state);
      const auto job = cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); });
      ASSERT_EQ(job->input_digest(), taken.input_digest());
      EXPECT_EQ(cluster.result("a1", "job").value(), answer);
    }
  });
}

TEST_P(ALateRecord, DoesNotUndoThatJobsDeletion) {
  cluster.run([&] {
    take_the_id_after_a_recovery();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    write_it_and_recover(pb::SOLVED);
    const auto job = cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); });
    EXPECT_EQ(job->state(), pb::DELETED);
  });
}

TEST_P(ALateRecord, OfAGenerationWhoseClockWasAheadDoesNotEither) {
  cluster.run([&] {
    const auto set_clocks = [&](Seconds skew) {
      each(all, &world::Node::crash);
      each(all, [&](world::Node& node) { node.skew_clock(skew); });
      cluster.etcd.rebuild();
      each(all, &world::Node::restart);
      sleep_for(kUntilAllIsQuiet);
    };
    sleep_for(kUntilAllIsQuiet);
    set_clocks(Seconds(3600));
    written_in =
        cluster.at("a1", [](Worker& worker) { return Result(worker.members().generation()); }).value();
    set_clocks(Seconds(-3600));
    solve();
    taken = listed().value();
    write_it_and_recover(pb::SOLVED);
    const auto job = cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); });
    EXPECT_EQ(job->input_digest(), taken.input_digest());
  });
}

TEST_P(ALateRecord, DoesNotWinBecauseAForcedRecoverySawNoOther) {
  cluster.run([&] {
    const Names half{"a1", "b1", "c1", "d1"}, others{"a2", "b2", "c2", "d2"};
    sleep_for(kUntilAllIsQuiet);
    end_its_generation();
    write_it(pb::SOLVED);
    each(others, &world::Node::crash);
    sleep_for(kUntilAllIsQuiet);
    solve();
    taken = cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); }).value();
    each(half, &world::Node::crash);
    cluster.etcd.rebuild();
    each(others, &world::Node::restart);
    sleep_for(3 * kUntilAllIsQuiet);
    const control::Orders forced{{half.begin(), half.end()}, true};
    cluster.once_at("a2", [&](Worker& worker) { return worker.records().recover(forced); }).value();
    EXPECT_EQ(listed("a2").error().code, Code::not_found);
    each(half, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    take_back(half, "a2");
    for (int i = 0; i < 2; ++i, lose_the_voters())
      EXPECT_EQ(listed()->result_sha256(), taken.result_sha256());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ALateRecord, testing::Range(1, 4));

TEST_P(LostVoters, ARefusedSendersCommitIsStillRefusedAfterTheRecovery) {
  System own = system.in_run("run");
  own.submission.matrix_parts.reset();
  const Part rival = System("job", 24, 2).in_run("run").parts.front();
  cluster.run([&] {
    cluster.upload("a1", own).value();
    cluster.commit("a1", own).value();
    cluster.result("a1", "job").value();
    const auto send = [&](Worker& worker) { return worker.uploads().put_matrix_part(rival); };
    ASSERT_EQ(cluster.at("b1", send).error().code, Code::conflict);
    ASSERT_FALSE(cluster.commit("b1", own));
    lose_the_voters();
    recover().value();
    EXPECT_TRUE(cluster.result("a1", "job"));
    const auto job = cluster.commit("b1", own);
    EXPECT_TRUE(!job && job.error().code == Code::conflict);
  });
}

void found_with_five_voters_and_129_workers_on_full_disks(bool voters_are_empty) {
  Cluster cluster(1, 64);
  cluster.settings.founding_workers = 129;
  cluster.run([&] {
    cluster.at("a1", [](Worker& worker) { return worker.uploads().create("job", {24}); }).value();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("job"); }).value();
    Index voters = 0, workers = 0;
    for (world::Node& node : cluster.world.nodes()) {
      node.lose_power();
      node.drive().set_taken_by_others(node.drive().space().total);
      if (node.name().starts_with("voter") ? ++voters <= 5 : ++workers <= 129) node.restart();
    }
    if (voters_are_empty) {
      cluster.etcd.rebuild(), sleep_for(kUntilAllIsQuiet);
      cluster.at("a1", [](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    } else {
      cluster.etcd.roll_back(cluster.etcd.snapshot());
    }
    const auto status = [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); };
    EXPECT_EQ(cluster.at("a1", status)->job.state(), pb::CANCELLED);
  });
}

TEST(AFounding, SucceedsWithFiveVotersOfEightAnd129WorkersOf256OnFullDisks) {
  found_with_five_voters_and_129_workers_on_full_disks(false);
}

TEST(AFounding, IsForcedWithFiveEmptyVotersOfEightAnd129WorkersOf256OnFullDisks) {
  found_with_five_voters_and_129_workers_on_full_disks(true);
}

// One disk of four is wiped while the other holder is down.
TEST(AResultOnNoLiveWorker, IsUnavailableAndNeverMissing) {
  Cluster cluster(1, 1);
  const System system{"job", 24, 1};
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const std::string answer = cluster.result("a1", "job").value();
    const auto look = [](Worker& worker) { return worker.store().inventory(bucket_name("result", "job")); };
    const Names holders = cluster.at("a1", look)->front().holders;
    ASSERT_EQ(holders.size(), 2u);
    cluster.world.node(holders[0]).wipe(), cluster.world.node(holders[0]).restart();
    cluster.world.node(holders[1]).crash();
    const Error refusal = cluster.result(holders[0], "job").error();
    EXPECT_EQ(refusal.code, Code::unavailable);
    EXPECT_THAT(refusal.message, HasSubstr("is not in the store"));
    cluster.world.node(holders[1]).restart();
    EXPECT_EQ(cluster.result(holders[0], "job").value(), answer);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostVoters, testing::Range(1, 6));

// Three workers grow to eight while a1 is down. Then the voters are lost, and some of the disks.
class LostVotersAfterGrowth : public LostVoters {
 protected:
  void grow_and_lose(const Names& wiped) {
    each(founders, &world::Node::wipe), each(newcomers, &world::Node::wipe);
    cluster.etcd.rebuild();
    cluster.settings.founding_workers = 2;
    each(founders, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    before_growth();
    each({"a1"}, &world::Node::crash);
    cluster.settings.founding_workers = 5;
    each(newcomers, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);

    pb::Token ann;
    ann.set_sha256(sha256(token));
    const auto add_ann = [&](pb::Accounts& accounts) {
      control::enrol(accounts, "ann");
      control::add_token(accounts, "ann", ann);
    };
    cluster.at("b1", [&](Worker& worker) { return worker.accounts().change(add_ann); }).value();
    after_growth();
    cluster.upload("b1", system).value();
    cluster.world.conditions().work_time = Seconds(0.01);
    cluster.commit("b1", system).value();
    each(founders, &world::Node::crash), each(newcomers, &world::Node::crash);
    each(wiped, &world::Node::wipe);
    cluster.etcd.rebuild();
    each(founders, &world::Node::restart), each(wiped, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
  }

  void expect_all_back_with_the_newcomers() {
    each(newcomers, &world::Node::restart);
    sleep_for(10 * kUntilAllIsQuiet);  // for the collectors
    if (was_forced)
      expect_to_be_kept_out(newcomers), take_back(newcomers);
    else
      give_up({"b1", "c1"});
    EXPECT_THAT(recover().value(), ElementsAre("job"));
    EXPECT_TRUE(cluster.result("a1", "job"));
    sleep_for(kUntilAllIsQuiet);
  }

  void expect_ann_to_be_known() {
    for (const char* name : {"a1", "b1", "d2"})
      EXPECT_TRUE(cluster.at(name, [&](Worker& worker) { return worker.accounts().authenticate(token); }));
  }

  void change(const std::function<void(pb::Accounts&)>& edit) {
    cluster.at("b1", [&](Worker& worker) { return worker.accounts().change(edit); }).value();
  }

  static std::string token_for(const std::string& label) { return "fs_" + to_hex(sha256(label)); }

  void give_token(const std::string& user, const std::string& label, bool admin = false) {
    pb::Token given;
    given.set_sha256(sha256(token_for(label)));
    change([&](pb::Accounts& accounts) {
      control::enrol(accounts, user).set_admin(admin);
      control::add_token(accounts, user, given);
    });
  }

  void revoke(const std::string& user, const std::string& label) {
    change([&](pb::Accounts& all) { control::revoke_token(all, user, token_id(sha256(token_for(label)))); });
  }

  // Whom the token stands for, at any of the workers that are up.
  std::set<std::string> callers(const std::string& label) {
    std::set<std::string> all;
    for (const Names& names : {founders, newcomers}) {
      for (const std::string& name : names) {
        std::ignore = cluster.once_at(name, [&](Worker& worker) {
          const auto caller = worker.accounts().recognise(token_for(label));
          all.insert(!caller ? "nobody" : caller->admin ? caller->name + ", an admin" : caller->name);
          return Status();
        });
      }
    }
    return all;
  }

  void grow_lose_and_force() {
    grow_and_lose({"b1", "c1"});
    EXPECT_THAT(recover({.force = true}).value(), testing::IsEmpty());
    was_forced = true;
    sleep_for(kUntilAllIsQuiet);
  }

  bool was_forced = false;
  std::function<void()> before_growth = [] {}, after_growth = [] {};
  const Names founders{"a1", "b1", "c1"}, newcomers{"a2", "b2", "c2", "d1", "d2"};
  const std::string token = "fs_" + to_hex(sha256("ann"));
};

TEST_P(LostVotersAfterGrowth, RecoveryRefusesTheFewThatAnOldDiskRemembers) {
  cluster.run([&] {
    grow_and_lose({"b1", "c1"});
    expect_to_wait_for("only 3 workers are known");
    expect_all_back_with_the_newcomers();
    expect_ann_to_be_known();
  });
}

TEST_P(LostVotersAfterGrowth, EmptyDisksDoNotMakeUpForThoseThatNobodyRemembers) {
  cluster.run([&] {
    grow_and_lose({"b1", "c1", "a2", "b2"});
    expect_to_wait_for("only 5 workers are known");
  });
}

TEST_P(LostVotersAfterGrowth, WorkersThatAForcedRecoveryNeverKnewOfKeepTheirJobsForAnImport) {
  before_growth = [&] { give_token("bob", "bob's first"); };
  cluster.run([&] {
    grow_lose_and_force();
    give_token("bob", "bob's second");
    expect_all_back_with_the_newcomers();
    for (const char* label : {"bob's first", "bob's second"})
      EXPECT_THAT(callers(label), ElementsAre("bob")) << label;
  });
}

TEST_P(LostVotersAfterGrowth, AlsoIfTheirStandingIsDamaged) {
  cluster.run([&] {
    grow_lose_and_force();
    each(newcomers, [](world::Node& node) { node.drive().flip_bit(control::kStandingFile, 200); });
    expect_all_back_with_the_newcomers();
  });
}

TEST_P(LostVotersAfterGrowth, AnImportBringsItsUsersWithoutTokensToAClusterThatHasNone) {
  cluster.run([&] {
    grow_lose_and_force();
    expect_all_back_with_the_newcomers();
    EXPECT_THAT(callers("ann"), ElementsAre("nobody"));
    const auto name = cluster.at("a1", [](Worker& w) { return Result(w.accounts().user("ann").name()); });
    EXPECT_EQ(name.value(), "ann");
  });
}

TEST_P(LostVotersAfterGrowth, NothingThatWasTakenAwayBetweenTheRecoveriesComesBack) {
  const Names users{"removed", "renewed", "revoked", "guessed", "demoted"};
  before_growth = [&] {
    give_token("admin", "admin's", true);
    for (const std::string& user : users) give_token(user, user + " 1", true);
  };
  after_growth = [&] {
    for (const std::string& user : users) give_token(user, user + " 2", true);
  };
  cluster.run([&] {
    grow_lose_and_force();
    for (const char* user : {"removed", "renewed", "ann"})
      change([&](pb::Accounts& all) { control::remove_user(all, user); });
    EXPECT_THROW(give_token("renewed", "renewed 3"), Failure);
    revoke("revoked", "revoked 1"), revoke("guessed", "guessed 2");
    change([&](pb::Accounts& all) { control::set_admin(all, "demoted", false); });
    expect_all_back_with_the_newcomers();
    for (int recoveries = 2; recoveries <= 3; ++recoveries, recover().value(), sleep_for(kUntilAllIsQuiet)) {
      for (const char* label : {"ann", "removed 1", "removed 2", "renewed 1", "renewed 2", "revoked 1",
                                "revoked 2", "guessed 2", "demoted 2"})
        EXPECT_THAT(callers(label), ElementsAre("nobody")) << label;
      EXPECT_THAT(callers("renewed 3"), ElementsAre("nobody"));
      EXPECT_THAT(callers("demoted 1"), ElementsAre("demoted"));
    }
  });
}

TEST_P(LostVotersAfterGrowth, AnOverlookedDemotionOutlastsEveryLaterChangeButAPromotion) {
  before_growth = [&] {
    for (const char* user : {"admin", "bob", "cy", "eve"}) give_token(user, user, true);
    give_token("dan", "dan");
  };
  after_growth = [&] {
    for (const char* user : {"bob", "cy"})
      change([&](pb::Accounts& all) { control::set_admin(all, user, false); });
    change([](pb::Accounts& all) { control::remove_user(all, "eve"); });
  };
  cluster.run([&] {
    grow_lose_and_force();
    change([](pb::Accounts& all) { control::enrol(all, "bob").set_max_unfinished_jobs(3); });
    revoke("cy", "a guess");
    change([](pb::Accounts& all) { control::set_admin(all, "dan", true); });
    give_token("eve", "eve 2", true), give_token("fay", "fay", true);
    expect_all_back_with_the_newcomers();
    for (const char* user : {"bob", "cy"}) EXPECT_THAT(callers(user), ElementsAre(user));
    EXPECT_THAT(callers("eve 2"), ElementsAre("eve"));
    for (const std::string user : {"admin", "dan", "fay"})
      EXPECT_THAT(callers(user), ElementsAre(user + ", an admin"));
  });
}

// Worker d1 misses a removal and a demotion, and is imported first.
TEST_P(LostVotersAfterGrowth, WhatOnlyAnOutdatedCopyHasDoesNotComeBack) {
  before_growth = [&] { give_token("admin", "admin's", true), give_token("cy", "cy's", true); };
  after_growth = [&] {
    give_token("bob", "bob's", true);
    each({"d1"}, &world::Node::crash);
    change([](pb::Accounts& all) { all.mutable_users()->RemoveLast(); });
    change([](pb::Accounts& all) { control::set_admin(all, "cy", false); });
  };
  cluster.run([&] {
    grow_lose_and_force();
    for (const Names& names : {Names{"d1"}, Names{"a2", "b2", "c2", "d2"}}) {
      each(names, &world::Node::restart);
      sleep_for(kUntilAllIsQuiet);
      take_back(names);
      sleep_for(kUntilAllIsQuiet);
      EXPECT_THAT(callers("bob's"), ElementsAre("nobody"));
    }
    EXPECT_THAT(callers("cy's"), ElementsAre("cy"));
  });
}

TEST_P(LostVotersAfterGrowth, WhatOnlyTheImportedKnewToBeRevokedIsRevoked) {
  before_growth = [&] { give_token("admin", "admin's", true), give_token("bob", "bob's", true); };
  after_growth = [&] { change([](pb::Accounts& all) { control::remove_user(all, "bob"); }); };
  cluster.run([&] {
    grow_lose_and_force();
    expect_all_back_with_the_newcomers();
    EXPECT_THAT(callers("bob's"), ElementsAre("nobody"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostVotersAfterGrowth, testing::Range(1, 4));

class RewoundVoters : public LostVoters {
 protected:
  using Snapshot = world::SimulatedEtcd::Snapshot;

  Result<JobView> status(const std::string& via) {
    return cluster.once_at(via, [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); });
  }

  // At no moment, for a good while, and in the end for that reason.
  void expect_no_service(const Names& workers, const std::string& reason) {
    for (const Instant end = now() + 3 * kUntilAllIsQuiet; now() < end; sleep_for(Seconds(0.05))) {
      for (const std::string& name : workers) {
        const auto view = status(name);
        ASSERT_TRUE(view ? view->paused : view.error().code == Code::unavailable) << name << " answers";
      }
    }
    for (const std::string& name : workers) {
      const Status working =
          cluster.once_at(name, [](Worker& worker) { return worker.members().quorum().check(); });
      ASSERT_FALSE(working);
      EXPECT_THAT(working.error().message, HasSubstr(reason));
    }
  }

  // But for what a worker without a quorum remembers.
  void expect_never(const std::function<bool(const Result<JobView>&)>& is_wrong) {
    for (const Instant end = now() + kUntilAllIsQuiet; now() < end; sleep_for(Seconds(0.05))) {
      for (const std::string& name : all) {
        const auto view = status(name);
        ASSERT_TRUE((view && view->paused) || !is_wrong(view)) << name;
      }
    }
  }

  // Returns the history before the acknowledgement. Nobody has had time for a look after it.
  Snapshot acknowledge_and_lose_power() {
    cluster.upload("a1", system).value();
    const Snapshot old = cluster.etcd.snapshot();
    cluster.commit("a1", system).value();
    each(all, [](world::Node& node) { node.lose_power(); });
    return old;
  }

  void expect_recovery() {
    expect_never([](const Result<JobView>& view) {
      return view ? view->job.state() == pb::UPLOADING : view.error().code != Code::unavailable;
    });
    EXPECT_TRUE(cluster.result("d1", "job"));
    EXPECT_EQ(cluster.commit("d1", System("job", 24, 2)).error().code, Code::conflict);
  }

  void remove(const Names& names) {
    each(names, &world::Node::crash);
    sleep_for(kUntilAllIsQuiet);
    for (const std::string& name : names)
      cluster.at("a1", [&](Worker& worker) { return worker.members().remove(name); }).value();
    each(names, &world::Node::wipe);
    sleep_for(kUntilAllIsQuiet);
  }

  // Five found a cluster, three of them go away, and three others come, whose files plan for eight. Returns
  // the history before that.
  Snapshot grow_while_most_founders_are_away(Index founding_workers) {
    each(all, &world::Node::wipe);
    cluster.etcd.rebuild();
    cluster.settings.founding_workers = founding_workers;
    for (const Names& founders : {Names{"a1", "a2"}, absent_founders}) each(founders, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    const Snapshot old = cluster.etcd.snapshot();
    each(absent_founders, &world::Node::crash);
    cluster.settings.founding_workers = 5;
    each({"b2", "c2", "d2"}, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    cluster.settings.founding_workers = founding_workers;
    return old;
  }

  // Only the founders that were away are left to judge it.
  void go_back_to(const Snapshot& old) {
    each(all, &world::Node::crash);
    cluster.etcd.roll_back(old);
    each(absent_founders, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
  }

  const Names absent_founders{"b1", "c1", "d1"};
};

TEST_P(RewoundVoters, DoNotForgetThatASenderWasRefused) {
  System own = system.in_run("run");
  own.submission.matrix_parts.reset();
  const Part rival = System("job", 24, 2).in_run("run").parts.front();
  cluster.run([&] {
    cluster.upload("a1", own).value();
    cluster.commit("a1", own).value();
    cluster.result("a1", "job").value();
    sleep_for(kUntilAllIsQuiet);
    const Snapshot old = cluster.etcd.snapshot();
    const auto send = [&](Worker& worker) { return worker.uploads().put_matrix_part(rival); };
    ASSERT_EQ(cluster.at("b1", send).error().code, Code::conflict);
    cluster.etcd.roll_back(old);
    sleep_for(kUntilAllIsQuiet);
    std::ignore = recover();
    EXPECT_TRUE(cluster.result("a1", "job"));
    const auto job = cluster.commit("b1", own);
    EXPECT_TRUE(!job && job.error().code == Code::conflict);
  });
}

TEST_P(RewoundVoters, AreFoundOutThoughTheyLackOnlyTheLastMoment) {
  cluster.run([&] {
    cluster.etcd.roll_back(acknowledge_and_lose_power());
    each(all, &world::Node::restart);
    expect_recovery();
  });
}

TEST_P(RewoundVoters, AreNotBelievedByWorkersThatKeptRunningAndHadBeenCutOff) {
  cluster.run([&] {
    const Snapshot old = cluster.etcd.snapshot();
    cluster.world.partition({"d1", "d2"});
    sleep_for(kUntilAllIsQuiet);
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    cluster.etcd.roll_back(old);
    cluster.world.heal();
    expect_recovery();
    EXPECT_EQ(cluster.result("d1", "job").value(), answer);
  });
}

// Meanwhile the heartbeats take etcd far past the revision that it has lost.
TEST_P(RewoundVoters, WaitWhileAllWhoKnowBetterAreDownOrWiped) {
  cluster.run([&] {
    each({"c2", "d1", "d2"}, &world::Node::crash);
    sleep_for(kUntilAllIsQuiet);
    cluster.etcd.roll_back(acknowledge_and_lose_power());
    each({"a1", "b1", "c1"}, &world::Node::wipe);
    each({"a1", "b1", "c1", "c2", "d1", "d2"}, &world::Node::restart);
    expect_no_service({"a1", "d1"}, "do not know all the jobs");
    each({"a1", "b1", "c1"}, &world::Node::restart);  // which must not make their disks look old
    expect_no_service({"a1", "d1"}, "do not know all the jobs");
    each({"a2", "b2"}, &world::Node::restart);
    expect_recovery();
  });
}

TEST_P(RewoundVoters, AreNotBelievedWhereTheirCopyOfAJobIsDamaged) {
  cluster.run([&] {
    solve();
    const std::string answer = cluster.result("a1", "job").value();
    Snapshot copy = cluster.etcd.snapshot();
    copy.damage(control::kJobs.key("job"), [&](pb::etcd::Entry& entry) {
      std::string& bytes = GetParam() == 1 ? *entry.mutable_key() : *entry.mutable_value();
      const std::size_t place = GetParam() == 2   ? bytes.find(sha256(answer))
                                : GetParam() == 3 ? bytes.rfind(sha256(answer))
                                                  : bytes.rfind("job");
      if (place != std::string::npos) bytes[place] ^= 1;
    });
    cluster.etcd.roll_back(copy);
    EXPECT_EQ(cluster.result("a1", "job").value(), answer);
    EXPECT_EQ(listed()->result_sha256(), sha256(answer));
  });
}

TEST_P(RewoundVoters, DoNotReviveADeletedJob) {
  cluster.run([&] {
    solve();
    const Snapshot old = cluster.etcd.snapshot();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    cluster.etcd.roll_back(old);
    expect_never([](const Result<JobView>& view) { return view.ok(); });
    EXPECT_EQ(cluster.result("d1", "job").error().code, Code::not_found);
  });
}

class SwappedVoters : public RewoundVoters {
 protected:
  // Returns the history that it replaces.
  Snapshot swap_for(Snapshot other) {
    Snapshot replaced = cluster.etcd.snapshot();
    cluster.etcd.roll_back(std::move(other));
    sleep_for(kUntilAllIsQuiet);
    return replaced;
  }

  void recover_and_rest() {
    recover().value();
    sleep_for(kUntilAllIsQuiet);
  }

  void expect_a_job_to_outlive_a_swap_for(const Snapshot& other) {
    solve();
    swap_for(other);
    expect_recovery();
  }

  // Only the other half of the workers sees it. Returns the history that it replaces.
  Snapshot swap_and_recover_without(const Names& absent, const Snapshot& other) {
    each(all, &world::Node::crash);
    Snapshot replaced = swap_for(other);
    const Names& present = absent == ones ? twos : ones;
    each(present, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    const control::Orders orders{{absent.begin(), absent.end()}, true};
    cluster.once_at(present[0], [&](Worker& worker) { return worker.records().recover(orders); }).value();
    sleep_for(kUntilAllIsQuiet);
    return replaced;
  }

  const Names ones{"a1", "b1", "c1", "d1"}, twos{"a2", "b2", "c2", "d2"};
  const Snapshot empty = cluster.etcd.snapshot();
};

TEST_P(SwappedVoters, AreFoundOutOnDisksThatOnceRecoveredTheJobsOfTheOthers) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    const Snapshot volumes = swap_for(empty);
    recover_and_rest();
    const Snapshot root_disks = swap_for(volumes);
    recover_and_rest();
    expect_a_job_to_outlive_a_swap_for(root_disks);
  });
}

TEST_P(SwappedVoters, AlsoIfTheOthersWereCopiedWhileTheyAwaitedRecovery) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    swap_for(empty);
    const Snapshot waiting = cluster.etcd.snapshot();
    recover_and_rest();
    swap_for(empty);
    recover_and_rest();
    const Snapshot later = swap_for(waiting);
    recover_and_rest();
    expect_a_job_to_outlive_a_swap_for(later);
  });
}

TEST_P(SwappedVoters, AlsoIfNoWorkerSawThatRecoveryEnd) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    const Snapshot volumes = cluster.etcd.snapshot();
    cluster.etcd.rebuild();
    await_writes(control::kGenerationKey, 3);
    each(all, [](world::Node& node) { node.lose_power(); });
    const Snapshot root_disks = swap_for(volumes);
    each(all, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_a_job_to_outlive_a_swap_for(root_disks);
  });
}

TEST_P(SwappedVoters, AlsoIfEachRecoveryWasSeenByAnotherHalfOfTheWorkers) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    const Snapshot volumes = swap_and_recover_without(ones, empty);
    const Snapshot root_disks = swap_and_recover_without(twos, volumes);
    solve();
    each(all, &world::Node::crash);
    swap_for(root_disks);
    each(all, &world::Node::restart);
    sleep_for(3 * kUntilAllIsQuiet);
    const bool ones_go_on = may_work("a1").ok();
    expect_to_be_kept_out(ones_go_on ? twos : ones);
    ones_go_on ? take_back(twos) : take_back(ones, "a2");
    expect_recovery();
  });
}

TEST_P(SwappedVoters, AreFoundOutByRemovedWorkersThatWentOnWithTheOthers) {
  cluster.run([&] {
    const Names five{"a1", "b1", "b2", "c1", "d1"}, three{"a2", "c2", "d2"};
    sleep_for(kUntilAllIsQuiet);
    each(five, &world::Node::crash);
    const Snapshot volumes = swap_for(empty);
    const control::Orders orders{{five.begin(), five.end()}, true};
    cluster.once_at("a2", [&](Worker& worker) { return worker.records().recover(orders); }).value();
    sleep_for(kUntilAllIsQuiet);
    each(three, &world::Node::crash);
    const Snapshot root_disks = swap_for(volumes);
    each(five, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    solve();
    each(five, &world::Node::crash);
    swap_for(root_disks);
    each(three, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    each(five, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_to_be_kept_out(five);
    take_back(five, "a2");
    expect_recovery();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(SwappedVoters, AreFoundOutByWorkersThatWereGivenUpAndKnowBetter) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    each(twos, &world::Node::crash);
    const Snapshot old = cluster.etcd.snapshot();
    sleep_for(kUntilAllIsQuiet);
    solve();
    swap_and_recover_without(ones, old);
    each(ones, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    expect_to_be_kept_out(ones);
    take_back(ones, "a2");
    expect_recovery();
  });
}

// The parameter is also the step: the claim, the end of the restoring, or the declaration.
TEST_P(SwappedVoters, NeedNoOperatorIfThePowerFailsDuringAFounding) {
  cluster.run([&] {
    solve();
    // Empty voters know the members only from a founding's second write on.
    cluster.etcd.roll_back(GetParam() == 1 ? cluster.etcd.snapshot() : empty);
    await_writes(control::kGenerationKey, GetParam());
    each(all, [](world::Node& node) { node.lose_power(); });
    swap_for(cluster.etcd.snapshot());
    each({"a1", "a2", "b1", "c2", "d1"}, &world::Node::restart);
    expect_recovery();
  });
}

TEST_P(SwappedVoters, LoseNothingToAFounderThatWakesInALaterGeneration) {
  cluster.run([&] {
    solve();
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    world::Node& frozen =
        cluster.world.node(GetParam() == 3 ? await_writes(control::kEpochKey, 1)
                                           : await_writes(control::kGenerationKey, GetParam()));
    frozen.pause();
    const std::string via = frozen.site() == "a" ? "b1" : "a1";
    cluster.at(via, [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    const auto generation = cluster.etcd.entries(control::KeyRange::only(control::kGenerationKey));
    frozen.resume();
    expect_never([](const Result<JobView>& view) { return view.ok(); });
    EXPECT_EQ(listed(frozen.name())->state(), pb::DELETED);
    EXPECT_EQ(cluster.etcd.entries(control::KeyRange::only(control::kGenerationKey)), generation);
  });
}

TEST_P(SwappedVoters, ThatAreEmptyLoseNothingToAFounderThatWakesAfterItWasGivenUp) {
  cluster.run([&] {
    solve();
    cluster.etcd.rebuild();
    world::Node& frozen =
        cluster.world.node(GetParam() == 3 ? await_writes(control::kEpochKey, 1)
                                           : await_writes(control::kGenerationKey, GetParam()));
    frozen.pause();
    const std::string via = frozen.site() == "a" ? "b1" : "a1";
    cluster.at(via, [&](Worker& worker) { return worker.records().recover({{frozen.name()}}); }).value();
    cluster.at(via, [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    const auto generation = cluster.etcd.entries(control::KeyRange::only(control::kGenerationKey));
    frozen.resume();
    expect_never([](const Result<JobView>& view) { return view.ok(); });
    EXPECT_EQ(listed(via)->state(), pb::DELETED);
    EXPECT_EQ(cluster.etcd.entries(control::KeyRange::only(control::kGenerationKey)), generation);
  });
}

TEST_P(SwappedVoters, NeedNoSecondRecoveryIfThePowerFailsRightAfterTheFirst) {
  cluster.run([&] {
    solve();
    swap_for(empty);
    recover().value();
    each(all, [](world::Node& node) { node.lose_power(); });
    swap_for(cluster.etcd.snapshot());
    each(all, &world::Node::restart);
    EXPECT_TRUE(cluster.result("d1", "job"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, SwappedVoters, testing::Range(1, 4));

TEST_P(RewoundVoters, DoNotReviveAShare) {
  cluster.run([&] {
    solve();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().share("job", "bob", true); }).value();
    const Snapshot old = cluster.etcd.snapshot();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().share("job", "bob", false); }).value();
    cluster.etcd.roll_back(old);
    expect_never([](const Result<JobView>& view) { return view && !view->job.shared_with().empty(); });
    EXPECT_TRUE(status("d1")->job.shared_with().empty());
  });
}

TEST_P(RewoundVoters, DoNotReviveAShareThatWasEndedOnFullDisks) {
  cluster.run([&] {
    solve();
    const auto share = [&](const std::string& reader, bool shared) {
      return cluster.once_at("a1", [&](Worker& w) { return w.jobs().share("job", reader, shared); });
    };
    for (const char* reader : {"ann", "bob"}) share(reader, true).value();
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    for (int pages = 0; share("carl", pages % 2 == 0); ++pages) ASSERT_LT(pages, 100);
    for (const char* reader : {"bob", "carl"})
      EXPECT_THAT(share(reader, false).error().message, HasSubstr("the change is made"));
    for (int i = 0; i < 2; ++i) {
      cluster.etcd.roll_back(cluster.etcd.snapshot());
      sleep_for(kUntilAllIsQuiet);
      EXPECT_THAT(listed()->shared_with(), ElementsAre("ann"));
    }
    lose_the_voters();
    EXPECT_THAT(listed()->shared_with(), testing::Each("ann"));
  });
}

TEST_P(RewoundVoters, DoNotFreeAnIdWithTheFewDisksThatHadItsLastRecord) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    solve();
    pb::Job tombstone;
    tombstone.set_id("job"), tombstone.set_input_digest(listed()->input_digest());
    tombstone.set_state(pb::DELETED), tombstone.set_recorded_state(pb::DELETED);
    const auto write_halfway = [&](Worker& worker) {
      const std::string bytes = record_bytes(tombstone, worker.members().generation());
      store::BlockId block = record_on_file(tombstone).value();
      block.digest = sha256(bytes);
      worker.store().put(block, Buffer::copy_of(bytes), {}, {}, store::Redundancy::two_copies).value();
      const auto blocks = worker.store().inventory(block.bucket).value();
      return Result(std::ranges::find(blocks, block, &store::Holding::id)->holders);
    };
    const Names holders = cluster.at("a1", write_halfway).value();
    ASSERT_EQ(holders.size(), 2);
    cluster.etcd.rebuild();
    ASSERT_EQ(listed()->state(), pb::DELETED);
    each(holders, &world::Node::wipe);
    each(holders, &world::Node::restart);
    lose_the_voters();
    recover({{holders.begin(), holders.end()}}).value();
    const auto job = listed();
    EXPECT_TRUE(job) << job.error().message;
  });
}

TEST_P(RewoundVoters, KeepSharesAndDrainsThatTheyNeverKnew) {
  cluster.run([&] {
    solve();
    for (const char* reader : {"ann", "bob"})
      cluster.at("a1", [&](Worker& worker) { return worker.jobs().share("job", reader, true); }).value();
    cluster.at("a1", [](Worker& worker) { return worker.members().set_draining("d2", true); }).value();
    for (int i = 0; i < 2; ++i) {
      lose_the_voters();
      EXPECT_THAT(listed()->shared_with(), ElementsAre("ann", "bob"));
      EXPECT_TRUE(cluster.at("d2", [](Worker& worker) { return Result(worker.members().self()); })->draining);
    }
  });
}

TEST_P(RewoundVoters, KeepAShareThatIsGivenWhileASecondRecoveryIsHeldUp) {
  cluster.run([&] {
    const Snapshot old = cluster.etcd.snapshot();
    solve();
    each({"b2", "c1", "c2", "d1"}, &world::Node::crash);
    cluster.etcd.roll_back(old);
    sleep_for(kUntilAllIsQuiet);
    Scope second;
    second.spawn([&] {
      EXPECT_FALSE(cluster.at("d2", [](Worker& w) { return w.records().recover({.force = true}); }));
    });
    ASSERT_EQ(await_writes(control::kEpochKey, 1), "d2");
    cluster.world.node("d2").pause();
    cluster.at("a1", [](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().share("job", "bob", true); }).value();
    cluster.world.node("d2").resume();
    second.join();
    EXPECT_THAT(status("a1")->job.shared_with(), ElementsAre("bob"));
    expect_to_be_kept_out({"d2"});
  });
}

TEST_P(RewoundVoters, LetAJobResumeFromItsCheckpointAfterAPowerCut) {
  System slow("job", 64, 1);
  slow.submission.options.set_panel_width(2);
  cluster.run([&] {
    cluster.upload("a1", slow).value();
    cluster.world.conditions().work_time = Seconds(0.05);
    cluster.commit("a1", slow).value();
    ASSERT_TRUE(world::eventually([&] { return listed()->progress().checkpoint_step() >= 4; }));
    each(all, [](world::Node& node) { node.lose_power(); });
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    cluster.world.conditions().work_time = Seconds(0.001);
    each(all, &world::Node::restart);
    cluster.result("a1", "job").value();
    EXPECT_GE(listed()->recoveries().rbegin()->resumed_from_step(), 4);
  });
}

TEST_P(RewoundVoters, ThatLackOnlyHeartbeatsCarryOnWithoutAMinorityOfTheWorkers) {
  cluster.run([&] {
    solve();
    const Snapshot old = cluster.etcd.snapshot();
    sleep_for(Seconds(3));
    each(all, [](world::Node& node) { node.lose_power(); });
    cluster.etcd.roll_back(old);
    each({"a1"}, &world::Node::wipe);
    each({"a1", "a2", "b2", "c2", "d1", "d2"}, &world::Node::restart);
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(RewoundVoters, ThatNobodyCanVouchForAreAcceptedByAForcedRecovery) {
  cluster.run([&] {
    solve();
    const Names gone{"b2", "c2", "d1", "d2"};
    each(gone, &world::Node::crash);
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    expect_no_service({"a1"}, "do not know all the jobs");
    expect_to_wait_for("b2, c2, d1, d2");
    EXPECT_THAT(recover({{gone.begin(), gone.end()}}).value(), ElementsAre("job"));
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(RewoundVoters, WaitForDrainingWorkersToo) {
  cluster.run([&] {
    solve();
    const Names draining{"a1", "a2", "b1", "b2"}, others{"c1", "c2", "d1", "d2"};
    for (const std::string& name : draining)
      cluster.at("a1", [&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    each(others, &world::Node::crash);
    const Snapshot old = cluster.etcd.snapshot();
    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    each(draining, &world::Node::crash);
    cluster.etcd.roll_back(old);
    each(others, &world::Node::restart);
    expect_no_service({"d1"}, "do not know all the jobs");
  });
}

// The three that are away would be enough to endorse a history from before the newcomers came.
TEST_P(RewoundVoters, CannotUndoADecisionSinceNewcomersAloneConfirmNone) {
  cluster.run([&] {
    solve();
    const Names newcomers{"b2", "c2", "d2"}, away{"b1", "c1", "d1"};
    remove(newcomers);
    each(away, &world::Node::crash);
    each(newcomers, &world::Node::restart);
    sleep_for(6 * kUntilAllIsQuiet);
    const auto erase = [](Worker& worker) { return worker.jobs().erase("job"); };
    const Status erased = cluster.once_at("a1", erase);
    ASSERT_FALSE(erased);
    EXPECT_THAT(erased.error().message, HasSubstr("only 2 of the 5 workers that are not joining"));
    each({"b1"}, &world::Node::restart);
    EXPECT_TRUE(cluster.at("a1", erase));
  });
}

TEST_P(RewoundVoters, AreNotSuspectedForLongerBecauseNewcomersJoinMeanwhile) {
  cluster.run([&] {
    solve();
    const Names newcomers{"b2", "c2", "d2"};
    remove(newcomers);
    each({"a1", "a2", "b1", "c1", "d1"}, [](world::Node& node) { node.lose_power(); });
    cluster.etcd.roll_back(cluster.etcd.snapshot());
    each(newcomers, &world::Node::restart);
    sleep_for(kUntilAllIsQuiet);
    each({"a1", "a2", "b1"}, &world::Node::restart);
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(RewoundVoters, AreNotBelievedByTheFewWhoWereThereBeforeTheClusterWasComplete) {
  cluster.run([&] {
    const Snapshot old = grow_while_most_founders_are_away(5);
    solve();
    go_back_to(old);
    expect_no_service({"d1"}, "do not know all the jobs");
    each({"a1", "a2", "b2", "c2", "d2"}, &world::Node::restart);
    expect_recovery();
  });
}

TEST_P(RewoundVoters, AreNotBelievedByTheFewWhoWereThereBeforeAnEmptyClusterOutgrewItsPlan) {
  cluster.run([&] {
    const Snapshot old = grow_while_most_founders_are_away(3);
    cluster.upload("b2", system).value();
    const auto early =
        cluster.once_at("b2", [&](Worker& w) { return w.uploads().commit(system.submission); });
    ASSERT_FALSE(early) << "the three that are away would deny it";
    EXPECT_THAT(early.error().message, HasSubstr("only 2 of the 5 workers that are not joining"));

    each({"b1"}, &world::Node::restart);
    cluster.commit("b2", system).value();
    cluster.result("b2", "job").value();
    go_back_to(old);
    expect_no_service({"d1"}, "do not know all the jobs");
    each({"a1", "a2", "b2", "c2", "d2"}, &world::Node::restart);
    expect_recovery();
  });
}

TEST_P(RewoundVoters, WorkersBeyondThePlanCountOnceTheEarlierOnesKnowOfThem) {
  cluster.run([&] {
    grow_while_most_founders_are_away(3);
    const auto joining = [&] {
      return cluster.at("a1", [](Worker& worker) { return Result(worker.members().joining()); }).value();
    };
    EXPECT_THAT(joining(), ElementsAre("b2", "c2", "d2"));
    each({"b1"}, &world::Node::restart);
    ASSERT_TRUE(world::eventually([&] { return joining().empty(); }, Seconds(10)));
    each({"b1"}, &world::Node::crash);
    solve();
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RewoundVoters, testing::Range(1, 6));

}  // namespace
}  // namespace farsolve::node
