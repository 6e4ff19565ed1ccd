// A disk that returns errors, under a process that lives on.
#include "control/etcd/sealed_file.hpp"
#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using Errors = world::Drive::Errors;

class DeadDisk : public testing::Test {
 protected:
  std::vector<Member> workers(const std::string& seen_by) {
    return cluster.at(seen_by, [](Worker& w) { return Result(w.members().workers()); }).value();
  }
  Index live(const std::string& seen_by) { return std::ranges::count(workers(seen_by), true, &Member::live); }
  world::Drive& drive(const std::string& name) { return cluster.world.node(name).drive(); }

  void solve(const std::string& via) {
    cluster.upload(via, system).value();
    cluster.commit(via, system).value();
    cluster.result(via, "job").value();
  }

  Cluster cluster{1};
  System system{"job", 200, 1};
};

TEST_F(DeadDisk, TakesAnIdleWorkerOutUntilItWorksAgain) {
  cluster.run([&] {
    for (const Errors errors : {Errors{.reads = true}, Errors{.writes = true}, Errors{.syncs = true}}) {
      drive("b1").set_errors(errors);
      ASSERT_TRUE(world::eventually([&] { return live("a1") == 7; }, Seconds(20)));
      EXPECT_FALSE(world::eventually([&] { return live("a1") == 8; }, Seconds(30)));
      drive("b1").set_errors({});
      ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }, Seconds(20)));
    }
  });
}

// They are all that tells rebuilt voters from a new cluster, and who its users are.
TEST_F(DeadDisk, ThatIsOnlyEmptiedOrDamagedGetsItsControlFilesBack) {
  cluster.run([&] {
    solve("a1");
    sleep_for(Seconds(30));
    const auto are_intact = [&] {
      return control::load_sealed(cluster.world.node("b1").disk(), control::kStandingFile).ok();
    };
    ASSERT_TRUE(are_intact());
    drive("b1").flip_bit(control::kStandingFile, 200);
    ASSERT_FALSE(are_intact());
    EXPECT_TRUE(world::eventually(are_intact, Seconds(15)));
    drive("b1").wipe();
    ASSERT_FALSE(are_intact());
    EXPECT_TRUE(world::eventually(are_intact, Seconds(15)));
  });
}

TEST_F(DeadDisk, DoesNotGetBackAControlFileThatWasReplacedByWayOfAnother) {
  cluster.run([&] {
    DiskMonitor disk(cluster.world.node("b1").disk());
    Scope scope;
    scope.spawn([&] { disk.wait_until_dead(); });
    control::save_sealed(disk, "control/other", "old").value();
    control::save_sealed(disk, "control/other.next", "new").value();
    disk.rename("control/other", "control/other.new").value();
    disk.rename("control/other.next", "control/other").value();
    sleep_for(Seconds(30));
    EXPECT_EQ(control::load_sealed(disk, "control/other").value(), "new");
  });
}

TEST_F(DeadDisk, CostsTheCoordinatorItsRole) {
  cluster.run([&] {
    const auto coordinator = [&](const std::string& seen_by) {
      return cluster.at(seen_by, [](Worker& w) { return Result(w.members().quorum().coordinator); }).value();
    };
    ASSERT_TRUE(world::eventually([&] { return !coordinator("a1").empty(); }));
    const std::string victim = coordinator("a1"), other = victim == "a1" ? "b1" : "a1";
    drive(victim).set_errors({.writes = true});
    EXPECT_TRUE(world::eventually([&] { return coordinator(other) != victim; }, Seconds(20)));
    solve(other);
  });
}

// The store takes a code that is fat enough for this only if the workers are listed as down.
TEST_F(DeadDisk, OnAMinorityDoesNotKeepALargeBlockOut) {
  Cluster large(1, 6);
  large.run([&] {
    for (const char* name : {"a2", "a3", "b2", "b3", "c2", "c3", "d2", "d3", "a4", "b4", "c4"})
      large.world.node(name).drive().set_errors({.writes = true});
    const Buffer x = Buffer::copy_of(std::string(2 * kMiB, 'x'));
    EXPECT_TRUE(large.at("a1", [&](Worker& w) { return w.store().put_blob("x", x); }));
  });
}

TEST_F(DeadDisk, IsNotOneThatFailsForASecond) {
  cluster.run([&] {
    const Index before = probe_counts()["disk.found_dead"];
    side_by_side([&] { solve("a1"); },
                 [&] {
                   drive("b1").set_errors({.reads = true, .writes = true, .syncs = true});
                   sleep_for(Seconds(1));
                   drive("b1").set_errors({});
                 });
    sleep_for(Seconds(60));
    EXPECT_EQ(probe_counts()["disk.found_dead"], before);
  });
}

TEST_F(DeadDisk, IsNotOneThatIsFull) {
  cluster.run([&] {
    solve("a1");
    for (const Member& worker : workers("a1")) {
      drive(worker.name).remove("health").value();  // so that not even the test's page fits
      drive(worker.name).set_capacity(drive(worker.name).used());
    }
    cluster.world.node("b1").restart();
    ASSERT_TRUE(world::eventually([&] { return !cluster.formed(); }));
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }, Seconds(20)));
    EXPECT_FALSE(world::eventually([&] { return !cluster.formed(); }, Seconds(60)));
    EXPECT_TRUE(cluster.result("b1", "job"));
    EXPECT_TRUE(cluster.at("a1", [](Worker& w) { return Result(w.required_data().protection()); })->complete);
  });
}

}  // namespace
}  // namespace farsolve::node
