#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

#include "core/buffer.hpp"
#include "core/digest_lanes.hpp"
#include "core/idle_buffers.hpp"

namespace farsolve {
namespace {

TEST(Buffer, IsAlignedForVectorsAndLargeOnesForPages) {
  EXPECT_EQ(reinterpret_cast<Bytes>(Buffer::allocate(1).data()) % 64, 0);
  for (const Bytes size : {64 * kKiB, kMiB + 1, 100 * kMiB + 1}) {
    const Buffer buffer = Buffer::allocate(size);
    EXPECT_EQ(reinterpret_cast<Bytes>(buffer.data()) % kPageSize, 0);
    buffer.as<char>().front() = buffer.as<char>().back() = 1;
  }
}

// Fills the pool, and leaves nothing else in it.
void leave_marked_pages(Bytes size) { std::ranges::fill(Buffer::allocate(size).as<char>(), 'x'); }

bool is_recycled(const Buffer& buffer) { return buffer.view().front() == 'x' && buffer.view().back() == 'x'; }

TEST(Buffer, LargeOnesAreRecycledWhateverTheirSizes) {
  leave_marked_pages(100 * kMiB);
  for (const Index count : {7, 1, 50, 3, 1}) {
    std::vector<Buffer> buffers(count);
    for (Buffer& buffer : buffers) buffer = Buffer::allocate(60 * kMiB / count);
    EXPECT_TRUE(std::ranges::all_of(buffers, is_recycled)) << count;
    for (Index k = 0; k < count; k += 2) buffers[k] = {};
  }
}

TEST(Buffer, OnlyABoundedAmountIsKeptForRecycling) {
  leave_marked_pages(256 * kMiB);
  std::vector<Buffer> buffers(32);
  for (Buffer& buffer : buffers) buffer = Buffer::allocate(8 * kMiB);
  EXPECT_EQ(std::ranges::count_if(buffers, is_recycled), 8);
}

TEST(Buffer, IdlePagesCanBeGivenBackWhileLiveOnesStay) {
  leave_marked_pages(100 * kMiB);
  const Buffer live = Buffer::allocate(8 * kMiB);
  release_idle_buffers();
  EXPECT_TRUE(is_recycled(live));
  EXPECT_FALSE(is_recycled(Buffer::allocate(8 * kMiB)));
}

TEST(Buffer, LiveOnesNeverOverlap) {
  std::minstd_rand random(1);
  std::vector<Buffer> buffers(100);
  for (int round = 0; round < 3000; ++round) {
    const std::size_t k = random() % buffers.size();
    const std::span<char> old = buffers[k].as<char>();
    for (std::size_t at = 0; at < old.size(); at += kPageSize) ASSERT_EQ(old[at], char(k));
    buffers[k] = random() % 3 == 0 ? Buffer() : Buffer::allocate(64 * kKiB + random() % (3 * kMiB));
    for (Bytes at = 0; at < buffers[k].size(); at += kPageSize) buffers[k].as<char>()[at] = char(k);
  }
}

TEST(Buffer, ASliceKeepsItsBytesAlive) {
  const Buffer slice = Buffer::copy_of(std::string(kMiB, 'a')).slice(5, 3);
  const Buffer other = Buffer::copy_of(std::string(kMiB, 'b'));
  EXPECT_EQ(slice.view(), "aaa");
}

TEST(Buffer, ThreadsNeverShareOneByAccident) {
  std::vector<std::jthread> threads;
  for (const char mark : {'a', 'b', 'c', 'd'}) {
    threads.emplace_back([mark] {
      for (int round = 0; round < 500; ++round) {
        const Buffer buffer = Buffer::allocate(64 * kKiB);
        std::ranges::fill(buffer.as<char>(), mark);
        ASSERT_EQ(std::ranges::count(buffer.view(), mark), buffer.size());
      }
    });
  }
}

TEST(Digest, MatchesThePublishedCheckValues) {
  EXPECT_EQ(to_hex(sha256("abc")), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  EXPECT_EQ(checksum("123456789"), 0x995dc9bbdf1939fa);  // CRC-64/XZ
}

TEST(Digest, SideBySideGivesEachBuffersOwnDigestWhateverTheirNumberAndSizes) {
  std::mt19937 random(1);
  std::string noise(50'000, 0);
  std::ranges::generate(noise, random);
  for (std::size_t round = 0; round < 400; ++round) {
    std::vector<std::string_view> buffers(round % (2 * kDigestLanes + 4));
    for (std::string_view& bytes : buffers)
      bytes =
          std::string_view(noise).substr(random() % 1000, round % 3 == 0 ? round : random() % (100 * round));
    std::vector<std::string> shown(buffers.size());
    const std::vector<Digest> digests = sha256_of_each(buffers, [&](std::size_t i, std::string_view piece) {
      EXPECT_EQ(shown[i].size() % 64, 0);
      shown[i] += piece;
    });
    ASSERT_TRUE(std::ranges::equal(shown, buffers));
    ASSERT_EQ(digests.size(), buffers.size());
    for (std::size_t i = 0; i < buffers.size(); ++i) ASSERT_EQ(digests[i], sha256(buffers[i])) << round;
  }
}

TEST(Digest, WaypointsProveOnlyTheTrueDigestOfUnchangedBytes) {
  if (digests_at_once() == 1) GTEST_SKIP() << "this processor hashes one buffer at a time";
  std::mt19937 random(2);
  std::vector<std::string> all;
  for (const std::size_t more : {0, 1, 55, 56, 64, 1023, 1024, 2047, 50'001})
    std::ranges::generate(all.emplace_back(256 * 1024 + more, 0), std::ref(random));
  auto hashed = sha256_with_waypoints(std::vector<std::string_view>(all.begin(), all.end()));
  for (std::size_t i = 0; i < all.size(); ++i) {
    ASSERT_EQ(hashed[i].digest, sha256(all[i]));
    ASSERT_TRUE(waypoints_prove(all[i], hashed[i]));
    for (std::string* text : {&all[i], &hashed[i].waypoints, &hashed[i].digest}) {
      for (std::size_t step = 0; step <= 40; ++step) {
        char& byte = (*text)[step * (text->size() - 1) / 40];
        byte ^= 1;
        EXPECT_FALSE(waypoints_prove(all[i], hashed[i]));
        byte ^= 1;
      }
    }
    EXPECT_FALSE(waypoints_prove(all[i] + '\0', hashed[i]));
    EXPECT_FALSE(waypoints_prove(all[i], {hashed[i].digest}));
    EXPECT_FALSE(waypoints_prove("", hashed[i]));
  }
}

TEST(Digest, AChecksumChains) {
  EXPECT_EQ(checksum("56789", checksum("", checksum("1234"))), checksum("123456789"));
}

TEST(Digest, HexRoundTripsAndRefusesAnythingElse) {
  const std::string bytes("\x00\x7f\xff", 3);
  EXPECT_EQ(from_hex(to_hex(bytes)).value(), bytes);
  for (const char* bad : {"a", "0g", "-1", " 1"}) EXPECT_FALSE(from_hex(bad)) << bad;
}

}  // namespace
}  // namespace farsolve
