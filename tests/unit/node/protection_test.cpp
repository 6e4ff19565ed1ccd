// The protection that is shown is that of what the job table says must exist, and of nothing else.
#include <gmock/gmock.h>

#include "node/api/documents/stopping.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using Names = std::vector<std::string>;

class ShownProtection : public testing::TestWithParam<int> {
 protected:
  store::Protection shown() {
    return cluster.at("d2", [](Worker& w) { return Result(w.required_data().protection()); }).value();
  }

  store::Protection settled() {
    store::Protection protection;
    EXPECT_TRUE(world::eventually([&] { return (protection = shown()).complete; }));
    return protection;
  }

  pb::Job job() {
    return cluster.at("a1", [](Worker& w) { return w.table().get("job"); }).value();
  }

  void solve() {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    ASSERT_TRUE(world::eventually([&] { return job().recorded_state() == pb::SOLVED; }));
  }

  // Leaves the job unfinished for long.
  void acknowledge() {
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.01);
    system.submission.options.set_panel_width(1);
    cluster.commit("a1", system).value();
    ASSERT_TRUE(world::eventually([&] { return job().recorded_state() == pb::QUEUED; }));
  }

  void wipe_and_restart(const Names& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  // What a put leaves when its sender loses power: one fragment, of a code that needs more.
  void interrupt_a_put(const std::string& bucket) {
    const Buffer bytes = Buffer::copy_of(std::string(100'000, 'x'));
    Index let_through = 0;
    cluster.world.links().set_filter([&](const Address& from, const Address&, const Packet& packet) {
      if (from != "a1" || packet.payload.empty()) return true;
      return packet.payload.size() < bytes.size() && ++let_through == 1;
    });
    world::Node& sender = cluster.world.node("a1");
    Scope put;
    put.spawn([&] {
      std::ignore = cluster.once_at("a1", [&](Worker& w) {
        return w.store().put({bucket, 0, sha256(bytes.view())}, bytes, "b");
      });
    });
    ASSERT_TRUE(world::eventually([&] { return let_through > 1; }));
    sleep_for(Seconds(0.5));
    sender.lose_power();
    put.join();
    cluster.world.links().set_filter({});
    sender.restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  void expect_no_alarm(Index blocks) {
    for (const Instant start = now(); now() - start < Seconds(60); sleep_for(Seconds(1)))
      ASSERT_EQ(shown().unreadable, 0);
    const store::Protection protection = settled();
    EXPECT_EQ(protection.blocks, blocks);
    EXPECT_EQ(protection.under_protected, 0);
    EXPECT_GE(protection.tolerance, 3);
  }

  const Names kMost{"a1", "a2", "b1", "b2", "c1", "c2"};
  Cluster cluster{std::uint64_t(GetParam())};
  System system{"job", 520, 1};
  const Index input_blocks = std::ssize(system.parts) + 3;  // with b, the manifest and the record
};

TEST_P(ShownProtection, IncludesAMatrixFromTheMomentOfItsAcknowledgement) {
  cluster.run([&] {
    EXPECT_EQ(settled().blocks, 0);
    acknowledge();
    const store::Protection protection = shown();
    EXPECT_TRUE(protection.complete);
    EXPECT_EQ(protection.blocks, input_blocks);
    EXPECT_EQ(protection.unreadable + protection.under_protected, 0);
  });
}

TEST_P(ShownProtection, CountsBlocksOfWhichNoPieceIsLeftUntilTheirJobIsDeleted) {
  cluster.run([&] {
    solve();
    EXPECT_EQ(settled().blocks, 2) << "x and the record";
    wipe_and_restart({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    const store::Protection protection = settled();
    EXPECT_EQ(protection.unreadable, 2);
    EXPECT_EQ(protection.tolerance, 0);
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("job"); }).value();
    expect_no_alarm(1);  // the tombstone
  });
}

// With an odd seed the id is spent by a deletion, and with an even one by cancelling its upload.
class SpentIds : public ShownProtection {
 protected:
  void spend() {
    if (GetParam() % 2 == 0) {
      cluster.upload("a1", system).value();
      cluster.at("a1", [](Worker& w) { return w.jobs().cancel("job"); }).value();
    } else {
      solve();
      cluster.at("a1", [](Worker& w) { return w.jobs().erase("job"); }).value();
    }
    sleep_for(Seconds(10));
  }

  void wait_until_they_may_stop(const Names& names) {
    const auto ask = [&](Worker& w) {
      return capture([&] { return objection_to_stopping({names.begin(), names.end()}, w); });
    };
    ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", ask).value().empty(); }, Seconds(120)));
  }

  void expect_the_id_to_outlive_the_voters(const control::Orders& orders = {}) {
    cluster.etcd.rebuild();
    sleep_for(Seconds(20));
    EXPECT_THAT(cluster.at("a1", [&](Worker& w) { return w.records().recover(orders); }).value(),
                testing::ElementsAre("job"));
  }
};

TEST_P(SpentIds, OutliveDisksThatAreReplacedAsSoonAsTheyMayBe) {
  cluster.run([&] {
    spend();
    for (const Names& names : {Names{"a1", "a2", "b1"}, Names{"b2", "c1", "c2"}, Names{"d1", "d2"}}) {
      wait_until_they_may_stop(names);
      wipe_and_restart(names);
    }
    expect_the_id_to_outlive_the_voters({.without = {"d1", "d2"}});  // which have had no time to join
  });
}

TEST_P(SpentIds, ArePutOnRecordAgainIfTheirRecordIsLostAndStopNobodyMeanwhile) {
  cluster.run([&] {
    spend();
    wipe_and_restart({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    const store::Protection protection = settled();
    EXPECT_EQ(protection.under_protected, 1);
    EXPECT_EQ(protection.unreadable, 0);
    EXPECT_EQ(protection.tolerance, protection.wanted_tolerance);
    expect_no_alarm(1);
    expect_the_id_to_outlive_the_voters();
  });
}

INSTANTIATE_TEST_SUITE_P(Ways, SpentIds, testing::Range(1, 5));

TEST_P(ShownProtection, DoesNotTakeAnotherUploadsPartForALostOne) {
  cluster.run([&] {
    acknowledge();
    const Buffer other = Buffer::copy_of("other rows");
    cluster
        .at("a1",
            [&](Worker& w) {
              const std::string bucket = bucket_of(w, "matrix", "job");
              w.store().erase({bucket, 0, system.parts[0].digest});
              return w.store().put({bucket, 0, sha256(other.view())}, other);
            })
        .value();
    EXPECT_TRUE(world::eventually([&] { return shown().unreadable == 1; }, Seconds(20)));
  });
}

// Each way to lose a disk, on workers that are no repair scanners, and asked about in the same instant.
TEST_P(ShownProtection, NeverCountsADiskThatWasLostBeforeTheQuestion) {
  const std::function<void(world::Node&)> losses[] = {
      [](world::Node& node) { node.wipe(); }, [](world::Node& node) { node.wipe(), node.restart(); },
      [](world::Node& node) { node.drive().wipe(); },
      [](world::Node& node) { node.drive().set_errors({.reads = true}); }};
  for (const auto& lose : losses) {
    Cluster large(GetParam(), 3);
    const auto ask = [&] {
      return large.at("a1", [](Worker& w) { return Result(w.required_data().protection()); }).value();
    };
    large.run([&] {
      large.upload("a1", system).value();
      large.commit("a1", system).value();
      large.result("a1", "job").value();
      sleep_for(Seconds(20));
      const store::Protection before = ask();
      ASSERT_TRUE(before.complete);
      for (const char* name : {"a3", "b3", "c3", "d3"}) lose(large.world.node(name));
      const store::Protection after = ask();
      EXPECT_TRUE(!after.complete || after.tolerance <= before.tolerance - 4) << "loss " << &lose - losses;
    });
  }
}

TEST_P(ShownProtection, IgnoresAnUploadThatWasNeverAcknowledged) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    wipe_and_restart(kMost);
    expect_no_alarm(0);
  });
}

TEST_P(ShownProtection, IgnoresACacheEvenAfterAnOutageOfTheVoters) {
  cluster.run([&] {
    solve();
    for (world::Node* voter : cluster.etcd.voters()) voter->crash();
    for (const std::string& name : kMost) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    cluster.world.node("d1").restart();
    sleep_for(Seconds(20));
    EXPECT_FALSE(shown().complete);
    for (world::Node* voter : cluster.etcd.voters()) voter->restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    expect_no_alarm(2);
  });
}

TEST_P(ShownProtection, IgnoresWhatAnInterruptedPutLeftBesideAResult) {
  cluster.run([&] {
    solve();
    const std::string bucket = bucket_name("result", "job");
    interrupt_a_put(bucket);
    ASSERT_EQ(cluster.at("a1", [&](Worker& w) { return w.store().inventory(bucket); })->size(), 1)
        << "x alone";
    expect_no_alarm(2);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShownProtection, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
