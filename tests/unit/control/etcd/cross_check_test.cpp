#include "control/etcd/keys.hpp"
#include "control/voter/database_check.hpp"
#include "farsolve/control.pb.h"
#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

using Change = std::function<void(pb::etcd::Entry&)>;

struct Damage {
  const char* name;
  Change change;
};

void flip_last(std::string* bytes) { bytes->back() ^= 1; }

const Damage kDamages[] = {
    {"Value", [](auto& entry) { flip_last(entry.mutable_value()); }},
    {"EmptyValue", [](auto& entry) { entry.clear_value(); }},
    {"Key", [](auto& entry) { flip_last(entry.mutable_key()); }},
    {"KeyOutOfItsFolder", [](auto& entry) { entry.mutable_key()->front() ^= 1; }},
    {"Modified", [](auto& entry) { entry.set_modified(entry.modified() ^ 64); }},
    {"Created", [](auto& entry) { entry.set_created(entry.created() ^ 1); }},
};

// The worker's own two voters and one more are damaged, all alike.
class DamagedMinority : public testing::TestWithParam<Damage> {
 protected:
  void run(const std::function<void()>& body) {
    world.run([&] {
      const Status outcome = capture([&] { worker.run(body); });
      world.shut_down();
      EXPECT_TRUE(outcome) << outcome.error().message;
    });
  }

  Entry store(const std::string& key) {
    const Outcome stored =
        etcd.connect(worker)->commit({.puts = {{key, "true"}}, .reads = {{KeyRange::only(key)}}}).value();
    sleep_for(Seconds(1));
    return stored.single(0);
  }

  void damage(const std::string& key, Index voters = 3) {
    for (Index i = 0; i < voters; ++i) etcd.damage(*etcd.voters()[i], key, GetParam().change);
  }

  bool finds_damage(Index voter) {
    NodeConfig config = etcd.config_for(worker);
    config.name = etcd.voters()[voter]->name();
    const auto transport = etcd.transport(worker);
    bool found = false;
    const auto check = [&] {
      DatabaseCheck(*transport, config).wait_for_damage();
      found = true;
    };
    race({check, [] { sleep_for(Seconds(60)); }}).value();
    return found;
  }

  world::World world;
  world::SimulatedEtcd etcd{world, Cluster::kSites};
  Node& worker = world.add_node("worker", "a");
};

INSTANTIATE_TEST_SUITE_P(Voters, DamagedMinority, testing::ValuesIn(kDamages),
                         [](const auto& info) { return info.param.name; });

// Each call has a new client, which has not learnt whom to avoid.
TEST_P(DamagedMinority, IsNotBelievedInAnyRead) {
  run([&] {
    const Entry entry = store("job/b");
    damage(entry.key);
    for (const Read& read : {Read{KeyRange::only(entry.key)}, Read{kJobs.all()}, Read{kJobs.all(), 1, 1}}) {
      EXPECT_NE(etcd.connect(worker)->glance({read})->reads.at(0), std::vector{entry});
      EXPECT_EQ(etcd.connect(worker)->peek({read})->reads.at(0), std::vector{entry});
      EXPECT_EQ(etcd.connect(worker)->peek_without_quorum({read})->reads.at(0), std::vector{entry});
      EXPECT_EQ(etcd.connect(worker)->commit({.reads = {read}})->reads.at(0), std::vector{entry});
    }
  });
}

TEST_P(DamagedMinority, DoesNotDecideWhetherAConditionHeld) {
  run([&] {
    const Entry entry = store("job/b");
    damage(entry.key);
    for (const Revision wrong : {Revision(0), entry.modified ^ 64})
      EXPECT_FALSE(etcd.connect(worker)->commit({{{entry.key, wrong}}, {{"other", "false"}}})->held);

    // The damaged voters may miss this write, and then hold an intact entry that is out of date.
    const std::vector<Read> reads{{KeyRange::only("other")}};
    const Transaction write{{{entry.key, entry.modified}}, {{"other", "true"}}, {}, reads};
    EXPECT_EQ(etcd.connect(worker)->commit(write)->single(0).value, "true");
    EXPECT_EQ(etcd.connect(worker)->commit({.reads = reads})->single(0).value, "true");
  });
}

TEST_P(DamagedMinority, DoesNotGetItsRecordWrittenBack) {
  run([&] {
    const pb::Job job = JobTable(*etcd.connect(worker)).restore(job_named("b")).value();
    sleep_for(Seconds(1));
    damage("job/b");
    const auto connection = etcd.connect(worker);
    JobTable(*connection).update("b", become(pb::CANCELLED)).value();
    const auto record = decode<pb::JobRecord>(etcd.entries(kJobs.all()).at(0));
    EXPECT_EQ(record.job().state(), pb::CANCELLED);
    EXPECT_EQ(record.version(), 2);
    EXPECT_EQ(record.job().user(), job.user());
  });
}

TEST_P(DamagedMinority, IsNotBelievedWhenTheOthersAreOutOfReach) {
  run([&] {
    const Entry entry = store("job/b");
    damage(entry.key);
    world.partition({"worker"}, {"voter4", "voter5", "voter6", "voter7", "voter8"});
    const Instant began = now();
    EXPECT_EQ(refusal(etcd.connect(worker)->peek({{kJobs.all()}})), Code::unavailable);
    EXPECT_EQ(refusal(etcd.connect(worker)->commit({.reads = {{kJobs.all()}}})), Code::unavailable);
    EXPECT_LT(now() - began, Seconds(11));
  });
}

TEST_P(DamagedMinority, FindsItselfOutOnAnyPageAndTheOthersStay) {
  run([&] {
    for (Index batch = 0; batch < 12; ++batch) {
      Transaction filler;
      for (Index i = 0; i < 100; ++i) filler.puts.push_back({fmt::format("job/a{}-{}", batch, i), "filler"});
      etcd.connect(worker)->commit(filler).value();
    }
    damage(store("job/b").key);
    for (Index voter = 0; voter < 8; ++voter) EXPECT_EQ(finds_damage(voter), voter < 3) << voter;
  });
}

TEST_P(DamagedMinority, StaysUnlessAMajorityAgreesAgainstIt) {
  run([&] {
    damage(store("job/b").key);
    etcd.voters().back()->crash();
    for (Index voter = 0; voter < 7; ++voter) EXPECT_FALSE(finds_damage(voter)) << voter;
  });
}

TEST(DamagedVoters, TakeTurnsToLeave) {
  Cluster cluster;
  cluster.run([&] {
    cluster.on("a1", [](Worker& worker) {
      ReplacementTurn first("voter1"), second("voter2");
      bool all_vote = true;
      const auto take = [&](ReplacementTurn& turn) {
        return turn.take(worker.etcd, [&] { return all_vote; });
      };
      EXPECT_TRUE(take(first));
      EXPECT_FALSE(take(second)) << "the first has not left yet";
      all_vote = false;
      sleep_for(Seconds(60));
      EXPECT_FALSE(take(second)) << "the first is not back yet";
      all_vote = true;
      EXPECT_TRUE(take(second));
      EXPECT_FALSE(take(first));
      return 0;
    });
  });
}

TEST(CrossCheck, SettlesOnTheNearestSite) {
  world::World world;
  world::SimulatedEtcd etcd{world, Cluster::kSites};
  std::vector<Node*> workers;
  for (const char* name : {"1", "2", "3", "4", "5", "6"}) workers.push_back(&world.add_node(name, "a"));
  std::vector<double> took_s;
  world.run([&] {
    for (Node* worker : workers) {
      worker->run([&] {
        const auto client = etcd.connect(*worker);
        client->set_crowded(false);
        client->commit({.puts = {{"key", "value"}}}).value();
        const auto peek = [&](Index) { client->peek({{KeyRange::only("key")}}).value(); };
        for_each_index(20, 1, peek).value();
        const Instant began = now();
        for_each_index(10, 1, peek).value();
        took_s.push_back(Seconds(now() - began).count() / 10);
      });
    }
    world.shut_down();
  });
  EXPECT_LT(std::ranges::max(took_s), 1.05 * std::ranges::min(took_s));
}

TEST(DamagedVoters, DoNotChangeWhatWorkersKnowOfTheCluster) {
  Cluster cluster;
  cluster.run([&] {
    const std::string coordinator = cluster.coordinator();
    const Ballot generation = cluster.members("a1").generation();
    for (Index i = 0; i < 3; ++i) {
      const Node& voter = *cluster.etcd.voters()[i];
      cluster.etcd.damage(voter, kGenerationKey, [](auto& entry) { flip_last(entry.mutable_value()); });
      cluster.etcd.damage(voter, kCoordinatorKey, [](auto& entry) { flip_last(entry.mutable_key()); });
    }
    for (const Instant end = now() + Seconds(30); now() < end; sleep_for(Seconds(0.1))) {
      ASSERT_TRUE(cluster.settled());
      ASSERT_EQ(cluster.coordinator(), coordinator);
      ASSERT_EQ(cluster.members("a1").generation(), generation);
      ASSERT_TRUE(cluster.members("a1").quorum().check());
    }
  });
}

}  // namespace
}  // namespace farsolve::control
