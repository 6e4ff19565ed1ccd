#include "job/worker/low_rank/coded_run_reader.hpp"

#include <gtest/gtest.h>

#include "examples/noise.hpp"
#include "job/protocol/decoding_time.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Index kOrder = 240, kBlocks = 6, kPartRows = 60;
constexpr Seconds kDecoding{1};
constexpr Bytes kTooLittleToHold = 540 * kKiB;  // a part, but enough for all its runs
const Order kFirst{16, {}, 1e-9, 1}, kLast{0, {1, 4}, 1e-9, 1};
const Order kBundled{.samples = 16, .tolerance = 1e-9, .least_norm = 1, .takes_bundles = true};

codec::Order shuffled(std::uint64_t seed) {
  return codec::Order::of(examples::Noise(seed).permutation(kOrder),
                          std::vector(kOrder / kPartRows, kPartRows))
      .value();
}

// Every part has rows of every block.
struct CountedSource final : matrix::Source {
  const matrix::Shape& shape() const override { return stored; }
  void for_each_tile(const matrix::Part& part, const matrix::TileVisitor& visit,
                     const matrix::TileScan&) const override {
    ++decodings;
    sleep_for(kDecoding);
    if (std::exchange(fails, false)) throw Failure({Code::unavailable, "a slab is lost"});
    for (Index first = 0; first < kOrder; first += kPartRows) {
      std::vector<double> numbers;
      for (const Index row : stored.rows_of(part.index)) {
        for (const Index column : stored.cols.members(first, first + kPartRows))
          numbers.push_back(std::sin(double(row * kOrder + column)));
      }
      visit({stored.start(part.index), kPartRows, first, kPartRows, numbers});
    }
  }
  Buffer read(const matrix::Part&) const override { return ADD_FAILURE(), Buffer(); }
  void scan(const matrix::Part&, Bytes, const Scanner&) const override { ADD_FAILURE(); }
  void scan_rows(const matrix::Part&, std::span<const Index>, const Scanner&) const override {
    ADD_FAILURE();
  }
  void read_ahead(const matrix::Part&) const override {}

  const matrix::Shape stored{"matrix", codec::Cut("key", pb::FLOAT64, {shuffled(1), shuffled(2)})};
  mutable Index decodings = 0;
  mutable bool fails = false;
};

class CodedRunReaderTest : public testing::Test {
 protected:
  void with_reader(Bytes memory, const std::function<void()>& body) {
    analysis_.tiling = Tiling::natural(kOrder, kOrder / kBlocks);
    analysis_.balancing = {std::vector<int>(kOrder), std::vector<int>(kOrder)};
    source_->decodings = 0;
    world::World world(1);
    world.run([&] {
      MemoryLedger ledger(memory);
      MemoryAccount job(&ledger, Worth::needed);
      job.expect(ledger.room(Worth::handy) - memory / 8);  // which leaves caches an eighth
      CodedRunReader reader(rows_, analysis_, {}, 1, ledger);
      reader_ = &reader;
      body();
    });
  }

  // The runs of a block's rows in the first part, end to end.
  std::string ask(Index block, const Order& order) {
    std::vector<WantedRow> wanted;
    for (const Index row : source_->stored.rows_of(0)) {
      if (analysis_.tiling.block_of(row) == block) wanted.push_back({row});
    }
    reader_->read({}, order, wanted);
    std::string runs;
    for (const WantedRow& row : wanted) runs += row.runs.value().view();
    EXPECT_FALSE(runs.empty());
    return runs;
  }

  // Each block asks a while after the one before.
  std::vector<std::string> ask_all(const Order& order, Seconds apart) {
    std::vector<std::string> runs(kBlocks);
    for_each_index(kBlocks, kBlocks, [&](Index block) {
      sleep_for(double(block) * apart);
      runs[block] = ask(block, order);
    }).value();
    return runs;
  }

  const std::shared_ptr<CountedSource> source_ = std::make_shared<CountedSource>();
  const matrix::Rows rows_{source_, {matrix::Part()}, 1};
  const Seconds patience_ = time_to_decode(source_->stored, kPartRows);
  Analysis analysis_;
  CodedRunReader* reader_ = nullptr;
};

TEST_F(CodedRunReaderTest, DecodesOnceForAllFirstSketchesWheneverTheyAreAskedFor) {
  for (const Seconds apart : {kDecoding / 10, 10 * kDecoding}) {
    with_reader(kGiB, [&] { ask_all(kFirst, apart); });
    EXPECT_EQ(source_->decodings, 1);
  }
}

TEST_F(CodedRunReaderTest, AnswersLaterRoundsAtOnceFromTheTilesThatItHolds) {
  with_reader(kGiB, [&] {
    ask_all(kFirst, {});
    const Instant began = now();
    ask(2, kLast), ask(3, kLast);
    EXPECT_LT(now() - began, kDecoding / 10);
    EXPECT_EQ(source_->decodings, 1);
    reader_->drop_kept();
    ask(4, kLast);
    EXPECT_EQ(source_->decodings, 2);
  });
}

TEST_F(CodedRunReaderTest, DecodesOnceMoreForAllThatHaveHadTheirSketchesAndWaitsForNoOthers) {
  with_reader(kTooLittleToHold, [&] {
    for (const Index block : {0, 1, 2}) ask(block, kFirst);
    const Instant began = now();
    for_each_index(3, 3, [&](Index block) {
      sleep_for(1.5 * double(block) * kDecoding), ask(block, kLast);
    }).value();
    EXPECT_LT(now() - began, 4.1 * kDecoding);
  });
  EXPECT_EQ(source_->decodings, 2);
}

TEST_F(CodedRunReaderTest, DecodesOnceForWholeRowsWhoseRequestsKeepComing) {
  with_reader(kTooLittleToHold, [&] { ask_all(kLast, patience_ / 2); });
  EXPECT_EQ(source_->decodings, 1);
}

TEST_F(CodedRunReaderTest, DoesNotWaitLongForACompressorThatNeverAsks) {
  with_reader(kTooLittleToHold, [&] {
    ask_all(kFirst, {});
    const Instant began = now();
    ask(2, kLast);
    EXPECT_LT(now() - began, 3.5 * kDecoding);
    ask(3, kLast);
    EXPECT_LT(now() - began, 5.5 * kDecoding);  // it has given up the others
  });
}

TEST_F(CodedRunReaderTest, GivesTheSameBytesInLittleMemoryOrAlone) {
  for (const Order& order : {kFirst, kBundled, kLast}) {
    std::vector<std::string> together;
    with_reader(kGiB, [&] { together = ask_all(order, {}); });
    with_reader(kGiB, [&] { EXPECT_EQ(ask_all(order, 10 * kDecoding), together); });
    with_reader(64 * kKiB, [&] { EXPECT_EQ(ask_all(order, {}), together); });
    EXPECT_GT(source_->decodings, 2);
  }
}

TEST_F(CodedRunReaderTest, GivesTwoCompressorsOfOneStripTheSameBundle) {
  std::string alone, first, second;
  with_reader(kGiB, [&] {
    alone = ask(1, kBundled);
    EXPECT_LT(alone.size(), ask(1, kFirst).size());
  });
  with_reader(kGiB,
              [&] { side_by_side([&] { first = ask(1, kBundled); }, [&] { second = ask(1, kBundled); }); });
  EXPECT_EQ(first, alone);
  EXPECT_EQ(second, alone);
}

TEST_F(CodedRunReaderTest, ARequestThatIsGivenUpCostsTheOthersNothing) {
  with_reader(kGiB, [&] {
    side_by_side(
        [&] {
          race({[&] { ask(0, kFirst); }, [] { sleep_for(kDecoding / 2); }}).value();
        },
        [&] { sleep_for(kDecoding / 4), ask(1, kFirst); });
  });
  EXPECT_EQ(source_->decodings, 1);
}

TEST_F(CodedRunReaderTest, StopsADecodingThatNobodyWaitsFor) {
  with_reader(kGiB, [&] {
    race({[&] { ask(0, kFirst); }, [] { sleep_for(kDecoding / 100); }}).value();
    sleep_for(kDecoding / 100);
    const Instant began = now();
    ask(1, kFirst);
    EXPECT_GE(now() - began, kDecoding);  // it began anew
    ask(2, kFirst);
  });
  EXPECT_EQ(source_->decodings, 2);
}

TEST_F(CodedRunReaderTest, AFailedDecodingFailsItsRequestsAndNoLaterOnes) {
  with_reader(kGiB, [&] {
    source_->fails = true;
    EXPECT_THROW(ask(0, kFirst), Failure);
    ask_all(kFirst, 10 * kDecoding);
  });
  EXPECT_EQ(source_->decodings, 2);
}

}  // namespace
}  // namespace farsolve::job::low_rank
