// Claims and pins that the disks cannot all hold.

#include <gmock/gmock.h>

#include "node/saving/pinning.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr Index kOrder = 640;

class RivalsForRoom : public testing::Test {
 protected:
  void resize_disks(double matrices) {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"})
      cluster.world.node(name).drive().set_capacity(Bytes(matrices * kOrder * kOrder * kNumberBytes / 8));
  }

  void take_from_disks(Index matrices) {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"})
      cluster.world.node(name).drive().set_taken_by_others(matrices * kOrder * kOrder * kNumberBytes / 8);
  }

  Bytes room_in_demand() {
    return cluster.at("b1", [](Worker& w) { return Result(w.store().room_in_demand()); }).value();
  }

  Result<UploadPlan> open(const std::string& via, const std::string& id, Sender sender = {}) {
    return cluster.at(via, [&](Worker& w) { return w.uploads().create(id, {kOrder}, {}, {}, {}, sender); });
  }

  Cluster cluster{1};
};

// Neither counts the other, since a claim that has lapsed does not wait.
TEST_F(RivalsForRoom, AreNotBothGrantedWhenTheyComeBackAtOnce) {
  resize_disks(6);
  cluster.run([&] {
    const auto lapse = [](pb::Job& job) {
      return job.mutable_claim()->set_state(pb::Claim::LAPSED), Status();
    };
    for (const char* id : {"one", "other"}) {
      open("a1", id).value();
      cluster.at("a1", [&](Worker& worker) { return worker.table().update(id, lapse); }).value();
    }
    Index granted = 0;
    side_by_side([&] { granted += open("a1", "one").ok(); }, [&] { granted += open("a2", "other").ok(); });
    EXPECT_LE(granted, 1);
    EXPECT_NE(open("a1", "one").ok(), open("a2", "other").ok());
  });
}

TEST_F(RivalsForRoom, HaveNoCacheEvictedIfThatCouldNotLetBothIn) {
  resize_disks(6);
  cluster.run([&] {
    open("a1", "abandoned").value();
    ASSERT_FALSE(open("a1", "newcomer"));
    sleep_for(Seconds(2));
    EXPECT_EQ(room_in_demand(), 0);
  });
}

// Each upload fits, and two would on empty disks.
TEST_F(RivalsForRoom, HaveCachesEvictedOnlyIfBothShowSignsOfLife) {
  resize_disks(18), take_from_disks(12);
  cluster.run([&] {
    open("a1", "abandoned").value();
    sleep_for(Seconds(cluster.settings.upload_expiry_s / 2));
    ASSERT_FALSE(open("a1", "newcomer"));
    Bytes asked_for = 0;
    EXPECT_TRUE(world::eventually(
        [&] {
          sleep_for(Seconds(2)), asked_for += room_in_demand();
          return open("a1", "newcomer").ok();
        },
        Seconds(600)));
    EXPECT_EQ(asked_for, 0);

    for (int seconds = 0; seconds < 300; seconds += 10)
      open("a2", "newcomer").value(), sleep_for(Seconds(10));
    EXPECT_TRUE(world::eventually(
        [&] {
          sleep_for(Seconds(2)), open("a2", "newcomer").value();
          return !open("b2", "third") && room_in_demand() > 0;
        },
        Seconds(60)));
  });
}

TEST_F(RivalsForRoom, HaveNoCacheEvictedForOneThatHasJustBeenAbandoned) {
  resize_disks(18), take_from_disks(12);
  cluster.run([&] {
    open("a1", "abandoned").value();
    Bytes asked_for = 0;
    EXPECT_TRUE(world::eventually([&] { return asked_for += room_in_demand(), open("a1", "newcomer").ok(); },
                                  Seconds(600)));
    EXPECT_EQ(asked_for, 0);
  });
}

TEST_F(RivalsForRoom, HaveCachesEvictedAsSoonAsTheOtherStoresAPart) {
  resize_disks(18), take_from_disks(12);
  cluster.run([&] {
    const System first("first", kOrder, 1);
    open("a2", "first").value();
    ASSERT_FALSE(open("a1", "newcomer"));
    cluster.at("a2", [&](Worker& w) { return w.uploads().put_matrix_part(first.parts[0]); }).value();
    sleep_for(Seconds(2));
    ASSERT_FALSE(open("a1", "newcomer"));
    sleep_for(Seconds(1));
    EXPECT_GT(room_in_demand(), 0);
  });
}

// The disks hold the long job with its snapshots, or the pin beside it without them.
class APinBesideALongJob : public RivalsForRoom {
 protected:
  APinBesideALongJob() {
    cluster.settings.defer_parity_from_n = kOrder;
    cluster.settings.max_lost_work_s = 0.003;
    resize_disks(8.6);
  }

  // In low rank, and slowly.
  void start_long_job() {
    System other("long", kOrder, 2, "dam");
    other.submission.rereadable = true;
    other.submission.options.set_method(pb::LOW_RANK);
    cluster.at("a1", [&](Worker& w) { return w.uploads().put_rhs_part(other.rhs); }).value();
    for (const Part& part : other.parts)
      cluster.at("a1", [&](Worker& w) { return w.uploads().put_matrix_part(part); }).value();
    cluster.world.conditions().work_time = Seconds(1);
    ASSERT_TRUE(cluster.commit("a1", other)->has_provisional());
  }

  void cancel_long_job() {
    cluster.world.conditions().work_time = world::Conditions().work_time;
    cluster.at("a1", [](Worker& worker) { return worker.jobs().cancel("long"); }).value();
  }

  System system{"pin", 448, 1};
};

TEST_F(APinBesideALongJob, WaitsAtItsCommit) {
  system.submission.options.set_keep_s(3600);
  cluster.run([&] {
    open("a1", "long", {.rereadable = true}).value();
    cluster.upload("a1", system).value();
    start_long_job();
    const auto early = cluster.commit("a1", system);
    ASSERT_FALSE(early);
    EXPECT_EQ(early.error().code, Code::no_space);
    cancel_long_job();
    EXPECT_TRUE(cluster.commit("a1", system));
  });
}

TEST_F(APinBesideALongJob, AndSoDoesThatOfACache) {
  cluster.run([&] {
    open("a1", "long", {.rereadable = true}).value();
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "pin").value();
    start_long_job();
    const auto pin = [&](Worker& w) {
      const PinServices services{w.table(),   w.store(), w.members(),
                                 w.records(), w.jobs(),  w.config().settings};
      return capture([&] { pin_matrix(services, "pin", {.keep_s = 3600}); });
    };
    const Status early = cluster.once_at("a1", pin);
    ASSERT_FALSE(early);
    EXPECT_THAT(early.error().message, testing::HasSubstr("snapshots"));
    resize_disks(14);
    EXPECT_TRUE(cluster.once_at("a1", pin));
  });
}

}  // namespace
}  // namespace farsolve::node
