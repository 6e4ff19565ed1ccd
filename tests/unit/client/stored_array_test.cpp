#include "client/formats/stored_array.hpp"

#include <gmock/gmock.h>

#include <atomic>

#include "client/formats/array_files.hpp"

namespace farsolve::client {
namespace {

// Counts the entries that a format would have to decode.
class Chunked final : public StoredArray {
 public:
  Chunked(ArrayLayout how, std::atomic<Index>& decoded) : StoredArray(std::move(how)), decoded_(decoded) {}

  void read(const Window& window, std::span<double> out) const override {
    const auto touched = [](Index first, Index count, Index grain, Index all) {
      return std::min(all, round_up(first + count, grain)) - first / grain * grain;
    };
    decoded_ += touched(window.first_row, window.rows, layout.grain_rows, layout.rows) *
                touched(window.first_col, window.cols, layout.grain_cols, layout.cols);
    for (Index i = 0; i < window.rows; ++i) {
      for (Index j = 0; j < window.cols; ++j) {
        out[layout.by_columns ? j * window.rows + i : i * window.cols + j] =
            double((window.first_row + i) * layout.cols + window.first_col + j);
      }
    }
  }

 private:
  std::atomic<Index>& decoded_;
};

Index misplaced_entries(const RowSource& source) {
  std::atomic<Index> misplaced = source.rows() * source.cols();
  scan_rows(source, {0, source.rows()}, [&](Index first_row, std::span<const double> rows) {
    Index right = 0;
    for (Index k = 0; k < std::ssize(rows); ++k) right += rows[k] == double(first_row * source.cols() + k);
    misplaced -= right;
  });
  return misplaced;
}

// The matrix is larger than a band in memory. Threads that are late for a band may cost it a second reading.
TEST(StoredArray, ChunksOfAnyShapeAreNotDecodedAgainAndAgain) {
  constexpr Index kRows = 4099, kCols = 3001;
  for (const auto& [height, width] : {std::pair<Index, Index>{kRows, 1}, {2500, 3}, {100, 70}, {2, kCols}}) {
    std::atomic<Index> decoded = 0;
    const ArrayLayout layout{"A", kRows, kCols, false, pb::FLOAT64, width < 10, height, width};
    EXPECT_EQ(misplaced_entries(*rows_of(std::make_unique<Chunked>(layout, decoded))), 0);
    EXPECT_LT(decoded, 2 * kRows * kCols) << height << " x " << width;
  }
}

Result<std::unique_ptr<RowSource>> open_text(const std::string& text) {
  const auto file = std::make_shared<Scratch>("A.mtx", text.size());
  file->write(0, text);
  return open_array(file, {}, Wanted::matrix);
}

TEST(MatrixMarket, ATriangleIsMirroredAcrossBandsAndWindows) {
  constexpr Index kOrder = 2700;
  std::string text = fmt::format("%%MatrixMarket matrix array integer skew-symmetric\n{0} {0}\n", kOrder);
  const auto below = [](Index i, Index j) { return (7 * i + 3 * j) % 97; };
  for (Index j = 0; j < kOrder; ++j) {
    for (Index i = j + 1; i < kOrder; ++i) text += std::to_string(below(i, j)) + "\n";
  }
  std::atomic<Index> right = 0;
  scan_rows(*open_text(text).value(), {0, kOrder}, [&](Index first_row, std::span<const double> rows) {
    Index count = 0;
    for (Index k = 0; k < std::ssize(rows); ++k) {
      const Index i = first_row + k / kOrder, j = k % kOrder;
      count += rows[k] == double(i > j ? below(i, j) : i < j ? -below(j, i) : 0);
    }
    right += count;
  });
  EXPECT_EQ(right, kOrder * kOrder);
}

TEST(MatrixMarket, TheShortestFileOfItsSizeIsNotTakenForTruncated) {
  std::string text = "%%MatrixMarket matrix array integer skew-symmetric\n100 100\n";
  for (Index entry = 0; entry < 100 * 99 / 2; ++entry) text += "1\n";
  EXPECT_TRUE(open_text(text));
}

TEST(MatrixMarket, AFileWhoseTailACrashHasZeroedIsRefused) {
  const std::string start = "%%MatrixMarket matrix array real general\n1 1\n1.5";
  EXPECT_TRUE(open_text(start + "e-9\n"));
  EXPECT_FALSE(open_text(start + std::string(4, '\0')));
}

TEST(MatrixMarket, MistakesAreNamedWithTheirLine) {
  const auto message = [](const std::string& rest) {
    return open_text("%%MatrixMarket matrix array real general\r\n% 9 9\n" + rest).error().message;
  };
  EXPECT_THAT(message("2 1\n1.5\n1,5\n"), testing::HasSubstr("\"1,5\" on line 5"));
  EXPECT_THAT(message("2 1\n1.5\n"), testing::HasSubstr("truncated"));
  EXPECT_THAT(message("1 1\n1 2\n"), testing::HasSubstr("after the last entry"));
  EXPECT_THAT(message("4294967296 4294967296\n1\n"), testing::HasSubstr("truncated"));
}

}  // namespace
}  // namespace farsolve::client
