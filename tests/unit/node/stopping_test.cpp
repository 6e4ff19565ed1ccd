// `may-stop` answers for the jobs that come after it too, and takes no failed look for a good one.
#include "node/api/documents/stopping.hpp"

#include <gmock/gmock.h>

#include "store/coding/plan.hpp"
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
      const auto care_of = [](const std::string&) { return store::Store::Care::elsewhere; };
      return capture([&] { return !w.store().secure_without(bucket_name("matrix", ""), named, care_of); });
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

// The disks of all other workers are replaced while it is down, so only its own has x.
class ALastHolderThatIsDown : public WorkersThatAreToStop {
 protected:
  std::vector<store::Holding> blocks_of_x() {
    const auto look = [](Worker& w) { return w.store().inventory(bucket_name("result", "job")); };
    return cluster.at("a1", look).value();
  }

  void strand_x() {
    solve();
    holder = std::ranges::max(blocks_of_x().front().holders);
    ASSERT_NE(holder, "a1");
    cluster.world.node(holder).crash();
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      if (name != holder) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    }
    sleep_for(Seconds(60));
  }

  std::string objection() {
    const auto ask = [&](Worker& w) { return capture([&] { return objection_to_stopping({holder}, w); }); };
    return cluster.at("a1", ask).value();
  }

  std::string holder;
};

TEST_F(ALastHolderThatIsDown, MayStopOnlyOnceItHasReturnedAndXIsCopied) {
  cluster.run([&] {
    strand_x();
    EXPECT_FALSE(may_stop({holder}));
    cluster.world.node(holder).restart();
    ASSERT_TRUE(may_stop({holder}));
    cluster.world.node(holder).wipe();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_F(ALastHolderThatIsDown, IsNotLetGoByAQuestionThatItsReturnOvertakes) {
  cluster.run([&] {
    strand_x();
    Index too_early = 0;
    for_each_index(200, 200, [&](Index i) {
      sleep_for(Seconds(0.01 * double(i)));
      if (i == 50) cluster.world.node(holder).restart();
      if (!objection().empty()) return;
      const std::vector<store::Holding> x = blocks_of_x();
      too_early += x.empty() || x.front().tolerance < 1;
    }).value();
    EXPECT_EQ(too_early, 0);
  });
}

TEST_F(ALastHolderThatIsDown, HoldsNoVoterUpOnceItIsRemovedAsTheObjectionSays) {
  cluster.run([&] {
    strand_x();
    EXPECT_THAT(objection(), testing::HasSubstr("`farsolve remove`"));
    cluster.at("a1", [&](Worker& w) { return w.members().remove(holder); }).value();
    EXPECT_TRUE(may_stop({"voter1"}));
  });
}

TEST_F(WorkersThatAreToStop, AreAMinorityAlsoWithoutNewcomersThatAreStillJoining) {
  cluster.run([&] {
    const std::vector<std::string> newcomers{"c2", "d2"};
    take_down(newcomers);
    for (const std::string& name : newcomers)
      cluster.at("a1", [&](Worker& w) { return w.members().remove(name); }).value();
    solve();
    for (const std::string& name : newcomers) cluster.world.node(name).restart();
    const auto joining = [&] {
      return cluster.at("a1", [](Worker& w) { return Result(w.members().joining()); }).value();
    };
    ASSERT_TRUE(world::eventually([&] { return cluster.formed() && joining() == newcomers; }));

    const std::set<std::string> three{"b1", "c1", "d1"};
    ASSERT_TRUE(may_stop(three));
    EXPECT_LT(joining().size(), 2u) << "three are half of the six";
  });
}

TEST(ManyWorkersThatAreToStop, LeaveEnoughToStoreTheLargestParts) {
  for (const auto& [all, spare] : {std::pair(64, 31), {69, 34}, {256, 127}, {1000, 499}}) {
    for (const int stopping : {spare, spare + 1}) {
      std::vector<Member> before(all);
      for (int i = 0; i < all; ++i) {
        before[i].name = fmt::format("worker{:04}", i);
        before[i].site = fmt::format("site{}", i % 4);
        before[i].live = true;
      }
      std::vector<Member> after = before;
      std::set<std::string> names;
      for (int i = 0; i < stopping; ++i) names.insert(after[i].name), after[i].live = false;
      const bool is_allowed = objection_of_new_jobs(names, before, {}).empty();
      EXPECT_EQ(is_allowed, stopping == spare) << stopping << " of " << all;
      if (is_allowed) {
        EXPECT_TRUE(store::check_enough_live(store::ClusterMap(after))) << all;
      }
    }
  }
}

// On short disks, a job that is acknowledged by its outcome leaves a matrix without parity.
class AWorkerThatIsDown : public WorkersThatAreToStop {
 protected:
  void SetUp() override {
    cluster.settings.defer_parity_from_n = 0;
    cluster.leave_no_room_for_parity_of_caches();
  }

  std::vector<store::Holding> parts() {
    const auto look = [](Worker& w) {
      return w.store().inventory(bucket_of(w, "matrix", "job"), store::Redundancy::two_copies,
                                 store::Pin::no);
    };
    return cluster.at("a1", look).value();
  }

  // Returns the two holders of one part. Neither is a1.
  std::vector<std::string> cache_matrix() {
    system.submission.rereadable = true;
    system.submission.options.set_method(pb::LOW_RANK);
    const auto send = [&](Worker& w) {
      return capture([&] {
        w.uploads().create("job", system.submission.shape, "", {}, {}, {true}).value();
        w.uploads().put_rhs_part(system.rhs).value();
        for (const Part& part : system.parts) w.uploads().put_matrix_part(part).value();
      });
    };
    cluster.at("a1", send).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    sleep_for(Seconds(30));
    EXPECT_EQ(parts().size(), system.parts.size());
    for (const store::Holding& part : parts()) {
      if (part.tolerance == 1 && std::ranges::count(part.holders, "a1") == 0) return part.holders;
    }
    return {};
  }

  System system{"job", 160, 1, "dam"};
};

TEST_F(AWorkerThatIsDown, IsNotLetGoWithTheLastCopyOfACachedMatrix) {
  cluster.run([&] {
    const std::vector<std::string> holders = cache_matrix();
    ASSERT_EQ(holders.size(), 2u);
    ASSERT_TRUE(may_stop({holders[0]}));
    cluster.world.node(holders[0]).wipe();
    cluster.world.node(holders[0]).restart();
    take_down({holders[1]});
    ASSERT_LT(parts().size(), system.parts.size());
    EXPECT_FALSE(may_stop({holders[1]}));
    cluster.world.node(holders[1]).restart();
    EXPECT_TRUE(world::eventually([&] { return parts().size() == system.parts.size(); }));
  });
}

TEST_F(AWorkerThatIsDown, IsNotHeldUpByACacheThatOthersHaveEvicted) {
  cluster.run([&] {
    const std::vector<std::string> holders = cache_matrix();
    ASSERT_EQ(holders.size(), 2u);
    for (const std::string& name : holders) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_taken_by_others(drive.space().free);
    }
    sleep_for(Seconds(300));
    for (const std::string& name : holders) cluster.world.node(name).drive().set_taken_by_others(0);
    ASSERT_THAT(parts(), testing::IsEmpty());
    take_down({holders[1]});
    EXPECT_TRUE(may_stop({holders[1]}));
  });
}

}  // namespace
}  // namespace farsolve::node
