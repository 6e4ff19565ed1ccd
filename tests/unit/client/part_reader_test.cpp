#include "client/upload/part_reader.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <cmath>
#include <numeric>

#include "client/rows/parallel.hpp"
#include "client/rows/viewed_rows.hpp"
#include "client/upload/silent_homes.hpp"
#include "core/api/compact.hpp"

namespace farsolve::client {
namespace {

constexpr Index kOrder = 1531;  // its parts are hashed together, and nothing divides evenly
constexpr Bytes kMemory = 24 * kMiB;

std::vector<Part> parts_of(const RowSource& a) {
  const MatrixParts cut{a.rows(), a.dtype()};
  std::vector<Part> parts;
  for (Index p = 0; p < cut.count(); ++p)
    parts.push_back({"matrix", p, cut.dtype, &a, 0, cut.first_row(p) * cut.n, cut.rows(p) * cut.n});
  return parts;
}

bool always(const Part&) { return true; }

std::string numbers_in(const Body& body) {
  return std::string(
      (body.expands_to > 0 ? expand(body.bytes.view(), body.expands_to).value() : body.bytes).view());
}

// Entry (i, j) is its own place, which float32 holds.
template <class Number>
void expect_parts_of(Dtype dtype, Index row_stride, Index col_stride) {
  const Index width = numbers_per_entry(dtype);
  std::vector<double> plain(kOrder * kOrder * width);
  std::iota(plain.begin(), plain.end(), 0);
  std::vector<Number> stored((std::abs(row_stride) + col_stride) * kOrder * width);
  Number* const first = &stored[row_stride < 0 ? -row_stride * (kOrder - 1) * width : 0];
  for (Index at = 0; at < std::ssize(plain); ++at)
    first[(at / width / kOrder * row_stride + at / width % kOrder * col_stride) * width + at % width] =
        Number(at);
  const ViewedRows a({reinterpret_cast<double*>(first), dtype, kOrder, kOrder, row_stride, col_stride},
                     sizeof(Number) == 4 ? ViewedRows::Numbers::float32 : ViewedRows::Numbers::float64);
  std::vector<Part> parts = parts_of(a);
  parts.erase(parts.begin() + 5);
  const Fingerprint fingerprint("job", {kOrder, dtype});
  PartReader reader({parts, kMemory, always, &fingerprint});
  in_parallel(std::ssize(parts), reader.takers(), [&](Index i) {
    const Part& part = parts[i];
    const auto numbers = std::span(plain).subspan(part.first * width, part.count * width);
    const std::string_view bytes(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes());
    EXPECT_TRUE(numbers_in(reader.take(i)) == bytes);
    EXPECT_EQ(part.sha256, to_hex(sha256(bytes)));
    EXPECT_EQ(part.terms, fingerprint.sum_of(MatrixPiece::whole({kOrder, dtype}, part.index), numbers));
    EXPECT_TRUE(i % 8 != 0 || numbers_in(reader.read_again(part)) == bytes);
  });
}

TEST(PartReader, GivesTheSamePartsInAnyOrderOfStorage) {
  expect_parts_of<double>(pb::FLOAT64, kOrder, 1);
  expect_parts_of<double>(pb::FLOAT64, 1, kOrder + 3);
  expect_parts_of<double>(pb::FLOAT64, -2, 2 * kOrder);
  expect_parts_of<double>(pb::COMPLEX128, 1, kOrder);
  expect_parts_of<float>(pb::FLOAT64, 1, kOrder);
  expect_parts_of<float>(pb::COMPLEX128, kOrder, 1);
}

// Of ones, but for what a test sets.
class Ones final : public RowSource {
 public:
  Index rows() const override { return kOrder; }
  Index cols() const override { return kOrder; }
  void read(Index first_row, std::span<double> out) const override {
    std::ranges::fill(out, 1);
    if (const Index at = (bad_row - first_row) * kOrder + 3; at >= 0 && at < std::ssize(out)) out[at] = NAN;
    rows_read += std::ssize(out) / kOrder;
  }
  std::unique_ptr<Watch> watch(RowRange, const BlockVisitor&) const override {
    struct Doubting final : Watch {
      explicit Doubting(const Ones& source) : ones(source) {}
      void confirm() override {
        throw Failure(error(Code::invalid, "changed after {}", ones.rows_read.load()));
      }
      const Ones& ones;
    };
    return changes ? std::make_unique<Doubting>(*this) : nullptr;
  }

  Index bad_row = -1;
  bool changes = false;
  mutable std::atomic<Index> rows_read = 0;
};

// Returns why it failed, and counts the parts that were given out.
std::string failure_of(const Ones& a, Index threads, std::atomic<Index>& given) {
  std::vector<Part> parts = parts_of(a);
  PartReader reader({parts, 4 * kMiB, always});
  const Status outcome =
      capture([&] { in_parallel(std::ssize(parts), threads, [&](Index i) { reader.take(i), ++given; }); });
  return outcome ? "" : outcome.error().message;
}

TEST(PartReader, ANanInAnyBatchIsNamedAndLeavesNobodyWaiting) {
  for (Index row = 0; row < kOrder; row += 90) {
    Ones a;
    a.bad_row = row;
    std::atomic<Index> given = 0;
    EXPECT_THAT(failure_of(a, row % 4 == 0 ? 1 : 30, given),
                testing::HasSubstr(fmt::format("NaN at row {}, column 3", row)));
  }
}

TEST(PartReader, RowsThatDidNotHoldStillLeaveAGap) {
  Ones a;
  a.changes = true;
  std::atomic<Index> given = 0;
  EXPECT_EQ(failure_of(a, 30, given), fmt::format("changed after {}", kOrder));
  EXPECT_LT(given, MatrixParts{kOrder}.count());
}

// The parts that hold the buffers wait for a place in a window, which only the retries can free.
TEST(PartReader, ARetryIsReadWhileOtherPartsHoldAllBuffersAndWaitForMore) {
  const Ones a;
  std::vector<Part> parts = parts_of(a);
  PartReader reader({parts, 2 * parts[0].size(), always});
  const std::string first = numbers_in(reader.take(0));
  std::jthread next;
  const std::array held = {reader.take(1), reader.take(2)};
  next = std::jthread([&] { reader.take(3); });
  in_parallel(8, 4, [&](Index) { EXPECT_TRUE(numbers_in(reader.read_again(parts[0])) == first); });
}

TEST(SilentHomes, APartLetsGoOfItsBufferOnlyForAHomeThatKeepsAnotherWaiting) {
  SilentHomes homes;
  std::shared_ptr<void> waiting = homes.note_waiting("paused");
  std::atomic<bool> has_let_go = false;
  const std::jthread part([&] {
    while (!has_let_go) homes.await("paused", [&] { has_let_go = true, has_let_go.notify_all(); });
  });
  has_let_go.wait(false);
  homes.await("another", [] { FAIL(); });
  waiting = nullptr;
  homes.await("paused", [] { FAIL(); });
}

}  // namespace
}  // namespace farsolve::client
