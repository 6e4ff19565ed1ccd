// `may-stop` answers for the jobs that come after it too, and takes no failed look for a good one.
#include "node/api/documents/stopping.hpp"

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

// Its only job is so small that each worker can give it back alone.
class WorkersThatAreToStop : public testing::Test {
 protected:
  void solve() {
    const System system("job", 8, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    sleep_for(Seconds(30));
  }

  bool may_stop(const std::set<std::string>& names) {
    const auto ask = [&](Worker& w) { return capture([&] { return objection_to_stopping(names, w); }); };
    return world::eventually([&] { return cluster.at("a1", ask)->empty(); }, Seconds(60));
  }

  void take_down(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).crash();
    sleep_for(Seconds(60));
  }

  bool caches_hold_up_b1_and_c1() {
    const auto ask = [](Worker& w) {
      std::vector<Member> named = w.members().workers();
      std::erase_if(named, [](const Member& member) { return member.name != "b1" && member.name != "c1"; });
      const auto is_lent = [](const std::string&) { return false; };
      return capture([&] { return w.store().is_copying_caches(bucket_name("matrix", ""), named, is_lent); });
    };
    return cluster.at("a1", ask).value();
  }

  Cluster cluster{1};
};

TEST_F(WorkersThatAreToStop, AreAtMostAMinority) {
  cluster.run([&] {
    solve();
    EXPECT_TRUE(may_stop({"b1", "c1", "d1"}));
    EXPECT_FALSE(may_stop({"a2", "b1", "c1", "d1"}));
    EXPECT_FALSE(may_stop({"a2", "b1", "b2", "c1", "d1"}));
  });
}

TEST_F(WorkersThatAreToStop, CountThoseThatAreDownButMayGoOneAtATime) {
  cluster.run([&] {
    solve();
    take_down({"b1", "c1", "d1"});
    EXPECT_TRUE(may_stop({"b1", "c1", "d1"}));
    EXPECT_TRUE(may_stop({"b1", "c1", "d1", "b2"}));
    EXPECT_FALSE(may_stop({"b1", "c1", "d1", "b2", "c2"}));
  });
}

TEST_F(WorkersThatAreToStop, AreHeldUpIfTheyDoNotSayWhatTheyCache) {
  cluster.run([&] {
    solve();
    EXPECT_FALSE(caches_hold_up_b1_and_c1());
    cluster.world.links().block({"a1"}, {"b1", "c1"});
    EXPECT_TRUE(caches_hold_up_b1_and_c1());
  });
}

TEST_F(WorkersThatAreToStop, AreHeldUpIfTheRecordOfACacheCannotBeRead) {
  cluster.run([&] {
    solve();
    EXPECT_FALSE(caches_hold_up_b1_and_c1());
    for (world::Node* voter : cluster.etcd.voters()) voter->crash();
    EXPECT_TRUE(caches_hold_up_b1_and_c1());
  });
}

}  // namespace
}  // namespace farsolve::node
