#include <gmock/gmock.h>

#include <numeric>

#include "core/probe.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

constexpr Index kOrder = 70;  // in parts of two rows

class Pieces : public testing::TestWithParam<int> {
 protected:
  // Those columns of every part, with `shift` added to each entry.
  Buffer columns(Index first, Index end, double shift = 0) const {
    std::vector<PieceRecord> records;
    for (const Part& part : system.parts) {
      MatrixPiece piece = MatrixPiece::whole(key.parts, part.index);
      piece.columns = StridedRange::consecutive(first, end - first);
      const Buffer bytes = Buffer::allocate(PieceRecord::size_of(piece, pb::FLOAT64));
      double* to = bytes.as<double>().data() + PieceRecord::kHeaderSize / kNumberBytes;
      for (Index i = 0; i < piece.rows; ++i) {
        for (Index j = first; j < end; ++j) *to++ = part.bytes.as<double>()[i * kOrder + j] + shift;
      }
      records.push_back(PieceRecord::seal(piece, bytes));
    }
    return PieceRecord::join(records);
  }

  Status put(const std::string& name, const Buffer& records, const std::string& run = "run") {
    return cluster.at(name, [&](Worker& worker) {
      return capture([&] {
        worker.uploads()
            .create("job", {kOrder}, {}, {}, {}, {.rereadable = senders_stay, .run = run_called(run)})
            .value();
        worker.uploads().put_pieces({"job", key.parts, run_called(run)}, records).value();
      });
    });
  }

  Result<pb::Job> commit(const std::string& name) {
    Submission unnamed = system.submission;
    unnamed.matrix_parts.reset();
    cluster.at(name, [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
    return cluster.at(name, [&](Worker& worker) { return worker.uploads().commit(unnamed); });
  }

  // The second commit names the digests that the whole parts have.
  void expect_the_whole_matrix(const std::string& name) {
    const auto job = commit(name);
    ASSERT_TRUE(job) << job.error().message;
    EXPECT_TRUE(cluster.commit(name, system));
    EXPECT_TRUE(cluster.result(name, "job"));
  }

  std::string refusal_at(const std::string& name) {
    const auto job = commit(name);
    return job ? "none" : job.error().message;
  }

  // A worker's name and a file's, sorted.
  std::vector<std::string> with_files() {
    std::vector<std::string> files;
    for (world::Node& node : cluster.world.nodes()) {
      for (const Disk::Entry& file : node.drive().list("pieces").value())
        files.push_back(node.name() + file.name);
    }
    std::ranges::sort(files);
    return files;
  }

  Index staged_files() {
    Index files = 0;
    for (world::Node& node : cluster.world.nodes()) files += std::ssize(node.drive().list("pieces").value());
    return files;
  }

  void await_stored_parts() {
    ASSERT_TRUE(world::eventually([&] { return staged_files() == 0; }));
  }

  void fill_two_thirds_of_the_disks() {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
      world::Drive& drive = cluster.world.node(name).drive();
      drive.set_capacity(30 * kGiB), drive.set_taken_by_others(20 * kGiB);
    }
  }

  void send_back_into_the_line(const std::string& reason) {
    const auto change = [&](pb::Job& job) -> Status {
      job.mutable_claim()->set_state(pb::Claim::WAITING);
      job.mutable_claim()->set_outgrown_at_s(this_runtime().cluster_time_s());
      job.set_reason(reason);
      return {};
    };
    cluster.at("a1", [&](Worker& worker) { return worker.table().update("job", change); }).value();
  }

  void wipe_and_restart(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  void lose_both_holders_and_the_parity() {
    for (world::Node& node : cluster.world.nodes()) node.drive().remove("stripes").value();
    wipe_and_restart({"a1", "b1"});
  }

  bool senders_stay = false;
  Cluster cluster{std::uint64_t(GetParam())};
  const System system = System("job", kOrder, 1).in_run("run");
  const UploadKey key{"job", {kOrder}};
};

TEST_P(Pieces, PartsAreStoredAndTheirPiecesFreedBeforeAnyCommit) {
  cluster.run([&] {
    put("a1", columns(30, 70)).value();
    EXPECT_GT(staged_files(), 0);
    put("c2", columns(0, 33)).value();
    await_stored_parts();
    const auto stored = cluster.at("b1", [](Worker& worker) { return worker.uploads().stored_parts("job"); });
    EXPECT_EQ(stored->matrix.size(), system.parts.size());
    put("c2", columns(10, 40)).value();
    expect_the_whole_matrix("d1");
  });
}

TEST_P(Pieces, TheBackupsOfOneHomeAreSpreadOverAllOtherSites) {
  cluster.run([&] {
    std::vector<PieceRecord> records = PieceRecord::split(columns(0, 30), key.parts);
    std::erase_if(records,
                  [&](const PieceRecord& record) { return record.piece().part(key.parts) % 8 != 0; });
    put("a1", PieceRecord::join(records)).value();
    for (const char* name : {"a1", "b1", "c1", "d1"})
      EXPECT_FALSE(cluster.world.node(name).drive().list("pieces")->empty()) << name;
  });
}

// It flips after the piece's digest was checked, and before any checksum of it is made.
TEST_P(Pieces, ABitThatFlipsOnTheWayIntoItsPartIsNotInTheMatrix) {
  cluster.run([&] {
    const Buffer piece = PieceRecord::split(columns(0, 30), key.parts).at(3).bytes();
    Index flips = 0;
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (packet.payload.view() != piece.view()) return true;
      packet.payload = Buffer::copy_of(piece.view());
      packet.payload.as<char>().back() ^= 1, ++flips;
      return true;
    });
    put("a1", piece).value();
    cluster.world.links().set_filter({});
    ASSERT_GT(flips, 0);
    put("a1", columns(0, 30)).value();
    put("a1", columns(30, 70)).value();
    if (refusal_at("c1") != "none") put("a1", columns(0, 30)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, TheyOutliveAPowerLossEverywhere) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) node.restart();
    put("b1", columns(30, 70)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, TheyOutliveTheLossOfASite) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    for (const char* name : {"b1", "b2"}) cluster.world.node(name).wipe();
    put("a1", columns(30, 50)).value();  // before anybody has noticed
    sleep_for(Seconds(60));
    put("c1", columns(50, 70)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, DamagedOnesAreFetchedFromTheirBackups) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    const auto damaged = probe_counts()["node.pieces_damaged"];
    world::Drive& drive = cluster.world.node("b1").drive();
    for (const Disk::Entry& file : drive.list("pieces").value())
      drive.flip_bit("pieces/" + file.name, 8 * file.size - 9);
    put("a1", columns(30, 70)).value();
    expect_the_whole_matrix("c1");
    EXPECT_GT(probe_counts()["node.pieces_damaged"], damaged);
  });
}

TEST_P(Pieces, WorkersThatCrashDuringTheAssemblyCostOnlyTime) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    side_by_side([&] { put("a1", columns(30, 70)).value(); },
                 [&] {
                   for (const char* name : {"b1", "c2", "d1", "a2"}) {
                     sleep_for(Seconds(0.3 * this_runtime().random_fraction()));
                     cluster.world.node(name).restart();
                   }
                 });
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, WhatIsLostWithBothItsHoldersIsNamedAndTakenAgain) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    lose_both_holders_and_the_parity();
    put("a1", columns(30, 70)).value();
    const auto early = commit("c1");
    ASSERT_FALSE(early);
    EXPECT_THAT(early.error().message, HasSubstr("rows 0-1, 48-49, columns 0-29 "));
    put("a1", columns(0, 30)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, ThoseOfSendersThatStayHaveNoBackupAndAreNamedIfTheirHomeIsLost) {
  senders_stay = true;
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    EXPECT_EQ(staged_files(), 8);
    wipe_and_restart({"b1"});
    cluster.world.node("c1").crash();
    put("a1", columns(30, 70)).value();
    EXPECT_THAT(refusal_at("d1"), HasSubstr("columns 0-29 "));
    put("a1", columns(0, 30)).value();
    expect_the_whole_matrix("d1");
  });
}

TEST_P(Pieces, APartThatWasAssembledAndThenLostTakesItsPiecesAgain) {
  cluster.run([&] {
    const auto put_all = [&] { put("a1", columns(0, 30)).value(), put("a1", columns(30, 70)).value(); };
    put_all();
    await_stored_parts();
    cluster
        .at("a1",
            [&](Worker& worker) {
              return worker.store().erase({bucket_of(worker, "matrix", "job"), 3, system.parts[3].digest}),
                     Status();
            })
        .value();
    sleep_for(Seconds(30));
    const auto early = commit("c1");
    ASSERT_FALSE(early);
    EXPECT_THAT(early.error().message, HasSubstr("rows 6-7, columns 0-69 "));
    put_all();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, AnOverlapThatDiffersIsFoundThoughItsHomeIsLost) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    put("a1", columns(7, 9, 1)).value();
    wipe_and_restart({"a1"});
    const auto job = commit("c1");
    ASSERT_FALSE(job);
    EXPECT_EQ(job.error().code, Code::conflict);
    EXPECT_THAT(job.error().message, HasSubstr("rows 0-69, columns 7-8 "));
    EXPECT_TRUE(cluster.commit("c1", system)) << "a sender that names its parts is not held up by others";
  });
}

TEST_P(Pieces, NothingOfAnotherRunPassesForThoseThatAreLostWithBothTheirHolders) {
  cluster.run([&] {
    put("a1", columns(0, 70, 1), "earlier").value();
    await_stored_parts();
    put("a1", columns(0, 30)).value();
    lose_both_holders_and_the_parity();
    put("a1", columns(0, 30, 1), "rival").value();
    cluster.upload("a1", System("job", kOrder, 2).in_run("later")).value();
    put("a1", columns(30, 70)).value();
    EXPECT_THAT(refusal_at("c1"), HasSubstr("are missing rows 0-1, 48-49, columns 0-29 "));
    put("a1", columns(0, 30)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, NorDoAnEarlierRunsThatWereOutOfReach) {
  cluster.run([&] {
    put("a2", columns(0, 30, 1), "earlier").value();
    for (const char* name : {"a1", "b1"}) cluster.world.node(name).crash();
    sleep_for(Seconds(30));
    put("a2", columns(30, 70)).value();
    for (const char* name : {"a1", "b1"}) cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    EXPECT_THAT(refusal_at("a2"), HasSubstr("are missing rows 0-69, columns 0-29 "));
  });
}

TEST_P(Pieces, WhatIsLostMayComeAgainInOtherShapes) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    lose_both_holders_and_the_parity();
    put("a1", columns(0, 12)).value(), put("a1", columns(12, 70)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, ThoseThatAgreeWithAWholePartNeedBeComparedOnlyOnce) {
  cluster.run([&] {
    put("c1", columns(7, 9)).value();
    cluster.upload("a1", system).value();
    cluster.at("c1", [](Worker& worker) { return worker.uploads().assemble("job", run_called("run")); })
        .value();
    await_stored_parts();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, ACommitOfThemDoesNotTakeTheJobOfARivalThatNamedItsParts) {
  cluster.run([&] {
    put("a1", columns(7, 9, 1)).value();
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    Submission unnamed = system.submission;
    unnamed.matrix_parts.reset();
    EXPECT_FALSE(cluster.at("c1", [&](Worker& worker) { return worker.uploads().commit(unnamed); }));
  });
}

TEST_P(Pieces, AnAcknowledgedJobWhoseInputIsLostTakesThemAgain) {
  cluster.run([&] {
    cluster.upload("a1", system).value();
    commit("a1").value();
    wipe_and_restart({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    ASSERT_TRUE(world::eventually([&] {
      return cluster.at("a1", [](Worker& worker) { return worker.table().get("job"); })->takes_parts_again();
    }));
    put("a1", columns(0, 30)).value();
    put("b1", columns(30, 70)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, ThoseOfACancelledUploadAreCollected) {
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    cluster.at("b1", [](Worker& worker) { return worker.jobs().cancel("job"); }).value();
    await_stored_parts();
    EXPECT_EQ(put("a1", columns(30, 70)).error().code, Code::conflict);
  });
}

// Each larger shape asks for its room anew, and holds none for a moment.
TEST_P(Pieces, TheyOutliveOtherShapesOnDisksThatAreMoreThanHalfFull) {
  fill_two_thirds_of_the_disks();
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    const std::vector<std::string> files = with_files();
    for (const Instant start = now(); now() - start < Seconds(150);) {
      for (const Index n : {kOrder + 1, kOrder})
        cluster.at("b1", [&](Worker& worker) { return worker.uploads().create("job", {n}); }).value();
    }
    ASSERT_EQ(with_files(), files);
    put("a1", columns(30, 70)).value();
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, AndSoDoTheirPartsOnDisksThatKeepNoCaches) {
  for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}) {
    world::Drive& drive = cluster.world.node(name).drive();
    drive.set_capacity(30 * kGiB), drive.set_taken_by_others(28 * kGiB);
  }
  cluster.run([&] {
    put("a1", columns(0, 70)).value();
    await_stored_parts();
    for (const Instant start = now(); now() - start < Seconds(150);) {
      for (const Index n : {kOrder + 1, kOrder})
        cluster.at("b1", [&](Worker& worker) { return worker.uploads().create("job", {n}); }).value();
    }
    expect_the_whole_matrix("c1");
  });
}

TEST_P(Pieces, OnSuchDisksTheyGoSoonAfterTheirRoomWasRefused) {
  senders_stay = true;
  fill_two_thirds_of_the_disks();
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    ASSERT_GT(staged_files(), 0);
    send_back_into_the_line("there is no room");
    EXPECT_TRUE(world::eventually([&] { return staged_files() == 0; }, Seconds(10)));
  });
}

// As when the sender of a larger shape dies together with its worker.
TEST_P(Pieces, AndInTimeIfNobodyStaysToAskForIt) {
  senders_stay = true;
  fill_two_thirds_of_the_disks();
  cluster.run([&] {
    put("a1", columns(0, 30)).value();
    const std::vector<std::string> files = with_files();
    send_back_into_the_line("");
    sleep_for(Seconds(50));
    EXPECT_EQ(with_files(), files);
    EXPECT_TRUE(world::eventually([&] { return staged_files() == 0; }, Seconds(30)));
  });
}

TEST_P(Pieces, BadOnesAreRefusedAndOverlapsCannotFillTheDisks) {
  cluster.run([&] {
    const Buffer good = columns(0, 30), flipped = Buffer::copy_of(good.view()),
                 astray = Buffer::copy_of(good.view());
    flipped.as<char>().back() ^= 1;
    astray.as<Index>()[5] = 3;  // rows, of a part that has two
    EXPECT_EQ(put("a1", flipped).error().code, Code::corrupt);
    EXPECT_THAT(put("a1", astray).error().message, HasSubstr("inside one part"));
    EXPECT_THAT(put("a1", good.slice(0, good.size() - 8)).error().message, HasSubstr("cut short"));
    EXPECT_THAT(put("a1", columns(4, 9, INFINITY)).error().message, HasSubstr("infinity at row 0, column 4"));
    EXPECT_EQ(staged_files(), 0);
    for (Index copy = 0; copy < StagedPieces::kMostCopies; ++copy)
      put("a1", columns(0, 69, double(copy))).value();
    EXPECT_THAT(put("a1", columns(1, 69)).error().message, HasSubstr("times over"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Pieces, testing::Range(1, 4));

TEST(StagedPieces, LargeOnesAreReadFromMemoryThenFromTheDiskAndByTheNextProcess) {
  const UploadKey key{"job", {2048}};
  const auto record_of = [&](Index first_column) {
    const MatrixPiece piece{0, 64, StridedRange::consecutive(first_column, 700)};
    const Buffer bytes = Buffer::allocate(PieceRecord::size_of(piece, pb::FLOAT64));
    std::iota(bytes.as<double>().begin(), bytes.as<double>().end(), double(first_column));
    return PieceRecord::seal(piece, bytes);
  };
  const PieceRecord at_home = record_of(0), as_backup = record_of(700);
  const auto has = [&](StagedPieces& staged, const PieceRecord& record) {
    bool is_same = false;
    staged.read(key, record,
                [&](const PieceRecord& found) { is_same = found.bytes().view() == record.bytes().view(); });
    return is_same;
  };
  world::World world;
  world::Node& node = world.add_node("a1", "a");
  world.run([&] {
    node.run([&] {
      StagedPieces staged(node.runtime(), node.disk());
      staged.add(key, {at_home}, Reuse::soon);
      staged.add(key, {as_backup}, Reuse::rarely);
      node.drive().set_errors({.reads = true});
      EXPECT_TRUE(has(staged, at_home));
      node.drive().set_errors({});
      sleep_for(Seconds(11));
      EXPECT_TRUE(has(staged, at_home) && has(staged, as_backup));
      StagedPieces reloaded(node.runtime(), node.disk());
      EXPECT_TRUE(has(reloaded, at_home) && has(reloaded, as_backup));
    });
  });
}

}  // namespace
}  // namespace farsolve::node
