#include "client/rows/steady_rows.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "client/rows/row_checksums.hpp"
#include "tests/unit/core/scratch_folder.hpp"

namespace farsolve::client {
namespace {

// Each entry is its row's version. So long that a watch takes eight rows at a step.
class Versions final : public RowSource {
 public:
  static constexpr Index kRows = 40, kCols = 1 << 19;

  Index rows() const override { return kRows; }
  Index cols() const override { return kCols; }
  void read(Index first_row, std::span<double> out) const override {
    for (Index row = first_row; !out.empty(); ++row, out = out.subspan(kCols)) {
      std::ranges::fill(out.first(kCols), version[row].load());
      ++reads[row];
    }
  }

  std::array<std::atomic<double>, kRows> version = {};
  mutable std::array<std::atomic<int>, kRows> reads = {};
};

class Watched : public testing::Test {
 protected:
  double read(Index row) {
    steady.read(row, numbers);
    return numbers.front();
  }
  std::unique_ptr<Watch> watch(const BlockVisitor& inspect = [](Index, Index, const ArrayView&) {}) {
    return steady.watch({0, Versions::kRows}, inspect);
  }

  Versions& source = *new Versions;
  const SteadyRows steady{"A", std::unique_ptr<RowSource>(&source), SteadyRows::Origin::memory};
  std::vector<double> numbers = std::vector<double>(Versions::kCols);
};

TEST_F(Watched, RowsAreReadTwiceAndTheReaderDoesNotWaitForTheWatch) {
  constexpr Index kAhead = 16;
  std::atomic<bool> reader_is_ahead = false;
  const auto look = watch([&](Index row, Index, const ArrayView&) {
    if (row < Versions::kRows - 8) reader_is_ahead.wait(false);
  });
  for (Index row = 0; row < kAhead; ++row) read(row);
  reader_is_ahead = true, reader_is_ahead.notify_all();
  while (source.reads[0] < 2) std::this_thread::yield();  // the turn is past
  for (Index row = kAhead; row < Versions::kRows; ++row) read(row);
  look->confirm();
  EXPECT_THAT(std::vector<int>(source.reads.begin(), source.reads.end()), testing::Each(2));
  EXPECT_EQ(watch(), nullptr);
}

// The writer gives the rows their new version in some order, between two of the reader's reads. What is
// confirmed must be a state that the rows have had.
TEST(Watch, NeverConfirmsAMixtureThatWasNeverThere) {
  std::mt19937 random(1);
  for (int round = 0; round < 12; ++round) {
    Versions& source = *new Versions;
    const SteadyRows steady("A", std::unique_ptr<RowSource>(&source), SteadyRows::Origin::memory);
    std::vector<Index> order(Versions::kRows);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    order.resize(2 + round % 3);
    const Index moment = random() % Versions::kRows;
    std::vector<double> numbers(Versions::kCols), sent;
    const Status confirmed = capture([&] {
      const auto look = steady.watch({0, Versions::kRows}, [](Index, Index, const ArrayView&) {});
      for (Index row = 0; row < Versions::kRows; ++row) {
        for (const Index written : order) source.version[written] = row >= moment;
        steady.read(row, numbers), sent.push_back(numbers.front());
      }
      look->confirm();
    });
    EXPECT_EQ(confirmed.ok(), capture([&] { steady.check_unchanged(); }).ok());
    EXPECT_TRUE(!confirmed ||
                std::ranges::is_sorted(order, std::greater(), [&](Index row) { return sent[row]; }));
  }
}

TEST_F(Watched, ARowThatChangesAfterItWasSentIsFoundIfTheWatchIsLate) {
  std::atomic<bool> has_changed = false;
  const auto look = watch([&](Index row, Index, const ArrayView&) {
    if (row < Versions::kRows - 8) has_changed.wait(false);
  });
  read(0);
  source.version[0] = source.version[1] = 1;
  for (Index row = 1; row < Versions::kRows; ++row) read(row);
  has_changed = true, has_changed.notify_all();
  EXPECT_THAT(capture([&] { look->confirm(); }).error().message,
              testing::HasSubstr("changed while it was read"));
}

TEST_F(Watched, WhatTheWatchFindsStopsTheReader) {
  const auto look = watch([](Index row, Index, const ArrayView&) {
    if (row == 20) throw Failure({Code::invalid, "a NaN"});
  });
  EXPECT_EQ(capture([&] { look->confirm(); }).error().message, "a NaN");
  EXPECT_FALSE(capture([&] { read(0); }));
}

TEST(RowChecksums, DoNotDependOnTheLayoutAndShowChangesOfSignAndExchanges) {
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    std::vector<double> numbers(6 * 50 * numbers_per_entry(dtype)), turned(numbers.size());
    std::iota(numbers.begin(), numbers.end(), 0);
    const ArrayView by_rows{numbers.data(), dtype, 6, 50, 50, 1},
        by_columns{turned.data(), dtype, 6, 50, 1, 6};
    by_rows.transposed().pack(turned.data());
    const auto checksums = [](const ArrayView& view, Index cut) {
      std::vector<std::uint64_t> sums(view.rows);
      add_to_checksums(view.some_columns(0, cut), 0, sums);
      add_to_checksums(view.some_columns(cut, view.cols - cut), cut, sums);
      return sums;
    };
    EXPECT_EQ(checksums(by_rows, 7), checksums(by_columns, 31));
    std::set<std::uint64_t> seen{checksums(by_rows, 1)[0]};
    for (Index j = 0; j < 49; ++j) {
      numbers[j] = -numbers[j], numbers[j + 1] = -numbers[j + 1];
      EXPECT_TRUE(seen.insert(checksums(by_rows, 1)[0]).second);
      std::swap(numbers[j], numbers[49]);
      EXPECT_TRUE(seen.insert(checksums(by_rows, 1)[0]).second);
    }
  }
}

TEST(InputFiles, TimesDoNotTellAllWhileSomebodyCanWriteThroughAMap) {
  const ScratchFolder folder;
  const auto path = folder.put("A", std::string(4096, 0));
  const int descriptor = ::open(path.c_str(), O_RDWR);
  void* const map = ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  ::close(descriptor);
  std::this_thread::sleep_for(Seconds(0.1));  // or its age alone would be the reason
  const InputFile file(path);
  EXPECT_FALSE(file.times_tell_all());
  ::munmap(map, 4096);
  if (!file.times_tell_all()) GTEST_SKIP() << "this file system's times never tell all";

  const int again = ::open(path.c_str(), O_RDWR | O_NONBLOCK);  // no lease is left to hold it up
  auto* const bytes =
      static_cast<volatile char*>(::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, again, 0));
  ASSERT_GE(again, 0);
  bytes[1] = char(bytes[0] + 1);
  EXPECT_TRUE(file.has_changed());
  ::munmap(const_cast<char*>(bytes), 4096), ::close(again);
}

}  // namespace
}  // namespace farsolve::client
