#include "codec/identity/identity.hpp"

#include <gmock/gmock.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <set>

#include "codec/order/order.hpp"
#include "tests/unit/codec/order/bodies.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kRows = 7, kCols = 2100;

class Identities : public testing::TestWithParam<Dtype> {
 protected:
  Identities() {
    for (Index k = 0; k < std::ssize(numbers); ++k)
      numbers[k] = std::bit_cast<double>(examples::Noise(1).bits(k));
  }

  Digest digest_of(const std::vector<double>& whole) const {
    return identity.digest(identity.of_rows(rows.members(), cols.members(), whole));
  }

  const Index parts = numbers_per_entry(GetParam());
  const Identity identity{"job", kRows, kCols, GetParam()};
  const Order rows = Order::natural(kRows), cols = Order::natural(kCols);
  std::vector<double> numbers = std::vector<double>(kRows * kCols * parts);
};

TEST_P(Identities, AreTheSameInAnyTilesByRowsOrByColumns) {
  const Order down = Order::of(examples::Noise(2).permutation(kRows), std::vector<Index>{1, 4, 2}).value();
  const Order across =
      Order::of(examples::Noise(3).permutation(kCols), std::vector<Index>{768, 1, 700, 631}).value();
  const Formula transpose(
      kCols, kRows, [&](Index j, Index i, Index part) { return numbers[(i * kCols + j) * parts + part]; },
      GetParam());
  Terms all;
  for (Index r = 0; r < down.clusters(); ++r) {
    for (Index c = 0; c < across.clusters(); ++c) {
      const auto i = down.cluster(r), j = across.cluster(c);
      std::vector<double> block(i.size() * j.size() * parts);
      EntriesInMemory(numbers, kCols, GetParam()).read(i, j, block);
      const Terms terms = identity.of_rows(i, j, block);
      transpose.read(j, i, block);
      EXPECT_EQ(identity.of_columns(i, j, block), terms);
      all += Terms::decode(terms.encode()).value();
    }
  }
  EXPECT_EQ(identity.digest(all), digest_of(numbers));
}

TEST_P(Identities, ChangeWithEveryBitAndEveryExchange) {
  std::set<Digest> seen{digest_of(numbers)};
  const auto expect_new = [&](const std::function<void(double*)>& change) {
    std::vector<double> other = numbers;
    change(other.data());
    EXPECT_TRUE(seen.insert(digest_of(other)).second);
  };
  const Index width = kCols * parts;
  for (int bit = 0; bit < 64; ++bit) {
    for (const Index k : {Index(0), 1024 * parts, kRows * width - 1})
      expect_new(
          [=](double* a) { a[k] = std::bit_cast<double>(std::bit_cast<std::uint64_t>(a[k]) ^ 1ull << bit); });
  }
  expect_new([=](double* a) { std::swap(a[0], a[1]); });
  expect_new([=, this](double* a) { std::swap(a[parts], a[width]); });
  expect_new([=](double* a) { std::swap_ranges(a, a + width, a + width); });
  expect_new([=, this](double* a) {
    for (Index i = 0; i < kRows; ++i)
      std::swap_ranges(a + i * width, a + i * width + parts, a + i * width + 1024 * parts);
  });
  expect_new(
      [=](double* a) { a[0] = -a[0], a[1] = -a[1], a[width] = -a[width], a[width + 1] = -a[width + 1]; });
}

TEST_P(Identities, TellZerosFromMissingEntriesAndFromEntriesThatComeTwice) {
  std::ranges::fill(numbers, 0);
  const Terms once = identity.of_rows(rows.members(), cols.members(), numbers);
  Terms twice = once;
  twice += once;
  EXPECT_NE(once, Terms());
  EXPECT_NE(once, twice);
}

// The definition, in the plainest way. Stored matrices depend on it.
TEST_P(Identities, AreTheSumsOverTheIntegers) {
  using boost::multiprecision::uint256_t;
  std::fill_n(numbers.begin(), kCols * parts, std::bit_cast<double>(~1ull));
  numbers.back() = std::bit_cast<double>(~0ull);
  const Digest seed = sha256(fmt::format("farsolve matrix 7 2100 {} job", name_of(GetParam())));
  std::vector<std::array<std::uint64_t, 4>> weights(kCols);
  for (Index k = 0; k < kCols; ++k) std::memcpy(&weights[k], sha256(seed + std::to_string(k)).data(), 32);
  uint256_t sums[4];
  for (Index k = 0; k < std::ssize(numbers); ++k) {
    for (const int draw : {0, 1})
      sums[k % parts * 2 + draw] += uint256_t(std::bit_cast<std::uint64_t>(numbers[k]) + 1) *
                                    weights[k / parts / kCols][draw] * weights[k / parts % kCols][2 + draw];
  }
  std::string bytes;
  for (const uint256_t& sum : sums) {
    for (int shift = 0; shift < 256; shift += 8) bytes.push_back(char(unsigned(sum >> shift & 255)));
  }
  EXPECT_EQ(digest_of(numbers), sha256(seed + bytes));
}

INSTANTIATE_TEST_SUITE_P(RealAndComplex, Identities, testing::Values(pb::FLOAT64, pb::COMPLEX128));

TEST(Terms, RefuseBytesOfAnotherLength) {
  EXPECT_EQ(Terms::decode(std::string(127, 'x')).error().code, Code::corrupt);
  EXPECT_EQ(Terms::decode(std::string(129, 'x')).error().code, Code::corrupt);
}

}  // namespace
}  // namespace farsolve::codec
