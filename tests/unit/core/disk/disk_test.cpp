// What Disk promises, checked on the real one and on the simulated one, so that the two agree.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>

#include "core/disk/folder_disk.hpp"
#include "core/disk/posix_file.hpp"
#include "core/runtime/event_loop.hpp"
#include "tests/unit/core/scratch_folder.hpp"
#include "tests/world/world.hpp"

namespace farsolve {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr Bytes kCapacity = 64 * kMiB;

Buffer noise(Bytes size, unsigned seed) {
  Buffer bytes = Buffer::allocate(size);
  std::ranges::generate(bytes.as<unsigned char>(), std::minstd_rand(seed + 1));
  return bytes;
}

Status put(Disk& disk, const std::string& path, std::string_view text, Bytes offset = 0) {
  return disk.write(path, offset, {Buffer::copy_of(text)}, Reuse::soon);
}

struct RealDisk : testing::Test {
  void run(const std::function<void(Disk&)>& body) {
    FolderDisk disk(scratch.path() / "data", kCapacity);
    block_on(loop, [&] { body(disk); });
  }
  ScratchFolder scratch;
  EventLoop loop;
};

struct SimulatedDisk : testing::Test {
  void run(const std::function<void(Disk&)>& body) {
    node.drive().set_capacity(kCapacity);
    world.run([&] { body(node.disk()); });
  }
  world::World world;
  world::Node& node = world.add_node("a", "east");
};

template <class Kind>
struct AnyDisk : Kind {};
using Kinds = testing::Types<RealDisk, SimulatedDisk>;
TYPED_TEST_SUITE(AnyDisk, Kinds);

TYPED_TEST(AnyDisk, ReadsWhatWasWrittenAndZerosInHoles) {
  this->run([](Disk& disk) {
    disk.write("a/b/file", 2, {Buffer::copy_of("one"), {}, Buffer::copy_of("two")}, Reuse::soon).value();
    disk.sync("a/b/file").value();
    EXPECT_EQ(disk.read("a/b/file", 0, 8)->view(), std::string_view("\0\0onetwo", 8));
  });
}

// A set of one file, of eight blocks, written past the page cache. Only `cache_size` of it may be let in.
struct SetOfFiles : testing::Test {
  static constexpr Bytes kBlock = 8 * kMiB, kSize = 8 * kBlock;

  void run(const std::function<void()>& body) {
    block_on(loop, [&] {
      disk.write("file", 0, {bytes}, Reuse::rarely).value();
      disk.add_to_set("file", "set");
      body();
    });
  }
  Status scan(
      Index block, const std::function<void()>& meanwhile = [] {}) {
    seen.clear();
    return disk.scan("file", block * kBlock, kBlock - 8, kMiB, [&](Bytes, const Buffer& stretch) {
      seen += stretch.view();
      meanwhile();
    });
  }
  std::string_view expected(Index block) const { return bytes.view().substr(block * kBlock, kBlock - 8); }
  bool is_cached(Index block) const {
    return PosixFile(scratch.path() / "file", O_RDONLY).map_to_read(block * kBlock, kBlock).cached(kMiB) ==
           kBlock;
  }

  ScratchFolder scratch;
  EventLoop loop;
  Bytes cache_size = kGiB;
  FolderDisk disk{scratch.path(), 0, [this] { return cache_size; }};
  const Buffer bytes = noise(kSize, 1);
  std::string seen;
};

TEST_F(SetOfFiles, IsLetIntoTheCacheOnlyAsFarAsItFitsAndIsReadAlikeEitherWay) {
  cache_size = 3 * kBlock;
  run([&] {
    if (is_cached(0)) GTEST_SKIP() << "this file system keeps everything in memory";
    for (int pass = 0; pass < 2; ++pass) {
      for (Index block = 0; block < 8; ++block) {
        EXPECT_TRUE(scan(block) && seen == expected(block)) << block;
        EXPECT_TRUE(disk.read("file", block * kBlock, kBlock - 8)->view() == expected(block)) << block;
      }
    }
    EXPECT_TRUE(is_cached(0));
    EXPECT_FALSE(is_cached(6) || is_cached(7));
  });
}

TEST_F(SetOfFiles, OneThatShrinksWhileItIsScannedIsCorrupt) {
  run([&] {
    scan(1).value();
    const Status scanned =
        scan(1, [&] { std::filesystem::resize_file(scratch.path() / "file", kBlock + kMiB); });
    EXPECT_EQ(scanned.error().code, Code::corrupt);
    EXPECT_EQ(scan(2).error().code, Code::corrupt);
    EXPECT_TRUE(scan(0) && seen == expected(0));
  });
}

TYPED_TEST(AnyDisk, ScansAStretchAtATimeAndNotPastTheEnd) {
  this->run([](Disk& disk) {
    put(disk, "file", "abcdefgh").value();
    std::string seen;
    const Scanner note = [&](Bytes at, const Buffer& stretch) {
      seen += std::to_string(at).append(stretch.view());
    };
    EXPECT_TRUE(disk.scan("file", 1, 7, 3, note));
    EXPECT_EQ(seen, "0bcd3efg6h");
    EXPECT_EQ(disk.scan("file", 1, 8, 3, note).error().code, Code::corrupt);
  });
}

TYPED_TEST(AnyDisk, TellsMissingFilesFromShortOnes) {
  this->run([](Disk& disk) {
    put(disk, "file", "abc").value();
    EXPECT_EQ(disk.read("other", 0, 1).error().code, Code::not_found);
    EXPECT_EQ(disk.sync("other").error().code, Code::not_found);
    EXPECT_EQ(disk.rename("other", "file").error().code, Code::not_found);
    EXPECT_EQ(disk.read("file", 1, 3).error().code, Code::corrupt);
    EXPECT_EQ(disk.read("file", 0, 1000 * kGiB).error().code, Code::corrupt);
  });
}

TYPED_TEST(AnyDisk, PadsUncachedWritesHoweverThePiecesAreAligned) {
  const std::vector<std::vector<Buffer>> cases = {{noise(1, 0)},
                                                  {noise(kMiB, 1)},
                                                  {noise(kPageSize, 2), noise(kMiB + 5, 3), noise(kMiB, 4)},
                                                  {noise(100, 5), noise(5 * kMiB, 6)},
                                                  {noise(3 * kMiB, 7).slice(8, 2 * kMiB)}};
  this->run([&](Disk& disk) {
    for (const std::vector<Buffer>& pieces : cases) {
      std::string expected(kPageSize, '\0');
      for (const Buffer& piece : pieces) expected += piece.view();
      expected.resize(round_up(std::ssize(expected), kPageSize));
      disk.write("file", kPageSize, pieces, Reuse::rarely).value();
      EXPECT_THAT(disk.list("").value(), ElementsAre(FieldsAre("file", expected.size())));
      EXPECT_TRUE(disk.read("file", 0, std::ssize(expected))->view() == expected);
      disk.remove("file").value();
    }
  });
}

TYPED_TEST(AnyDisk, RenamesListsAndRemoves) {
  this->run([](Disk& disk) {
    for (const char* path : {"drafts/new", "f/b", "f/sub/c", "f2/d"}) put(disk, path, path).value();
    disk.rename("drafts/new", "f/b").value();
    EXPECT_THAT(disk.list("f").value(), ElementsAre(FieldsAre("b", 10), FieldsAre("sub", 0)));
    EXPECT_THAT(disk.list("drafts").value(), IsEmpty());
    disk.remove("f").value();
    EXPECT_TRUE(disk.remove("f/never/there"));
    EXPECT_THAT(disk.list("f").value(), IsEmpty());
    EXPECT_EQ(disk.space().free, kCapacity - 4);
  });
}

TYPED_TEST(AnyDisk, RefusesToGrowPastItsCapacityButOverwrites) {
  this->run([](Disk& disk) {
    put(disk, "big", "x", kCapacity - 1).value();
    EXPECT_EQ(put(disk, "more", "x").error().code, Code::no_space);
    EXPECT_EQ(disk.spill_area(kMiB).error().code, Code::no_space);
    EXPECT_TRUE(put(disk, "big", "again"));
    disk.remove("big").value();
    EXPECT_TRUE(put(disk, "more", "x"));
  });
}

TYPED_TEST(AnyDisk, ServesManyFibersAtOnce) {
  this->run([](Disk& disk) {
    const Status status = for_each_index(200, 32, [&](Index i) {
      const std::string draft = fmt::format("drafts/{}", i), path = fmt::format("{}/{}", i % 7, i);
      const Buffer bytes = noise(1000 * i + 1, i);
      disk.write(draft, 0, {bytes}, i % 2 ? Reuse::soon : Reuse::rarely).value();
      disk.list("drafts").value();
      disk.rename(draft, path).value();
      EXPECT_TRUE(disk.read(path, 0, bytes.size())->view() == bytes.view());
      disk.remove(path).value();
    });
    status.value();
    EXPECT_EQ(disk.space().free, kCapacity);
  });
}

TEST_F(RealDisk, ASpillAreaIsZeroedNamelessAndCountedWhileItLives) {
  run([](Disk& disk) {
    Buffer area = disk.spill_area(kMiB).value();
    EXPECT_EQ(std::ranges::count(area.view(), '\0'), kMiB);
    std::ranges::fill(area.as<char>(), 'x');
    EXPECT_THAT(disk.list("").value(), IsEmpty());
    EXPECT_EQ(disk.space().free, kCapacity - kMiB);
    area = {};
    EXPECT_EQ(disk.space().free, kCapacity);
  });
}

TEST_F(RealDisk, CountsWhatAnEarlierProcessLeft) {
  run([](Disk& disk) { put(disk, "folder/file", "12345").value(); });
  run([](Disk& disk) { EXPECT_EQ(disk.space().free, kCapacity - 5); });
}

TEST_F(RealDisk, DoesNotListAFileAsEmptyBecauseItCannotBeExamined) {
  run([&](Disk& disk) {
    put(disk, "folder/file", "12345").value();
    std::filesystem::create_symlink("loop", scratch.path() / "data/folder/loop");
    EXPECT_THAT(disk.list("folder").value(), ElementsAre(FieldsAre("file", 5), FieldsAre("loop", -1)));
  });
}

TEST_F(RealDisk, StaysInsideItsFolder) {
  run([](Disk& disk) {
    for (const char* path : {"../x", "a/../../x", "/x"})
      EXPECT_EQ(put(disk, path, "x").error().code, Code::invalid);
    EXPECT_EQ(disk.remove("").error().code, Code::invalid);
  });
}

TEST_F(RealDisk, AFailedSyncIsNeverFollowedBySuccess) {
  run([&](Disk& disk) {
    // /dev/null cannot be synced. A healthy file then takes its place, as clean pages do after an I/O error.
    std::filesystem::create_symlink("/dev/null", scratch.path() / "data/log");
    put(disk, "log", "lost").value();
    EXPECT_FALSE(disk.sync("log"));
    std::filesystem::rename(scratch.put("healthy", "????"), scratch.path() / "data/log");
    EXPECT_FALSE(disk.sync("log"));
    EXPECT_FALSE(disk.rename("log", "elsewhere"));

    disk.remove("log").value();
    put(disk, "log", "fresh").value();
    EXPECT_TRUE(disk.sync("log"));
  });
}

}  // namespace
}  // namespace farsolve
