#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

using testing::ElementsAre;

// Runs `body` on a lone worker, which holds the coordinator's role and dispatches nothing.
void with_table(const std::function<void(JobTable&, KeyValue&)>& body, double reset_chance = 0) {
  world::World world(1, {.reset_chance = reset_chance});
  world::SimulatedEtcd etcd(world, Cluster::kSites);
  Node& node = world.add_node("me", "a");
  world.run([&] {
    node.run([&] {
      const auto connection = etcd.connect(node);
      connection->commit({.puts = {{kCoordinatorKey, "me"}}}).value();
      JobTable jobs(*connection);
      body(jobs, *connection);
    });
    world.shut_down();
  });
}

Epoch start(JobTable& jobs, const std::string& id, const std::string& user = "ann") {
  jobs.create(job_named(id, pb::QUEUED, user)).value();
  return jobs.begin_epoch(id, "me")->epoch();
}

std::vector<std::string> queued_ids(JobTable& jobs) {
  std::vector<std::string> ids;
  for (const QueuePlace& place : jobs.queue(Freshness::confirmed).value()) ids.push_back(place.id);
  return ids;
}

TEST(JobTable, AnIdBelongsToItsFirstJob) {
  with_table([](JobTable& jobs, KeyValue&) {
    EXPECT_EQ(refusal(jobs.get("j")), Code::not_found);
    EXPECT_EQ(jobs.create(job_named("j", pb::UPLOADING, "ann"))->user(), "ann");
    EXPECT_EQ(jobs.create(job_named("j", pb::UPLOADING, "bob"))->user(), "ann");
    jobs.update("j", become(pb::DELETED)).value();
    EXPECT_EQ(jobs.create(job_named("j"))->state(), pb::DELETED);
  });
}

TEST(JobTable, ListsSomeMatricesWholeAcrossPagesAndGaps) {
  with_table([](JobTable& jobs, KeyValue& etcd) {
    // An id that begins another, a matrix of over a page, and stretches of over a page between those asked
    // for.
    for (int matrix = 0; matrix < 3000; ++matrix) {
      Transaction uses;
      for (int use = 0; use < (matrix == 1700 ? 1500 : 1); ++use) {
        put_use(std::to_string(matrix), std::to_string(use), {}, uses);
        etcd.commit(std::exchange(uses, {})).value();
      }
    }
    auto found = jobs.matrices().list({"1", "10", "1700", "1701", "absent", "999"});
    std::map<std::string, std::size_t> uses;
    for (const auto& [id, matrix] : found) uses[id] = matrix.uses.size();
    EXPECT_EQ(uses,
              (decltype(uses){{"1", 1}, {"10", 1}, {"1700", 1500}, {"1701", 1}, {"999", 1}, {"absent", 0}}));
  });
}

TEST(JobTable, AnEndedJobCanOnlyBeDeleted) {
  with_table([](JobTable& jobs, KeyValue&) {
    const Epoch epoch = start(jobs, "j");
    jobs.update_in_epoch("j", epoch, become(pb::SOLVED)).value();
    const auto other_result = [](pb::Job& job) { return job.set_result_sha256("other"), Status(); };
    EXPECT_EQ(refusal(jobs.update("j", other_result)), Code::conflict);
    EXPECT_EQ(refusal(jobs.update("j", become(pb::QUEUED))), Code::conflict);
    EXPECT_EQ(refusal(jobs.update("j", become(pb::CANCELLED))), Code::conflict);
    EXPECT_EQ(refusal(jobs.update_in_epoch("j", epoch, other_result)), Code::fenced);
    EXPECT_EQ(refusal(jobs.begin_epoch("j", "me")), Code::fenced);
    EXPECT_TRUE(jobs.update("j", become(pb::DELETED)));
    EXPECT_EQ(refusal(jobs.update("j", become(pb::UPLOADING))), Code::conflict);
  });
}

TEST(JobTable, AnAcknowledgedJobKeepsItsInput) {
  with_table([](JobTable& jobs, KeyValue&) {
    jobs.create(job_named("j")).value();
    EXPECT_EQ(refusal(jobs.update("j", [](pb::Job& job) { return job.set_input_digest("other"), Status(); })),
              Code::conflict);
    EXPECT_EQ(refusal(jobs.update("j", become(pb::UPLOADING))), Code::conflict);
  });
}

TEST(JobTable, OnlyTheLatestEpochOfTheCoordinatorPublishes) {
  with_table([](JobTable& jobs, KeyValue&) {
    const Epoch first = start(jobs, "j");
    const Epoch of_another_job = start(jobs, "k");
    EXPECT_EQ(refusal(jobs.begin_epoch("j", "usurper")), Code::fenced);
    const Epoch second = jobs.begin_epoch("j", "me")->epoch();
    EXPECT_LT(first, of_another_job);
    EXPECT_LT(of_another_job, second);
    EXPECT_EQ(refusal(jobs.update("j", become(pb::SOLVED))), Code::conflict);
    EXPECT_EQ(refusal(jobs.update_in_epoch("j", first, become(pb::SOLVED))), Code::fenced);
    EXPECT_EQ(refusal(jobs.write_log("j", first, 0, "late", {})), Code::fenced);
    EXPECT_EQ(refusal(jobs.read_log("j", first)), Code::fenced);
    EXPECT_TRUE(jobs.update_in_epoch("j", second, become(pb::SOLVED)));
  });
}

TEST(JobTable, ALogEntryDropsTheLaterOnesAndEndingDropsAll) {
  with_table([](JobTable& jobs, KeyValue& etcd) {
    const Epoch epoch = start(jobs, "j");
    for (Index i = 0; i < 70; ++i) jobs.write_log("j", epoch, i, std::to_string(i), {}).value();
    EXPECT_EQ(jobs.read_log("j", epoch)->size(), 70);
    EXPECT_EQ(jobs.read_log("j", epoch)->back(), "69");
    jobs.write_log("j", epoch, 2, "two", {}).value();
    EXPECT_THAT(jobs.read_log("j", epoch).value(), ElementsAre("0", "1", "two"));
    jobs.write_log("j", epoch, 3, "last", become(pb::FAILED)).value();
    EXPECT_TRUE(etcd.commit({.reads = {{KeyRange::under("log/")}}})->reads[0].empty());
  });
}

TEST(JobTable, AChangeTakesEffectOnceWhenRepliesAreLostAndWritersRace) {
  const auto count_up = [](JobTable& jobs, KeyValue&) {
    jobs.create(job_named("j", pb::UPLOADING)).value();
    const auto add_one = [](pb::Job& job) { return job.set_n(job.n() + 1), Status(); };
    for_each_index(200, 3, [&](Index) { jobs.update("j", add_one).value(); }).value();
    EXPECT_EQ(jobs.get("j")->n(), 200);
  };
  with_table(count_up, 0.3);
  EXPECT_GT(probe_counts()["control.found_own_write"], 0);
}

TEST(JobTable, AUsersThirdJobJoinsTheBackWhenItsFirstEnds) {
  with_table([](JobTable& jobs, KeyValue&) {
    const auto submit = [&](const std::string& id) {
      jobs.create(job_named(id, pb::QUEUED, id.substr(0, 3))).value();
    };
    jobs.create(job_named("ann-late", pb::UPLOADING, "ann")).value();
    const Epoch first = start(jobs, "ann-0", "ann");
    for (const char* id : {"ann-2", "ann-1", "bob-1", "bob-2", "bob-3", "cat-1"}) submit(id);
    jobs.update("ann-late", become(pb::QUEUED)).value();
    EXPECT_THAT(queued_ids(jobs),
                ElementsAre("ann-0", "ann-2", "bob-1", "bob-2", "cat-1", "ann-1", "bob-3", "ann-late"));
    EXPECT_THAT(jobs.queue(Freshness::confirmed)->at(3).reason, testing::HasSubstr("3 jobs ahead"));

    jobs.update_in_epoch("ann-0", first, become(pb::SOLVED)).value();
    submit("dee-1");
    EXPECT_THAT(queued_ids(jobs),
                ElementsAre("ann-2", "bob-1", "bob-2", "cat-1", "ann-1", "dee-1", "bob-3", "ann-late"));
  });
}

TEST(JobTable, AUserHasEveryPlaceUntilAnotherBeginsAnUpload) {
  with_table([](JobTable& jobs, KeyValue&) {
    for (const char* id : {"1", "2"}) start(jobs, id, "ann");
    jobs.create(job_named("3", pb::QUEUED, "ann")).value();
    EXPECT_TRUE(jobs.queue(Freshness::confirmed)->back().has_turn());
    jobs.create(job_named("other", pb::UPLOADING, "bob")).value();
    EXPECT_FALSE(jobs.queue(Freshness::confirmed)->back().has_turn());
  });
}

TEST(JobTable, ALoadCaseGoesFirstOnceItsMatrixIsSolved) {
  with_table([](JobTable& jobs, KeyValue&) {
    for (const auto& [id, matrix] : {std::pair("owner", "A"), {"other", "B"}, {"loads", "A"}}) {
      pb::Job job = job_named(id, pb::QUEUED, id);
      job.mutable_matrix()->set_bucket(matrix);
      jobs.create(job).value();
    }
    const Epoch epoch = jobs.begin_epoch("owner", "me", {.workers = {"w7"}})->epoch();
    jobs.update_in_epoch("owner", epoch, become(pb::SOLVED)).value();
    EXPECT_THAT(queued_ids(jobs), ElementsAre("loads", "other"));
    EXPECT_THAT(jobs.queue(Freshness::confirmed)->front().outline.allocation(), ElementsAre("w7"));
  });
}

TEST(JobTable, ADelegateBeginsEpochsOnlyUntilTheHolderOfTheRoleDoes) {
  with_table([](JobTable& jobs, KeyValue&) {
    jobs.create(job_named("job", pb::QUEUED)).value();
    EXPECT_EQ(jobs.begin_epoch("job", "delegate").error().code, Code::fenced);
    EXPECT_EQ(jobs.appoint("job", "usurper", "delegate", {}).error().code, Code::fenced);
    jobs.appoint("job", "me", "delegate", {}).value();
    EXPECT_EQ(jobs.appoint("job", "me", "other", {}).error().code, Code::fenced);
    EXPECT_EQ(jobs.begin_epoch("job", "other").error().code, Code::fenced);
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(jobs.begin_epoch("job", "delegate"));
    jobs.begin_epoch("job", "me").value();
    EXPECT_EQ(jobs.begin_epoch("job", "delegate").error().code, Code::fenced);
  });
}

TEST(JobTable, OnlyAUsersLatestRunsAreRemembered) {
  with_table([](JobTable& jobs, KeyValue& etcd) {
    for (const char* id : {"1", "2", "3", "4", "5", "6", "7", "8"})
      jobs.update_in_epoch(id, start(jobs, id), become(pb::SOLVED)).value();
    EXPECT_LE(etcd.commit({.reads = {{kEnded.all()}}})->reads[0].size(), 4);
  });
}

TEST(JobTable, ExpiryLosesToATouchAndToTheAcknowledgement) {
  with_table([](JobTable& jobs, KeyValue&) {
    for (const char* id : {"abandoned", "acknowledged", "touched"})
      jobs.create(job_named(id, pb::UPLOADING)).value();
    const auto listed = jobs.uploads().value();
    jobs.touch("touched").value();
    jobs.update("acknowledged", become(pb::QUEUED)).value();
    for (const Upload& upload : listed) jobs.expire(upload).value();
    EXPECT_TRUE(jobs.get("touched"));
    EXPECT_TRUE(jobs.get("acknowledged"));
    EXPECT_EQ(refusal(jobs.update("abandoned", become(pb::QUEUED))), Code::not_found);
    EXPECT_EQ(jobs.create(job_named("abandoned", pb::UPLOADING, "bob"))->user(), "bob");
  });
}

TEST(JobTable, ATouchIsLeftOutOnlyIfAnotherWorkersIsKnownToBeRecent) {
  with_table([](JobTable& jobs, KeyValue& etcd) {
    JobTable others(etcd);
    jobs.create(job_named("j", pb::UPLOADING)).value();
    const auto writes_after = [&](Seconds pause) {
      sleep_for(pause);
      const Revision before = jobs.uploads()->front().touched;
      jobs.touch("j", Seconds(10)).value();
      sleep_for(Seconds(1));
      return jobs.uploads()->front().touched > before;
    };
    EXPECT_TRUE(writes_after(Seconds(1)));
    EXPECT_TRUE(writes_after(Seconds(1)));
    others.touch("j").value();
    EXPECT_FALSE(writes_after(Seconds(1)));
    EXPECT_TRUE(writes_after(Seconds(1)));
    others.touch("j").value();
    EXPECT_TRUE(writes_after(Seconds(10)));
  });
}

TEST(JobTable, ListsMoreJobsThanOnePageOldestFirst) {
  with_table([](JobTable& jobs, KeyValue&) {
    for (Index i = 1100; i > 0; --i) jobs.create(job_named(std::to_string(i))).value();
    const auto listed = jobs.list().value();
    ASSERT_EQ(listed.size(), 1100);
    EXPECT_EQ(listed.front().id(), "1100");
  });
}

TEST(JobTable, RestoringKeepsTheLatestRecordInAnyOrder) {
  with_table([](JobTable& jobs, KeyValue&) {
    for (const auto state : {pb::QUEUED, pb::SOLVED, pb::QUEUED})
      jobs.restore(job_named("done", state)).value();
    for (const auto state : {pb::DELETED, pb::SOLVED}) jobs.restore(job_named("gone", state)).value();
    pb::Job interrupted = job_named("interrupted", pb::RUNNING);
    interrupted.set_epoch(41);
    jobs.restore(interrupted).value();
    EXPECT_EQ(jobs.get("done")->state(), pb::SOLVED);
    EXPECT_EQ(jobs.get("gone")->state(), pb::DELETED);
    EXPECT_THAT(queued_ids(jobs), ElementsAre("interrupted"));
    EXPECT_GT(jobs.begin_epoch("interrupted", "me")->epoch(), 1'000'000);
  });
}

TEST(JobTable, TwoRecoveriesFromTheSameRecordsShareNoEpoch) {
  // The last is of a generation whose clock was far ahead.
  for (const Epoch recorded : {Epoch{0}, Epoch{41}, Epoch{8'500'000'000'000'000}}) {
    with_table([&](JobTable& jobs, KeyValue& etcd) {
      const auto first_epoch_after_rebuild = [&] {
        etcd.commit({.erasures = {KeyRange::only(kEpochKey), kJobs.all(), kQueue.all()}}).value();
        pb::Job record = job_named("done", pb::SOLVED);
        record.set_epoch(recorded);
        jobs.begin_generation(2).value();
        if (recorded != 0) jobs.restore_all({record}).value();
        return start(jobs, "j");
      };
      const Epoch first = first_epoch_after_rebuild(), second = first_epoch_after_rebuild();
      EXPECT_GT(std::abs(first - second), 1000);
      EXPECT_GT(std::min(first, second), recorded);
      EXPECT_LT(std::max(first, second), Epoch{1} << 53);
    });
  }
}

TEST(JobTable, AWriteInAnEpochIsRefusedIfTheIdNamesAnotherSystem) {
  with_table([](JobTable& jobs, KeyValue&) {
    const Epoch epoch = start(jobs, "j");
    const pb::Job stored = jobs.get("j").value();
    pb::Job earlier = stored;
    earlier.set_input_digest("of an earlier lineage");
    EXPECT_EQ(refusal(jobs.update_in_epoch("j", epoch, if_same_input(earlier, become(pb::SOLVED)))),
              Code::fenced);
    EXPECT_TRUE(jobs.update_in_epoch("j", epoch, if_same_input(stored, become(pb::SOLVED))));
  });
}

}  // namespace
}  // namespace farsolve::control
