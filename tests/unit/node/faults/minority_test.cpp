// What a client has been told is safe outlives any minority of all the workers, whichever were live then.
#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "node/api/documents/documents.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using Names = std::vector<std::string>;
using testing::HasSubstr;

const Names kSeven{"a2", "a3", "b1", "b2", "b3", "c1", "c2"};
const Names kSevenOthers{"a4", "b4", "c3", "d1", "d2", "d3", "d4"};

class Minority : public testing::TestWithParam<int> {
 protected:
  void each(const Names& names, const std::function<void(world::Node&)>& action) {
    for (const std::string& name : names) action(cluster.world.node(name));
  }

  void await_live(Index count, const std::string& witness = "a1") {
    const auto live = [](Worker& worker) -> Result<Index> {
      return std::ranges::count(worker.members().workers(), true, &Member::live);
    };
    ASSERT_TRUE(world::eventually([&] { return cluster.at(witness, live).value() == count; }));
  }

  Names all_but(const Names& others) {
    Names names;
    for (const char site : {'a', 'b', 'c', 'd'}) {
      for (int i = 1; i <= 4; ++i) names.push_back(fmt::format("{}{}", site, i));
    }
    for (const std::string& other : others) std::erase(names, other);
    return names;
  }

  void shrink_to(const Names& staying) {
    each(all_but(staying), &world::Node::crash);
    await_live(std::ssize(staying));
    for (const std::string& name : all_but(staying))
      cluster.at("a1", [&](Worker& worker) { return worker.members().remove(name); }).value();
  }

  void drain(const Names& names) {
    for (const std::string& name : names)
      cluster.at("a1", [&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    sleep_for(Seconds(5));
  }

  // How many workers `farsolve cluster` shows with this value.
  Index shown(const std::string& field, const Json& value) {
    const Json nodes = cluster.at("a1", [](Worker& w) { return Result(cluster_document(w)); })->at("nodes");
    return std::ranges::count_if(
        nodes, [&](const Json& node) { return node.at("role") == "worker" && node.at(field) == value; });
  }

  // Of the job's weakest block of these kinds.
  Index tolerance(const std::string& id, const Names& kinds) {
    Index least = 16;
    for (const std::string& kind : kinds) {
      const auto held =
          cluster.at("a1", [&](Worker& w) { return w.store().inventory(bucket_of(w, kind, id)); });
      if (held->empty()) return -1;
      for (const store::Holding& holding : held.value()) least = std::min(least, holding.tolerance);
    }
    return least;
  }

  pb::Job job() {
    return cluster.at("a1", [](Worker& worker) { return worker.services().jobs.get("job"); }).value();
  }

  Cluster cluster{std::uint64_t(GetParam()), 4};
  const System system{"job", 520, 1};  // of smaller parts, every worker would get a whole copy
};

TEST_P(Minority, PartsAreNotCalledMissingWhileMostWorkersAreAway) {
  cluster.run([&] {
    const System named = system.in_run("run");
    cluster.upload("a1", named).value();
    Submission of_any_parts = named.submission;
    of_any_parts.matrix_parts.reset();
    const auto commit = [&](Worker& worker) { return worker.uploads().commit(of_any_parts); };
    for (const Names& names : {kSeven, kSevenOthers}) each(names, &world::Node::crash);
    EXPECT_EQ(cluster.once_at("a1", commit).error().code, Code::unavailable);
    await_live(2);
    EXPECT_EQ(cluster.once_at("a1", commit).error().code, Code::unavailable);
    for (const Names& names : {kSeven, kSevenOthers}) each(names, &world::Node::restart);
    cluster.at("a1", commit).value();
  });
}

TEST_P(Minority, AJobAcknowledgedDuringACutOutlivesSevenOfTheOtherSites) {
  cluster.run([&] {
    cluster.world.partition({"d"});
    await_live(12);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.world.heal();
    each(kSeven, &world::Node::wipe);
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_P(Minority, TwoSitesAcknowledgeNothingAlthoughTheyHaveAMajorityOfTheVotersThatAreLeft) {
  cluster.run([&] {
    const System small{"small", 20, 1};
    cluster.upload("a1", small).value();
    cluster.etcd.remove_member(*cluster.etcd.voters().back());
    sleep_for(Seconds(GetParam() % 2 * 10));
    cluster.world.partition({"c", "d"});
    for (const Instant end = now() + Seconds(30); now() < end; sleep_for(Seconds(0.2)))
      ASSERT_FALSE(cluster.once_at("a1", [&](Worker& w) { return w.uploads().commit(small.submission); }));
    cluster.world.heal();
    EXPECT_TRUE(cluster.commit("a1", small));
  });
}

TEST_P(Minority, AResultPublishedByABareMajorityOutlivesSevenOfIt) {
  cluster.run([&] {
    each(kSevenOthers, &world::Node::crash);
    await_live(9);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const std::string x = cluster.result("a1", "job").value();
    EXPECT_GE(tolerance("job", {"matrix", "result", "record"}), 7);
    each(kSeven, &world::Node::wipe);
    each(kSevenOthers, &world::Node::restart);
    EXPECT_EQ(cluster.result("a1", "job").value(), x);
  });
}

TEST_P(Minority, TooFewLiveWorkersRefuseAJobAndSayWhy) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    each(kSevenOthers, &world::Node::crash);
    each({"b3", "c2"}, &world::Node::crash);
    await_live(7);
    const auto create = [&](Worker& w) { return w.uploads().create("other", system.submission.shape); };
    for (const Error& refusal : {cluster.commit("a1", system).error(), cluster.at("a1", create).error()}) {
      EXPECT_EQ(refusal.code, Code::unavailable);
      EXPECT_THAT(refusal.message, HasSubstr("only 7 of the 16 workers are live"));
    }
    EXPECT_EQ(job().state(), pb::UPLOADING);
  });
}

TEST_P(Minority, AnAnswerWaitsVisiblyUntilEnoughWorkersAreLiveToKeepIt) {
  cluster.run([&] {
    const System small{"job", 16, 1};  // any one worker can read all of it
    cluster.upload("a1", small).value();
    cluster.commit("a1", small).value();
    each(kSevenOthers, &world::Node::crash);
    each({"b3", "c2"}, &world::Node::crash);
    ASSERT_TRUE(world::eventually([&] { return job().reason().starts_with("the answer waits"); }));
    EXPECT_THAT(job().reason(), HasSubstr("only 7 of the 16 workers are live"));
    EXPECT_FALSE(job().has_result());
    each({"b3"}, &world::Node::restart);
    EXPECT_TRUE(cluster.result("a1", "job"));
    EXPECT_GE(tolerance("job", {"result"}), 7);
  });
}

TEST_P(Minority, ACommitCountsWorkersThatJoinedAfterTheUpload) {
  cluster.run([&] {
    each(kSevenOthers, &world::Node::crash);
    await_live(9);
    for (const std::string& name : kSevenOthers)
      cluster.at("a1", [&](Worker& worker) { return worker.members().remove(name); }).value();
    cluster.upload("a1", system).value();
    ASSERT_LT(tolerance("job", {"matrix"}), 7);

    each(kSevenOthers, &world::Node::restart);
    await_live(16, "d1");
    cluster.commit("a1", system).value();
    EXPECT_GE(tolerance("job", {"matrix", "manifest", "rhs", "record"}), 7);
  });
}

TEST_P(Minority, ALoadCaseAcknowledgedDuringACutProtectsItsMatrixAgainstSevenMore) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    cluster.world.partition({"d"});
    await_live(12);

    System load{"load", 520, 2};
    load.submission.matrix_of = "job";
    load.submission.matrix_parts.reset();
    cluster.at("a1", [&](Worker& w) { return w.uploads().create("load", {520}, "job"); }).value();
    cluster.at("a1", [&](Worker& w) { return w.uploads().put_rhs_part(load.rhs); }).value();
    cluster.commit("a1", load).value();
    EXPECT_GE(tolerance("job", {"matrix", "manifest"}), 7);
    EXPECT_GE(tolerance("load", {"rhs", "record"}), 7);
  });
}

TEST_P(Minority, OneSiteAcknowledgesNothingAndSaysWhy) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    shrink_to({"a1", "a2", "a3", "a4"});
    const auto create = [&](Worker& w) { return w.uploads().create("other", system.submission.shape); };
    const auto commit = [&](Worker& w) { return w.uploads().commit(system.submission); };
    const auto created = cluster.once_at("a1", create);
    const auto committed = cluster.once_at("a1", commit);
    ASSERT_FALSE(created || committed);
    for (const Error& refusal : {created.error(), committed.error()}) {
      EXPECT_EQ(refusal.code, Code::unavailable);
      EXPECT_THAT(refusal.message, HasSubstr("only site a has live workers"));
    }
  });
}

TEST_P(Minority, AJobAcknowledgedWhileThreeSitesDrainOutlivesTheFourth) {
  cluster.run([&] {
    const Names site{"a1", "a2", "a3", "a4"};
    drain(all_but(site));
    cluster.upload("a1", system).value();
    EXPECT_GE(cluster.commit("a1", system)->stored_at_sites_size(), 2);
    each(site, &world::Node::wipe);
    each(site, &world::Node::restart);
    EXPECT_TRUE(cluster.result("b1", "job"));
  });
}

TEST_P(Minority, AResultPublishedWhileHalfOfTheWorkersDrainOutlivesSevenOfTheOthers) {
  cluster.run([&] {
    drain(kSevenOthers);
    drain({"c4"});
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const std::string x = cluster.result("a1", "job").value();
    EXPECT_GE(tolerance("job", {"matrix", "result", "record"}), 7);
    EXPECT_TRUE(world::eventually([&] { return shown("state", "drained") == 7; })) << "one is kept on";
    each(kSeven, &world::Node::wipe);
    EXPECT_EQ(cluster.result("a1", "job").value(), x);
  });
}

TEST_P(Minority, AJobEndsWhenSevenWorkersCrashDuringADrain) {
  cluster.run([&] {
    drain({"d1", "d2", "d3"});
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    each(kSeven, &world::Node::crash);
    EXPECT_TRUE(cluster.result("a1", "job"));
    EXPECT_GE(tolerance("job", {"result"}), 7);
  });
}

TEST_P(Minority, NewcomersCountOnlyOnceOldResultsOutliveTheLargerMinority) {
  cluster.run([&] {
    const Names founders{"a1", "b1", "c1", "d1"};
    EXPECT_EQ(shown("state", "joining"), 0);
    shrink_to(founders);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const std::string x = cluster.result("a1", "job").value();

    // Repair has nowhere to write.
    const Names newcomers = all_but(founders);
    each(newcomers, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().free); });
    each(newcomers, &world::Node::restart);
    await_live(16);
    sleep_for(Seconds(60));
    EXPECT_EQ(shown("state", "joining"), 12);
    EXPECT_EQ(shown("live", true), 4);

    each(newcomers, [](world::Node& node) { node.drive().set_taken_by_others(0); });
    ASSERT_TRUE(world::eventually([&] { return shown("live", true) == 16; }, Seconds(120)));
    each({"a1", "b1", "c1", "d1", "a2", "b2", "c2"}, &world::Node::wipe);
    EXPECT_EQ(cluster.result("d2", "job").value(), x);
  });
}

// Four workers become eight while the one that commits is paused, from so long after the commit's start.
// Returns how long a commit takes to reach the job table if there is no pause.
Seconds commit_across_a_growth(std::optional<Seconds> pause_at) {
  Cluster cluster(1);
  const System system{"job", 200, 1};
  const Names newcomers{"a2", "b2", "c2", "d2"};
  const auto joined = [](Worker& w) -> Result<Index> {
    return std::ssize(w.members().workers()) - std::ssize(w.members().joining());
  };
  Seconds took{};
  cluster.run([&] {
    for (const std::string& name : newcomers) cluster.world.node(name).crash();
    for (const std::string& name : newcomers) {
      const auto remove = [&](Worker& w) { return w.members().remove(name); };
      ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", remove).ok(); }));
    }
    sleep_for(Seconds(15));
    const bool b1_leads =
        cluster.at("b1", [](Worker& w) { return Result(w.members().is_coordinator()); }).value();
    const std::string via = b1_leads ? "c1" : "b1";
    cluster.upload(via, system).value();
    const Instant start = now();
    bool is_bound = false;
    cluster.etcd.on_write([&](const Address&, const control::Entry& entry) {
      if (entry.key == control::kQueue.key("job") && !std::exchange(is_bound, true))
        took = cluster.world.timeline().now() - start;
    });
    Scope commit;
    commit.spawn([&] {
      std::ignore = cluster.once_at(via, [&](Worker& w) { return w.uploads().commit(system.submission); });
    });
    if (pause_at) {
      sleep_for(*pause_at);
      cluster.world.node(via).pause();
      for (const std::string& name : newcomers) {
        world::Node& node = cluster.world.node(name);
        node.drive().set_taken_by_others(node.drive().space().free);  // so that repair cannot help
        node.restart();
      }
      sleep_for(Seconds(30));
      const bool all_count = cluster.at("a1", joined).value() == 8;
      cluster.world.node(via).resume();
      sleep_for(Seconds(3));
      EXPECT_FALSE(all_count && is_bound) << "after a pause at " << pause_at->count() << " s";
    } else {
      commit.join();
    }
    cluster.etcd.on_write({});
  });
  return took;
}

TEST(Growth, AcknowledgesNothingThatWasCheckedInTheSmallerCluster) {
  const Seconds took = commit_across_a_growth({});
  ASSERT_GT(took, Seconds(0));
  for (const double share : {0.5, 0.6, 0.7, 0.8, 0.9}) commit_across_a_growth(share * took);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Minority, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
