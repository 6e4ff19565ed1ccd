// Pieces that were confirmed outlive the covered faults, though their sender has left.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "farsolve/stripes.pb.h"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using Names = std::vector<std::string>;

// Large enough for a code in which every fragment counts.
class FlushedColumns : public testing::Test {
 protected:
  static constexpr Index kOrder = 384, kHalf = kOrder / 2;

  std::vector<PieceRecord> half_from(Index first) const {
    std::vector<PieceRecord> records;
    for (const Part& part : system.parts) {
      const MatrixPiece piece{parts.first_row(part.index), parts.rows(part.index),
                              StridedRange::consecutive(first, kHalf)};
      std::string bytes(PieceRecord::kHeaderSize, '\0');
      for (Index row = 0; row < piece.rows; ++row)
        bytes += part.bytes.view().substr((row * kOrder + first) * kNumberBytes, kHalf * kNumberBytes);
      records.push_back(PieceRecord::seal(piece, Buffer::copy_of(bytes)));
    }
    return records;
  }

  Status put_half(Index first) {
    return cluster.at("a1", [&](Worker& worker) -> Status {
      const auto plan = worker.uploads().create("job", {kOrder}, {}, {}, {}, {.run = system.submission.run});
      if (!plan) return plan.error();
      return worker.uploads().put_pieces({"job", parts, system.submission.run},
                                         PieceRecord::join(half_from(first)));
    });
  }

  void expect_the_other_half_to_suffice() {
    put_half(kHalf).value();
    const auto assemble = [&](Worker& worker) {
      return worker.uploads().assemble("job", system.submission.run);
    };
    auto completion = cluster.at("a1", assemble);
    while (completion && completion->parts_left > 0) completion = cluster.at("a1", assemble);
    ASSERT_TRUE(completion) << completion.error().message;
    EXPECT_EQ(completion->digests, system.submission.matrix_parts);
  }

  void replace_disks(const Names& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  Index fragments() {
    Index files = 0;
    for (world::Node& node : cluster.world.nodes()) files += std::ssize(node.drive().list("stripes").value());
    return files;
  }

  Cluster cluster{1};
  const MatrixParts parts{kOrder};
  const System system = System("job", kOrder, 1).in_run("run");
};

TEST_F(FlushedColumns, OutliveAMinorityThatStaysAway) {
  cluster.run([&] {
    put_half(0).value();
    for (const char* name : {"b1", "c1", "d1"}) cluster.world.node(name).wipe();
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OutliveAMinorityOfTheDisksTogetherWithAPowerCut) {
  cluster.run([&] {
    put_half(0).value();
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) node.restart();
    replace_disks({"a1", "b1", "d2"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OutliveAMinorityOnDisksWithoutRoomForBackups) {
  for (world::Node& node : cluster.world.nodes()) node.drive().set_capacity(kOrder * kOrder * kNumberBytes);
  cluster.run([&] {
    put_half(0).value();
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OutliveOneMinorityAfterAnother) {
  cluster.run([&] {
    put_half(0).value();
    for (const Names& names :
         {Names{"a1", "b1", "c1"}, {"d1", "a2", "b2"}, {"b2", "c2", "d2"}, {"d2", "a1", "b1"}})
      replace_disks(names), sleep_for(Seconds(30));
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OutliveDamageToBothCopiesThatOnlyTheCommitFinds) {
  cluster.run([&] {
    put_half(0).value();
    for (const char* name : {"b1", "c1", "d1"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      for (const std::string folder : {"pieces", "stripes"}) {
        for (const Disk::Entry& file : drive.list(folder).value())
          drive.flip_bit(folder + "/" + file.name, 8 * 1000);
      }
    }
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, GetTheirParityBesideAFullDiskAndADeadWorker) {
  cluster.run([&] {
    cluster
        .at("a1",
            [&](Worker& w) {
              return w.uploads().create("job", {kOrder}, {}, {}, {}, {.run = system.submission.run});
            })
        .value();
    world::Drive& full = cluster.world.node("b2").drive();
    full.set_taken_by_others(full.space().total);
    cluster.world.node("c2").crash();
    put_half(0).value();
    full.set_taken_by_others(0);
    cluster.world.node("c2").restart();
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, AreAskedForAgainIfTheyGotNoParity) {
  cluster.run([&] {
    const std::uint64_t kind = message_kind<pb::StripeFragment>();
    const auto is_of_fragment = [&](const Packet& packet) {
      return packet.header.find(std::string_view{reinterpret_cast<const char*>(&kind), sizeof kind}) !=
             std::string::npos;
    };
    cluster.world.links().set_filter(
        [&](const Address&, const Address&, Packet& packet) { return !is_of_fragment(packet); });
    std::ignore = race({[&] { EXPECT_FALSE(put_half(0)); }, [] { sleep_for(Seconds(10)); }});
    const Buffer header = half_from(0).front().copy_of_header().bytes();
    const auto ask = [&](Worker& w) {
      return w.uploads().missing_pieces({"job", parts, system.submission.run}, header);
    };
    EXPECT_FALSE(cluster.world.node("a1").drive().list("pieces")->empty());
    EXPECT_EQ(cluster.at("a1", ask)->size(), 1u);
  });
}

TEST_F(FlushedColumns, KeepTheirSafetyInTheirPartsBesideARivalWhoseSenderStays) {
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    put_half(0).value();
    const auto open_rival = [](Worker& worker) {
      return worker.uploads().create("job", {kOrder}, {}, {}, {},
                                     {.rereadable = true, .run = run_called("rival")});
    };
    cluster.at("a1", open_rival).value();
    sleep_for(Seconds(5));
    const auto put_the_rest = [&](Worker& worker) {
      return worker.uploads().put_pieces({"job", parts, system.submission.run},
                                         PieceRecord::join(half_from(kHalf)));
    };
    cluster.at("a1", put_the_rest).value();
    ASSERT_TRUE(world::eventually([&] { return fragments() == 0; }));
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, AreRepairedInTheirPartsBesideSuchARival) {
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const auto open_rival = [](Worker& worker) {
      return worker.uploads().create("job", {kOrder}, {}, {}, {},
                                     {.rereadable = true, .run = run_called("rival")});
    };
    cluster.at("a1", open_rival).value();
    replace_disks({"b1", "c1", "d1"});
    sleep_for(Seconds(100));
    replace_disks({"a2", "b2", "c2"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, AreNotConfirmedOnOneCopyByAWorkerThatTakesTheirSenderToStay) {
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    const std::string leading = cluster.etcd.leader().site(), lagging = leading == "d" ? "c" : "d";
    for (const bool stays : {true, false}) {
      if (!stays) sleep_for(Seconds(5)), cluster.world.partition({lagging}, {leading});
      const Sender sender{.rereadable = stays, .run = system.submission.run};
      cluster.at("a1", [&](Worker& w) { return w.uploads().create("job", {kOrder}, {}, {}, {}, sender); })
          .value();
    }
    Part part = system.parts[0];
    part.home = lagging + "1";
    const auto tolerance_after_put = [&] {
      cluster.at(part.home, [&](Worker& w) { return w.uploads().put_matrix_part(part); }).value();
      const auto look = [](Worker& w) { return w.store().inventory(bucket_of(w, "matrix", "job")); };
      return cluster.at(part.home, look)->at(0).tolerance;
    };
    part.may_leave = true;
    EXPECT_GE(tolerance_after_put(), 3);
  });
}

TEST_F(FlushedColumns, GetParityWhenFourWorkersGrowToEight) {
  cluster.run([&] {
    const Names newcomers{"a2", "b2", "c2", "d2"};
    for (const std::string& name : newcomers) {
      cluster.world.node(name).crash();
      const auto remove = [&](Worker& worker) { return worker.members().remove(name); };
      ASSERT_TRUE(world::eventually([&] { return cluster.at("a1", remove).ok(); }));
    }
    sleep_for(Seconds(20));
    put_half(0).value();
    ASSERT_EQ(fragments(), 0);
    replace_disks(newcomers);
    sleep_for(Seconds(15));
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OfFourWorkersAreAskedForAgainIfOnlyASenderThatStayedHasSentThem) {
  Cluster four(1, 1);
  four.settings.defer_parity_from_n = 0;
  four.run([&] {
    const RunOfJob run{"job", parts, system.submission.run};
    const std::vector<PieceRecord> records = half_from(0);
    const auto send = [&](bool stays, const PieceRecord& record) {
      const auto put = [&](Worker& w) {
        w.uploads().create("job", {kOrder}, {}, {}, {}, {.rereadable = stays, .run = run.run}).value();
        return w.uploads().put_pieces(run, record.bytes());
      };
      four.at("a1", put).value();
    };
    const auto is_known = [&](const PieceRecord& record) {
      const auto ask = [&](Worker& w) {
        return w.uploads().missing_pieces(run, record.bytes().slice(0, PieceRecord::kHeaderSize));
      };
      return std::ranges::any_of(Names{"a1", "b1", "c1", "d1"},
                                 [&](const auto& name) { return four.at(name, ask)->empty(); });
    };
    send(true, records[0]);
    EXPECT_TRUE(is_known(records[0]));
    send(false, records[1]);
    EXPECT_TRUE(is_known(records[1]));
    EXPECT_FALSE(is_known(records[0]));
  });
}

TEST_F(FlushedColumns, GoToALoneTakerOfFourOnlyIfTheirSendersStay) {
  Cluster four(1, 1);
  four.run([&] {
    for (const char* name : {"b1", "c1"})
      four.at("a1", [&](Worker& w) { return w.members().set_draining(name, true); }).value();
    four.world.node("d1").lose_power(), sleep_for(Seconds(30));
    const RunOfJob run{"job", parts, system.submission.run};
    const auto send = [&](bool stays, const PieceRecord& record) {
      return four.once_at("a1", [&](Worker& w) {
        w.uploads().create("job", {kOrder}, {}, {}, {}, {.rereadable = stays, .run = run.run}).value();
        return w.uploads().put_pieces(run, record.bytes());
      });
    };
    const std::vector<PieceRecord> records = half_from(0);
    const Status staying = send(true, records[0]), leaving = send(false, records[1]);
    EXPECT_TRUE(staying) << staying.error().message;
    ASSERT_FALSE(leaving);
    EXPECT_EQ(leaving.error().code, Code::unavailable);
  });
}

TEST_F(FlushedColumns, TheCountIsExpectedToFailToShowThoseThatAMajorityOfTheDisksHasTaken) {
  cluster.run([&] {
    put_half(0).value();
    replace_disks({"b1", "b2", "c1", "c2", "d1", "d2"});
    store::Protection figures;
    const auto count = [](Worker& worker) { return Result(worker.required_data().protection()); };
    ASSERT_TRUE(world::eventually([&] { return (figures = cluster.at("a1", count).value()).complete; }));
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(figures.unreadable, 0), "unreadable");
  });
}

class FlushedAndIdle : public FlushedColumns, public testing::WithParamInterface<bool> {
 protected:
  void leave_a_gigabyte_on_each_disk() {
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_taken_by_others(node.drive().space().free - kGiB);
    sleep_for(Seconds(60));
  }

  // While a run of a larger shape asks for room.
  bool has_expired_after(Seconds wait) {
    for (const Instant end = now() + wait; now() < end; sleep_for(Seconds(20))) {
      EXPECT_FALSE(cluster.once_at("b1", [&](Worker& worker) {
        return worker.uploads().create("job", {20000}, {}, {}, {}, {.run = run_called("larger")});
      }));
    }
    const pb::Job job = cluster.at("a1", [](Worker& w) { return w.table().get("job"); }).value();
    return !upload_for(job, system.submission.run);
  }
};
INSTANTIATE_TEST_SUITE_P(AsRowsOrColumns, FlushedAndIdle, testing::Bool());

TEST_P(FlushedAndIdle, OutliveTheirClaimOnShortDisks) {
  cluster.run([&] {
    (GetParam() ? cluster.upload("a1", system) : put_half(0)).value();
    const auto lapse = [](pb::Job& job) {
      return job.mutable_claim()->set_state(pb::Claim::LAPSED), Status();
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", lapse); }).value();
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_taken_by_others(node.drive().space().free - kGiB);
    sleep_for(Seconds(300));
    expect_the_other_half_to_suffice();
  });
}

TEST_P(FlushedAndIdle, OutliveAnotherRunWhoseLargerShapeFindsNoRoom) {
  cluster.run([&] {
    (GetParam() ? cluster.upload("a1", system) : put_half(0)).value();
    const auto has_stalled_once = [](pb::Job& job) {
      return job.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s()), Status();
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", has_stalled_once); }).value();
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_taken_by_others(node.drive().space().free - kGiB);
    sleep_for(Seconds(60));
    const auto larger = cluster.once_at("b1", [&](Worker& worker) {
      return worker.uploads().create("job", {20000}, {}, {}, {}, {.run = run_called("larger")});
    });
    ASSERT_FALSE(larger);
    ASSERT_EQ(larger.error().code, Code::no_space) << larger.error().message;
    sleep_for(Seconds(300));
    expect_the_other_half_to_suffice();
  });
}

// Or two such jobs wait for each other for good, since each is kept alive by its later run.
TEST_P(FlushedAndIdle, GiveWayOnceALargerShapeHasWaitedAsLongAsAnUploadLasts) {
  cluster.settings.upload_expiry_s = 600;
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const auto lapse = [](pb::Job& job) {
      return job.mutable_claim()->set_state(pb::Claim::LAPSED), Status();
    };
    if (GetParam()) cluster.at("a1", [&](Worker& w) { return w.table().update("job", lapse); }).value();
    leave_a_gigabyte_on_each_disk();
    EXPECT_FALSE(has_expired_after(Seconds(540)));
    EXPECT_TRUE(has_expired_after(Seconds(120)));
  });
}

TEST_P(FlushedAndIdle, OutliveAWaitingRunForAsLongAsTheirOwnRunIsUsed) {
  cluster.settings.upload_expiry_s = 600;
  cluster.run([&] {
    const auto send = [&] { (GetParam() ? cluster.upload("a1", system) : put_half(0)).value(); };
    send(), leave_a_gigabyte_on_each_disk();
    for (int i = 0; i < 3; ++i, send()) EXPECT_FALSE(has_expired_after(Seconds(400)));
    expect_the_other_half_to_suffice();
  });
}

TEST_P(FlushedAndIdle, OutliveDisksThatShrinkUntilTheirUploadGivesWay) {
  cluster.run([&] {
    (GetParam() ? cluster.upload("a1", system) : put_half(0)).value();
    const auto give_way = [](pb::Job& job) {
      job.mutable_claim()->set_state(pb::Claim::WAITING);
      return job.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s()), Status();
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", give_way); }).value();
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_taken_by_others(node.drive().space().free);
    sleep_for(Seconds(300));
    for (world::Node& node : cluster.world.nodes()) node.drive().set_taken_by_others(0);
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, OutliveMoreRunsThanAJobHasPlacesFor) {
  cluster.run([&] {
    put_half(0).value();
    const auto open = [&](int run) {
      return cluster.once_at("b1", [&](Worker& worker) {
        return worker.uploads().create("job", {kOrder}, {}, {}, {},
                                       {.run = run_called(fmt::format("r{}", run))});
      });
    };
    for (int run = 1; run < kMostUploads; ++run) open(run).value();
    const auto refused = open(kMostUploads);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message,
                testing::HasSubstr("farsolve cancel job --run " + system.submission.run));
    cluster.at("c1", [](Worker& worker) { return worker.uploads().end_run("job", run_called("r3")); })
        .value();
    EXPECT_TRUE(open(kMostUploads));
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, GoWhenTheirOwnerEndsTheRun) {
  cluster.run([&] {
    put_half(0).value();
    const auto end = [&](Worker& worker) { return worker.uploads().end_run("job", system.submission.run); };
    cluster.at("b1", end).value();
    EXPECT_TRUE(world::eventually([&] { return fragments() == 0; }));
    put_half(0).value();
    expect_the_other_half_to_suffice();
  });
}

TEST_F(FlushedColumns, LeaveNoParityBehindInTheirParts) {
  cluster.run([&] {
    put_half(0).value();
    EXPECT_GT(fragments(), 0);
    put_half(kHalf).value();
    EXPECT_TRUE(world::eventually([&] { return fragments() == 0; }));
  });
}

TEST_F(FlushedColumns, NorWhenTheJobIsCancelled) {
  cluster.run([&] {
    put_half(0).value();
    cluster.at("b1", [](Worker& worker) { return worker.jobs().cancel("job"); }).value();
    EXPECT_TRUE(world::eventually([&] { return fragments() == 0; }));
  });
}

}  // namespace
}  // namespace farsolve::node
