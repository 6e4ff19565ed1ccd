#include "client/upload/fingerprint.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

namespace farsolve::client {
namespace {

constexpr Index kOrder = 600;

class Fingerprints : public testing::TestWithParam<Dtype> {
 protected:
  Fingerprints() {
    std::mt19937_64 random(1);
    std::ranges::generate(numbers, [&] { return std::normal_distribution()(random); });
  }

  std::string of(const std::vector<MatrixPiece>& pieces, const std::string& id = "job") const {
    Fingerprint fingerprint(id, {kOrder, GetParam()});
    for (const MatrixPiece& piece : pieces) {
      std::vector<double> packed(piece.entries() * width);
      for (Index i = 0; i < piece.rows; ++i) {
        for (Index j = 0; j < piece.columns.count; ++j) {
          const Index to = piece.by_columns ? j * piece.rows + i : i * piece.columns.count + j;
          std::copy_n(&numbers[((piece.first_row + i) * kOrder + piece.columns[j]) * width], width,
                      &packed[to * width]);
        }
      }
      fingerprint.add(fingerprint.sum_of(piece, packed));
    }
    return fingerprint.hex();
  }

  const Index width = numbers_per_entry(GetParam());
  std::vector<double> numbers = std::vector<double>(kOrder * kOrder * width);
  const MatrixPiece whole{0, kOrder, StridedRange::consecutive(0, kOrder)};
};

TEST_P(Fingerprints, AreTheSameInAnyLayout) {
  std::vector<MatrixPiece> cyclic;
  for (Index row = kOrder - 8; row >= 0; row -= 8) {
    for (Index rank = 0; rank < 2; ++rank) cyclic.push_back({row, 8, {5 * rank, kOrder / 2, 5, 10}, rank});
  }
  EXPECT_EQ(of(cyclic), of({whole}));
  EXPECT_EQ(of({whole}, "ann/job"), of({whole}));
  EXPECT_NE(of({whole}, "another"), of({whole}));
}

TEST_P(Fingerprints, AreTheSameForNumbersThatComeInRunsOfAnyLength) {
  Fingerprint fingerprint("job", {kOrder, GetParam()});
  Fingerprint::Sum sum = {};
  for (Index first = 0, count = 0; first < kOrder * kOrder; first += count) {
    count = std::min(count + 7, kOrder * kOrder - first);
    fingerprint.add_terms(sum, first, std::span(numbers).subspan(first * width, count * width));
  }
  fingerprint.add(sum);
  EXPECT_EQ(fingerprint.hex(), of({whole}));
}

// Stored jobs keep theirs.
TEST_P(Fingerprints, NeverChange) {
  for (std::uint64_t bits = 0; double& number : numbers)
    number = std::bit_cast<double>(bits -= 0x0123456789abcdef);
  EXPECT_EQ(of({whole}).substr(0, 16), GetParam() == pb::FLOAT64 ? "eb181cf080567f35" : "600b9230fb311033");
}

TEST_P(Fingerprints, DifferByAnyBitAndByAnyExchange) {
  std::set<std::string> seen{of({whole})};
  for (int bit = 0; bit < 64; ++bit) {
    numbers.back() = std::bit_cast<double>(std::bit_cast<std::uint64_t>(numbers.back()) ^ (1ULL << bit));
    EXPECT_TRUE(seen.insert(of({whole})).second) << bit;
  }
  for (const Index other : {Index(1), kOrder * width}) {
    std::swap(numbers[0], numbers[other]);
    EXPECT_TRUE(seen.insert(of({whole})).second);
  }
}

TEST_P(Fingerprints, TellZerosFromEntriesThatAreMissing) {
  std::fill_n(numbers.begin(), kOrder * width, 0.0);
  EXPECT_NE(of({{1, kOrder - 1, whole.columns}}), of({whole}));
}

INSTANTIATE_TEST_SUITE_P(Dtypes, Fingerprints, testing::Values(pb::FLOAT64, pb::COMPLEX128));

}  // namespace
}  // namespace farsolve::client
