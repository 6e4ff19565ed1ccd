#include "core/api/compact.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

namespace farsolve {
namespace {

std::string_view bytes_of(const std::vector<double>& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(double)};
}

// The size in which they travel.
Bytes round_trip(const std::vector<double>& numbers) {
  const std::string_view bytes = bytes_of(numbers);
  const std::optional<Buffer> compacted = compact(bytes);
  if (!compacted) return std::ssize(bytes);
  EXPECT_TRUE(expand(compacted->view(), std::ssize(bytes))->view() == bytes);
  return compacted->size();
}

TEST(Compact, ZerosTakeNoRoomAndSinglesHalf) {
  EXPECT_EQ(round_trip(std::vector(10'001, 0.0)), 4);
  EXPECT_EQ(round_trip(std::vector(10'001, -0.0)), 4);
  EXPECT_EQ(round_trip(std::vector(10'001, double(-0.1f))), 40'008);
  EXPECT_EQ(round_trip(std::vector(10'001, 0.1)), 80'008);
  std::vector<double> triangle(500 * 500);
  for (Index i = 0; i < 500; ++i) std::fill_n(&triangle[i * 500], i, 0.1);
  EXPECT_LT(round_trip(triangle), 0.65 * 8 * 500 * 500);
}

TEST(Compact, KeepsEveryBitOfNumbersAtTheEdgesOfSinglePrecision) {
  using Float = std::numeric_limits<float>;
  const double largest = Float::max(), least = Float::min();
  for (const double odd : {0.0, largest, 2 * largest, std::nextafter(largest, 1e300), least, least / 2,
                           double(Float::denorm_min()), 0x1p-127, 0x1p-896, 0x1p128, 0x1p129, 5e-324,
                           1 + 0x1p-23, 1 + 0x1p-24, double(INFINITY), std::nan("7")}) {
    for (const double usual : {0.0, -0.0, 1.5}) {
      std::vector<double> numbers(300, usual);
      numbers[0] = numbers[100] = odd, numbers[299] = -odd;
      EXPECT_LT(round_trip(numbers), 2000) << odd;
    }
  }
}

TEST(Compact, MixturesComeBackAndDamagedOnesNeverAsAnotherSize) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<double> numbers(200, 0.0);
    for (int run = 0; run < 8; ++run) {
      const std::uint64_t kind = random() % 4;
      for (std::uint64_t count = random() % 300; count > 0; --count) {
        const double any = std::bit_cast<double>(random()), single = std::bit_cast<float>(unsigned(random()));
        numbers.push_back(kind == 0 ? 0.0 : kind == 1 ? -0.0 : kind == 2 ? single : any);
      }
    }
    const Bytes size = std::ssize(bytes_of(numbers));
    ASSERT_LT(round_trip(numbers), size);
    std::string wire(compact(bytes_of(numbers))->view());
    for (const Bytes other : {Bytes(-8), Bytes(0), size - 8, size + 1, size + 8})
      EXPECT_FALSE(expand(wire, other));
    EXPECT_FALSE(expand(wire.substr(0, random() % wire.size()), size));
    EXPECT_FALSE(expand(wire + std::string(1 + random() % 8, 0), size));
    wire[random() % 12 % wire.size()] = char(random());
    const Result<Buffer> damaged = expand(wire, size);
    EXPECT_TRUE(damaged ? damaged->size() == size : damaged.error().code == Code::invalid);
  }
}

}  // namespace
}  // namespace farsolve
