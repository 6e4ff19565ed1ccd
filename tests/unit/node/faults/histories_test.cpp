// Disks and databases of several histories meet: after a return to copies, removals, imports and damage.
#include "tests/unit/node/faults/histories.hpp"

#include "control/voter/published_sites.hpp"

namespace farsolve::node::histories {
namespace {

// The workers that came after the copies were made have none, and so keep the history that was left.
TEST_P(Histories, WorkersFromBeforeAReturnToCopiesDoNotOutvoteIt) {
  cluster.run([&] {
    each(all, &world::Node::wipe);
    cluster.etcd.roll_back(empty);
    start(few);
    solve("first", 1);
    stop(few);
    const Snapshot voters = cluster.etcd.snapshot();
    std::map<std::string, world::Drive::Snapshot> copies;
    each(few, [&](world::Node& node) { copies.emplace(node.name(), node.drive().snapshot()); });
    cluster.etcd.roll_back(voters);
    start(few), start(most), sleep_for(kTimeToCollect), stop(all);

    each(few, [&](world::Node& node) { node.drive().roll_back(copies.at(node.name())); });
    cluster.etcd.roll_back(voters);
    start(few);
    const std::string x = solve("between", 2);
    erase("first");
    stop(few);

    cluster.etcd.roll_back(cluster.etcd.snapshot());
    each(most, &world::Node::restart);
    if (GetParam() % 2 == 0) sleep_for(kTimeToCollect);
    start(few);
    EXPECT_EQ(x_of("between"), x);
    EXPECT_EQ(listed("first")->state(), pb::DELETED);
  });
}

TEST_P(Histories, TheRootOfOneLaterDiskVoidsNoJobOfTheCopies) {
  cluster.run([&] {
    const std::string x = solve("solved", 1);
    cluster.world.conditions().work_time = Seconds(0.5);
    submit(System("unfinished", 24, 2));
    stop(all);
    cluster.world.conditions().work_time = Seconds(0.001);
    const Snapshot voters = cluster.etcd.snapshot();
    std::map<std::string, world::Drive::Snapshot> copies;
    each(all, [&](world::Node& node) { copies.emplace(node.name(), node.drive().snapshot()); });
    copies.erase("d2");
    start(all);
    const std::string later = x_of("unfinished");
    erase("solved"), lose_the_voters(), stop(all);

    for (const auto& [name, copy] : copies) cluster.world.node(name).drive().roll_back(copy);
    cluster.world.node("d2").drive().remove("store").value();
    cluster.etcd.roll_back(voters);
    start(all);
    EXPECT_EQ(x_of("solved"), x);
    expect_close(x_of("unfinished"), later);
  });
}

TEST_P(Histories, DisksThatAreNotMountedAreGivenUpOnlyByAnOperatorAndCanBeImported) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    leave_the_few_behind();
    const std::string x = solve("dam", 1);
    stop(most);
    std::map<std::string, world::Drive::Snapshot> disks;
    each(most, [&](world::Node& node) { disks.emplace(node.name(), node.drive().snapshot()), node.wipe(); });
    cluster.etcd.roll_back(empty);
    start(few), start(most), via = "a1", sleep_for(kTimeToCollect);
    const auto unforced = cluster.once_at(via, [](Worker& worker) { return worker.records().recover(); });
    ASSERT_FALSE(unforced);
    EXPECT_THAT(unforced.error().message, HasSubstr("a2, b2, c2, d1, d2 have empty disks"));

    const bool is_forced = GetParam() % 2 == 0;
    if (is_forced) ask([](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    stop(most);
    each(most, [&](world::Node& node) { node.drive().roll_back(disks.at(node.name())); });
    is_forced ? void(import(most)) : start(most);
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(Histories, TheWorkersOfASiteThatTheVotersHaveDroppedStayOut) {
  cluster.run([&] {
    stop({"d1", "d2"});
    world::Node& voter = cluster.world.add_node("voter", "a");
    voter.run([&] { control::publish_sites(*cluster.etcd.connect(voter), {"a", "b", "c", "dd"}); });
    start({"d1", "d2"});
    const Status working =
        cluster.once_at("d1", [](Worker& worker) { return worker.members().quorum().check(); });
    ASSERT_FALSE(working);
    EXPECT_THAT(working.error().message, HasSubstr("no longer has the site d"));
    solve("dam", 1);
  });
}

class RemovedWorkers : public Histories {
 protected:
  std::string solve_and_remove(const Names& names) {
    leave_the_few_behind();
    const std::string x = solve("dam", 1);
    sleep_for(kUntilAllIsQuiet);
    stop(most), start(few), via = "a1";
    for (const std::string& name : names)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
    return x;
  }
};

TEST_P(RemovedWorkers, LeaveTheirJobsOnRecordWithThoseThatStay) {
  cluster.run([&] {
    const std::string x = solve_and_remove(most);
    sleep_for(3 * kUntilAllIsQuiet);
    lose_the_voters();
    EXPECT_EQ(listed("dam")->result_sha256(), sha256(x));
    start(most);
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(RemovedWorkers, WhoseRecordsHadNotMovedKeepThemForAnImport) {
  cluster.run([&] {
    const std::string x = solve_and_remove(most);
    lose_the_voters();
    start(most), sleep_for(kTimeToCollect);
    const Status working =
        cluster.once_at("d1", [](Worker& worker) { return worker.members().quorum().check(); });
    ASSERT_FALSE(working);
    EXPECT_THAT(working.error().message, HasSubstr("recover --import d1"));
    EXPECT_THAT(import(most), IsEmpty());
    EXPECT_EQ(x_of("dam"), x);
  });
}

using AnImport = Histories;

TEST_P(AnImport, DeletesWhatWasDeletedButNoLaterSubmissionAndReportsThat) {
  cluster.run([&] {
    solve("common", 2), leave_the_few_behind();
    solve("dam", 1), erase("dam"), erase("common");
    go_on_with_the_few();
    const std::string x = solve("dam", 1);
    EXPECT_EQ(import(most).size(), 1u);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      EXPECT_EQ(x_of("dam"), x);
      EXPECT_EQ(listed("common")->state(), pb::DELETED);
    }
  });
}

TEST_P(AnImport, KeepsARivalsResultAndPinUnderANewId) {
  cluster.run([&] {
    leave_the_few_behind();
    const std::string older = solve("dam", 1, kWeekS);
    go_on_with_the_few();
    const std::string newer = solve("dam", 2);
    const std::string id = import(most).at(0).kept_as.at(0);
    EXPECT_EQ(x_of("dam"), newer);
    erase("dam");
    lose_the_voters(), sleep_for(kTimeToCollect);
    EXPECT_EQ(x_of(id), older);
    expect_close(solve_load_case("wind", id, 1), older);
  });
}

TEST_P(AnImport, KeepsBothPinnedMatricesOfOneIdAndFreesEachByItself) {
  cluster.run([&] {
    leave_the_few_behind();
    const std::string older = solve("dam", 1);
    solve_load_case("wind", "dam", 1, kWeekS);
    erase("dam");
    go_on_with_the_few();
    const std::string newer = solve("dam", 2, kWeekS);
    import(most);
    for (const std::string round : {"1", "2"}) {
      sleep_for(kTimeToCollect);
      expect_close(solve_load_case("new" + round, "dam", 2), newer);
      expect_close(solve_load_case("old" + round, "wind", 1), older);
    }
    const std::string bucket = listed("wind")->matrix().bucket();
    for (const char* id : {"wind", "old1", "old2"}) erase(id);
    sleep_for(kTimeToCollect);
    EXPECT_TRUE(ask([&](Worker& worker) { return worker.store().inventory(bucket); })->empty());
    expect_close(solve_load_case("new3", "dam", 2), newer);
  });
}

// Only here has no forced recovery ended them all.
TEST_P(AnImport, EndsTheSharesThatItsWorkersEndedAndNoOthers) {
  cluster.run([&] {
    solve("dam", 1), share("dam", "bob"), share("dam", "cat"), sleep_for(kUntilAllIsQuiet);
    const Snapshot before_the_removal = cluster.etcd.snapshot();
    stop(most);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
    share("dam", "bob", false), share("dam", "eve");
    stop(few), cluster.etcd.roll_back(before_the_removal), start(most), via = "a2";
    share("dam", "dan"), import(few);
    for (int i = 0; i < 2; ++i, lose_the_voters())
      EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("cat", "dan"));
  });
}

TEST_P(AnImport, NeitherBringsAShareNorEndsOneThatWasGivenAgain) {
  cluster.run([&] {
    solve("dam", 1), share("dam", "bob"), share("dam", "cat");
    leave_the_few_behind();
    share("dam", "bob", false), share("dam", "eve");
    go_on_with_the_few();
    share("dam", "cat"), share("dam", "dan");
    lose_the_voters();
    import({"a2", "b2", "c2", "d1"});
    for (int i = 0; i < 2; ++i, lose_the_voters())
      EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("cat", "dan"));
    share("dam", "bob");
    import({"d2"});
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("bob", "cat", "dan"));
  });
}

TEST_P(AnImport, GivesNoJobOfARemovedUserToWhoeverHasOrTakesTheName) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), add_user("cat", "cat's").value();
    leave_the_few_behind();
    add_user("ann", "the first Ann's").value(), add_user("bob", "the first Bob's").value();
    const std::string x = solve("ann/tender", 1);
    for (const char* name : {"ann", "bob", "cat"})
      change([&](pb::Accounts& accounts) { control::remove_user(accounts, name); }).value();
    go_on_with_the_few();
    add_user("ann", "the second Ann's").value();
    const std::string id = import(most).at(0).kept_as.at(0);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      EXPECT_EQ(listed("ann/tender").error().code, Code::not_found);
      EXPECT_EQ(x_of(id), x);
      for (const char* name : {"bob", "cat"}) EXPECT_FALSE(add_user(name, "a newcomer's")) << name;
    }
  });
}

using ADamagedTable = Histories;

TEST_P(ADamagedTable, DoesNotShortenAPin) {
  cluster.run([&] {
    const std::string x = solve("dam", 1, kWeekS);
    sleep_for(kUntilAllIsQuiet);
    Snapshot copy = cluster.etcd.snapshot();
    edit_entry(copy, "dam", [&](pb::Job& job) {
      GetParam() % 2 ? job.mutable_options()->set_keep_s(1e-300) : job.mutable_timing()->set_ended_at_s(1);
    });
    cluster.etcd.roll_back(copy);
    sleep_for(kTimeToCollect);
    expect_close(solve_load_case("wind", "dam", 1), x);
  });
}

TEST_P(ADamagedTable, NeitherEndsAnAcknowledgedJobNorTakesItFromTheQueue) {
  cluster.run([&] {
    for (const int state : {-1, 3, 5, 6, 10}) {
      const std::string id = fmt::format("job{}", state);
      cluster.world.conditions().work_time = Seconds(0.5);
      submit(System(id, 24, 1));
      ASSERT_TRUE(world::eventually([&] { return listed(id)->recorded_state() == pb::QUEUED; }));
      stop(all);
      Snapshot copy = cluster.etcd.snapshot();
      if (state < 0) {
        copy.damage(control::kQueue.key(id),
                    [](pb::etcd::Entry& entry) { entry.mutable_key()->back() ^= 1; });
      } else {
        edit_entry(copy, id, [&](pb::Job& job) { job.set_state(pb::JobState(state)); });
      }
      cluster.etcd.roll_back(copy);
      cluster.world.conditions().work_time = Seconds(0.001);
      start(all);
      EXPECT_TRUE(cluster.result(via, id)) << id;
    }
  });
}

using UnrecordedShares = Histories;

TEST_P(UnrecordedShares, ThatAnEarlierFormatKeptInEtcdAloneOutliveTheVoters) {
  cluster.run([&] {
    solve("dam", 1);
    sleep_for(kUntilAllIsQuiet);
    Snapshot copy = cluster.etcd.snapshot();
    edit_entry(copy, "dam", [](pb::Job& job) { job.add_shared_with("bob"); });
    cluster.etcd.roll_back(copy);
    sleep_for(kUntilAllIsQuiet);
    lose_the_voters();
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("bob"));
  });
}

TEST_P(UnrecordedShares, ThatWereEndedOnFullDisksGoOnRecordOnceThereIsRoom) {
  cluster.run([&] {
    solve("dam", 1), share("dam", "ann"), share("dam", "bob");
    const auto try_to = [&](const std::string& reader, bool shared) {
      return cluster.once_at(via, [&](Worker& worker) { return worker.jobs().share("dam", reader, shared); })
          .ok();
    };
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    for (int pages = 0; try_to("carl", pages % 2 == 0); ++pages) ASSERT_LT(pages, 100);
    for (const char* reader : {"bob", "carl"}) ASSERT_FALSE(try_to(reader, false));
    sleep_for(kUntilAllIsQuiet);
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(0); });
    sleep_for(kUntilAllIsQuiet);
    lose_the_voters();
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("ann"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Histories, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, RemovedWorkers, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, AnImport, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, ADamagedTable, testing::Range(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, UnrecordedShares, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
