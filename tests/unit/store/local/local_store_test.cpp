#include "store/local/local_store.hpp"

#include "core/data_format.hpp"
#include "store/remote/local_store_service.hpp"
#include "tests/unit/store/cluster.hpp"

namespace farsolve::store {
namespace {

LoadedPiece piece(Index index, Bytes size, bool home = false) {
  const Buffer bytes = Buffer::copy_of(std::string(size, char('a' + index % 26)));
  return {{{"matrix", index, sha256(bytes.view())}, {}, {size, checksum(bytes.view()), size, home}}, bytes};
}

// One machine, whose local store a test opens again and again.
struct Machine {
  explicit Machine(std::uint64_t seed = 1) : world(seed), node(world.add_node("a", "east")) {}

  Status with_local_store(const std::function<void(LocalStore&)>& body) {
    node.restart();
    return node.try_run([&] {
      LocalStore local_store(node.runtime(), node.disk());
      local_store.open().value();
      body(local_store);
    });
  }

  std::string file_ending(std::string_view suffix) {
    for (const auto& [path, file] : node.drive().files()) {
      if (path.ends_with(suffix)) return path;
    }
    return {};
  }

  world::World world;
  world::Node& node;
};

TEST(LocalStore, KeepsItsPiecesWhileNoReadOfTheDiskWorks) {
  Machine machine;
  const LoadedPiece written = piece(0, 100);
  machine.world.run([&] {
    const auto fail_for_a_while = [&](LocalStore& local_store) {
      local_store.write(written).value();
      machine.node.drive().set_errors({.reads = true});
      EXPECT_FALSE(local_store.read(written.piece.block, {}));
      sleep_for(Seconds(10));
      machine.node.drive().set_errors({});
      EXPECT_TRUE(local_store.read(written.piece.block, {}));
    };
    machine.with_local_store(fail_for_a_while).value();
  });
}

TEST(LocalStore, ChecksSingleStretchesOfAPieceThatItHasReadWhole) {
  Machine machine;
  std::string text;
  for (char letter = 'a'; letter < 'f'; ++letter) text += std::string(20, letter);
  const LoadedPiece written{{{"matrix", 0, sha256(text)}, {}, {100, checksum(text), 100, true}},
                            Buffer::copy_of(text)};
  const auto body = [&](LocalStore& local_store) {
    local_store.write(written).value();
    std::vector<std::uint64_t> sums, none;
    const auto seen = [&](std::vector<Index> wanted, std::vector<std::uint64_t>& known) {
      std::string letters;
      const auto note = [&](Bytes offset, const Buffer& stretch) {
        letters += fmt::format("{}{}", offset, stretch.view()[19]);
      };
      return local_store.scan_some(written.piece.block, 20, wanted, known, note) ? letters : "damaged";
    };
    EXPECT_EQ(seen({1}, sums), "20b");
    EXPECT_EQ(seen({0, 2, 3}, sums), "0a40c60d");
    const std::string path = machine.file_ending(".segment");
    const Buffer file =
        machine.node.disk().read(path, 0, std::ssize(machine.node.drive().files().at(path).bytes)).value();
    machine.node.drive().flip_bit(path, 8 * Bytes(file.view().find("ddddd")) + 3);
    EXPECT_EQ(seen({2, 4}, sums), "40c80e");
    EXPECT_EQ(seen({2, 3}, sums), "damaged");
    EXPECT_EQ(seen({0}, none), "damaged");
    EXPECT_TRUE(none.empty());
  };
  machine.world.run([&] { machine.with_local_store(body).value(); });
}

// Fails only for the files with pieces.
struct BadSegments final : Disk {
  explicit BadSegments(Disk& inner) : disk(inner) {}

  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) override {
    if (failure && path.ends_with(".segment") && path < first_readable)
      return error(*failure, "could not read {}", path);
    return disk.read(path, offset, size);
  }
  Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) override {
    return disk.write(path, offset, std::move(pieces), reuse);
  }
  Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride, const Scanner& to) override {
    if (scan_takes > Seconds(0)) sleep_for(scan_takes);
    return disk.scan(path, offset, size, stride, to);
  }
  Status sync(const std::string& path) override { return disk.sync(path); }
  Status rename(const std::string& from, const std::string& to) override { return disk.rename(from, to); }
  Status remove(const std::string& path) override { return disk.remove(path); }
  Result<std::vector<Entry>> list(const std::string& folder) override {
    std::vector<Entry> files = disk.list(folder).value();
    for (Entry& file : files) {
      if (!unexamined.empty() && file.name.ends_with(unexamined)) file.size = -1;
    }
    return files;
  }
  Space space() override { return disk.space(); }
  Result<Buffer> spill_area(Bytes size) override { return disk.spill_area(size); }

  Disk& disk;
  std::optional<Code> failure;
  std::string first_readable = "~";
  std::string unexamined;  // the ending of the files whose size is unknown
  Seconds scan_takes{};
};

TEST(LocalStore, DoesNotAskASlowDiskForEachOfManyStretches) {
  Machine machine;
  const auto body = [&] {
    BadSegments disk(machine.node.disk());
    LocalStore local_store(machine.node.runtime(), disk);
    local_store.open().value();
    const LoadedPiece written = piece(0, 2000);
    local_store.write(written).value();
    std::vector<std::uint64_t> sums;
    std::vector<Index> wanted, seen;
    const auto note = [&](Bytes offset, const Buffer&) { seen.push_back(offset / 20); };
    ASSERT_TRUE(local_store.scan_some(written.piece.block, 20, wanted, sums, note));

    for (Index stretch = 1; stretch < 100; stretch += 3) wanted.push_back(stretch);
    disk.scan_takes = Seconds(1);
    const Instant began = now();
    EXPECT_TRUE(local_store.scan_some(written.piece.block, 20, wanted, sums, note));
    EXPECT_LT(Seconds(now() - began).count(), 3);
    EXPECT_EQ(seen, wanted);
  };
  machine.world.run([&] { machine.node.try_run(body).value(); });
}

std::uint64_t call_roll(world::Node& node) {
  return node.rpc().call<pb::StoreMark>(node.address(), pb::StoreRollCall(), Seconds(10))->message.mark();
}

Index listed(const LocalStore& local_store) {
  Index count = 0;
  for (const std::string& bucket : local_store.buckets())
    local_store.for_each(bucket, [&](const LocalStore::Key&, const Label&) { ++count; });
  return count;
}

TEST(LocalStore, TakesNoPieceThatItCouldNotReadAgain) {
  Machine machine;
  machine.world.run([&] {
    machine.node.run([&] {
      BadSegments disk(machine.node.disk());
      LocalStore local_store(machine.node.runtime(), disk);
      local_store.open().value();
      local_store.write(piece(0, 100)).value();
      disk.failure = Code::corrupt;
      for (const Index index : {1, 2}) {  // in the same file, and in a new one
        EXPECT_FALSE(local_store.write(piece(index, 100)));
        EXPECT_TRUE(local_store.pieces_of(piece(index, 100).piece.block).empty());
      }
      disk.failure = {};
      EXPECT_TRUE(local_store.write(piece(1, 100)));
      EXPECT_TRUE(local_store.read(piece(0, 100).piece.block, {}));
    });
  });
}

TEST(LocalStore, KeepsASegmentThatCannotBeExaminedAtTheStart) {
  for (const char* ending : {".segment", ".index"}) {
    Machine machine;
    const LoadedPiece written = piece(0, 100);
    const auto start_badly = [&] {
      BadSegments disk(machine.node.disk());
      disk.unexamined = ending;
      LocalStore local_store(machine.node.runtime(), disk);
      local_store.open().value();
      sleep_for(Seconds(10));
    };
    machine.world.run([&] {
      machine
          .with_local_store([&](LocalStore& store) { store.write(written).value(), sleep_for(Seconds(10)); })
          .value();
      machine.node.run(start_badly);
      machine.with_local_store([&](LocalStore& store) { EXPECT_TRUE(store.read(written.piece.block, {})); })
          .value();
    });
  }
}

TEST(LocalStore, NeitherListsNorDeletesThePiecesOfFilesThatCannotBeRead) {
  const auto nth = [](Index i) {
    LoadedPiece loaded = piece(i, 100);
    loaded.piece.block.bucket = fmt::format("result{}", i);
    return loaded;
  };
  for (const Code failure : {Code::corrupt, Code::failed}) {
    Machine machine;
    const auto fail_for_a_while = [&] {
      BadSegments disk(machine.node.disk());
      LocalStore local_store(machine.node.runtime(), disk);
      local_store.open().value();
      const LocalStoreService service(machine.node.rpc(), local_store);
      for (Index i = 0; i < 300; ++i) local_store.write(nth(i)).value();
      const std::uint64_t before = call_roll(machine.node);

      disk.failure = failure;
      disk.first_readable = SegmentName{301, 0}.data_path();
      EXPECT_FALSE(local_store.read(nth(0).piece.block, {}));
      EXPECT_NE(call_roll(machine.node), before);
      EXPECT_EQ(listed(local_store), 0);
      EXPECT_TRUE(local_store.pieces_of(nth(1).piece.block).empty());
      local_store.erase(nth(1).piece.block);
      local_store.write(nth(2)).value();
      EXPECT_EQ(listed(local_store), 1);
      sleep_for(Seconds(10));

      disk.failure.reset();
      local_store.verify().value();
      EXPECT_EQ(listed(local_store), 299);
      EXPECT_TRUE(local_store.read(nth(0).piece.block, {}));
    };
    machine.world.run([&] { machine.node.run(fail_for_a_while); });
  }
}

TEST(LocalStore, NoticesALostFileThatALaterPieceHasGivenItsLengthAgain) {
  for (const Index kept : {0, 1}) {
    Machine machine;
    const auto lose_and_append = [&](LocalStore& local_store) {
      if (kept > 0) local_store.write(piece(0, 6000)).value();
      const world::Drive::Snapshot earlier = machine.node.drive().snapshot();
      for (const Index i : {1, 2}) local_store.write(piece(i, 6000)).value();
      const std::uint64_t before = local_store.mark();
      machine.node.drive().roll_back(earlier);
      for (const Index i : {3, 4}) local_store.write(piece(i, 6000)).value();
      local_store.verify().value();
      EXPECT_NE(local_store.mark(), before);
      EXPECT_EQ(listed(local_store), kept + 2);
    };
    machine.world.run([&] { machine.with_local_store(lose_and_append).value(); });
  }
}

TEST(LocalStore, LeavesASegmentOfALaterFormatAsItIs) {
  Machine machine;
  machine.world.run([&] {
    const SegmentName name{1, 0};
    const std::string record = stamped("what a later release writes", kDataFormat + 1);
    const auto bytes_of = [](std::uint64_t word) { return std::string(reinterpret_cast<char*>(&word), 8); };
    const std::string frame = bytes_of(record.size()) + record, file = bytes_of(checksum(frame)) + frame;
    machine.node.drive().write(name.data_path(), 0, {Buffer::copy_of(file)}, Reuse::soon).value();

    const Probe refused("core.refused_newer_format");
    machine
        .with_local_store(
            [](LocalStore& local_store) { local_store.write(piece(1, 10)).value(), sleep_for(Seconds(10)); })
        .value();
    EXPECT_EQ(refused.count(), 1);
    EXPECT_EQ(machine.node.drive().files().at(name.data_path()).bytes, file);
  });
}

TEST(LocalStore, KeepsEveryConfirmedPieceAndListsNoTornOneWheneverPowerIsLost) {
  const Probe torn("store.torn_record_skipped");
  for (std::uint64_t seed = 1; seed <= seeds(40); ++seed) {
    Machine machine(seed);
    const auto nth = [](Index i) { return piece(i, 1 + i * 7919 % 20'000, i % 3 == 0); };
    std::set<Index> confirmed;
    machine.world.run([&] {
      for (Index life = 0; life < 3; ++life) {
        Scope faults;
        faults.spawn([&] {
          sleep_for(Seconds(0.2 * machine.world.timeline().fraction()));
          machine.node.lose_power();
        });
        (void)machine.with_local_store([&](LocalStore& local_store) {
          for_each_index(1000, 8, [&](Index i) {
            if (local_store.write(nth(1000 * life + i))) confirmed.insert(1000 * life + i);
          }).value();
        });
      }
      machine
          .with_local_store([&](LocalStore& local_store) {
            for (const Index i : confirmed)
              EXPECT_TRUE(local_store.read(nth(i).piece.block, {})) << "seed " << seed;
            for (auto key = local_store.key_after("matrix", {}); key;
                 key = local_store.key_after("matrix", key)) {
              EXPECT_TRUE(local_store.read({"matrix", key->index, key->digest}, {})) << "seed " << seed;
            }
          })
          .value();
    });
  }
  EXPECT_GT(torn.count(), 0);
}

TEST(LocalStore, LosesOnlyTheDamagedRecordsWhenItsIndexIsDamagedToo) {
  Machine machine;
  machine.world.run([&] {
    machine
        .with_local_store([&](LocalStore& local_store) {
          for (Index i = 0; i < 10; ++i) local_store.write(piece(i, 6000)).value();
          sleep_for(Seconds(2));
        })
        .value();
    constexpr Index kRecordBits = 8 * 2 * kPageSize;
    world::Drive& drive = machine.node.drive();
    drive.flip_bit(machine.file_ending(".index"), 500);
    drive.flip_bit(machine.file_ending(".segment"), 3 * kRecordBits + 70);      // in a header
    drive.flip_bit(machine.file_ending(".segment"), 6 * kRecordBits + 20'000);  // in a piece
    machine
        .with_local_store([&](LocalStore& local_store) {
          for (Index i = 0; i < 10; ++i)
            EXPECT_EQ(local_store.read(piece(i, 6000).piece.block, {}).ok(), i != 3 && i != 6);
        })
        .value();
  });
}

TEST(LocalStore, SharesFilesAndFsyncsAndOpensWithoutReadingTheRecords) {
  Machine machine;
  machine.world.run([&] {
    machine
        .with_local_store([&](LocalStore& local_store) {
          const Instant start = now();
          for_each_index(5000, 100, [&](Index i) { local_store.write(piece(i, 100)).value(); }).value();
          EXPECT_LT(now() - start, 500 * machine.world.conditions().sync_time);
          sleep_for(Seconds(2));
        })
        .value();
    EXPECT_LT(machine.node.drive().files().size(), 10);
    const Probe scanned("store.segment_scanned");
    machine
        .with_local_store(
            [&](LocalStore& local_store) { EXPECT_EQ(local_store.state("matrix")->pieces, 5000); })
        .value();
    EXPECT_EQ(scanned.count(), 0);
  });
}

TEST(LocalStore, WritesAPieceAgainIfItsRecordHasRotted) {
  Machine machine;
  machine.world.run([&] {
    machine
        .with_local_store([&](LocalStore& local_store) {
          local_store.write(piece(0, 6000)).value();
          machine.node.drive().flip_bit(machine.file_ending(".segment"), 20'000);
          local_store.write(piece(0, 6000)).value();
        })
        .value();
    machine
        .with_local_store(
            [&](LocalStore& local_store) { EXPECT_TRUE(local_store.read(piece(0, 6000).piece.block, {})); })
        .value();
  });
}

TEST(LocalStore, RewritesALongIndexSeldomWhileItGrowsAndSoonAfterAnErasure) {
  Machine machine;
  machine.world.run([&] {
    const auto index_size = [&] {
      return machine.node.drive().files().at(machine.file_ending(".index")).bytes.size();
    };
    const auto grow_and_erase = [&](LocalStore& local_store) {
      for (Index i = 0; i < 1000; ++i) local_store.write(piece(i, 100)).value();
      std::set<std::size_t> sizes;
      for (Index i = 1000; i < 1040; ++i, sleep_for(Seconds(1))) {
        local_store.write(piece(i, 100)).value();
        if (i > 1002) sizes.insert(index_size());
      }
      EXPECT_GT(sizes.size(), 1);
      EXPECT_LT(sizes.size(), 8);
      local_store.erase(piece(0, 100).piece.block);
      sleep_for(Seconds(3));
      local_store.write(piece(1040, 100)).value();
    };
    machine.with_local_store(grow_and_erase).value();
    const auto look = [](LocalStore& local_store) {
      EXPECT_EQ(listed(local_store), 1040);
      EXPECT_TRUE(local_store.pieces_of(piece(0, 100).piece.block).empty());
    };
    machine.with_local_store(look).value();
  });
}

}  // namespace
}  // namespace farsolve::store
