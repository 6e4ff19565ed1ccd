#include "core/weighted_sum.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <random>

namespace farsolve {
namespace {

using boost::multiprecision::uint256_t;

TEST(WeightedSum, IsExactForAnyLengthAndForTheLargestWords) {
  std::mt19937_64 random(1);
  for (const bool is_largest : {false, true}) {
    for (const Index count : {0, 1, 7, 8, 9, 1023, 1024, 1025, 5003}) {
      const auto draw = [&] { return is_largest ? ~std::uint64_t(0) : random(); };
      const std::uint64_t outer = draw();
      std::vector<std::uint64_t> weights;
      std::vector<double> numbers;
      uint256_t expected = 0, found = 0;
      for (Index k = 0; k < count; ++k) {
        const std::uint64_t x = draw();
        weights.push_back(draw()), numbers.push_back(std::bit_cast<double>(x - 1));
        expected += uint256_t(outer) * weights.back() * x;
      }
      WeightedSum sum = {};
      add_line(sum, outer, weights.data(), numbers.data(), count);
      for (const int place : {3, 2, 1, 0}) found = found << 64 | sum[place];
      EXPECT_EQ(found, expected) << count;

      const std::vector<std::uint64_t> reversed(weights.rbegin(), weights.rend());
      std::array<WeightedSum, 2> both = {};
      WeightedSum other = {};
      add_line(both, {~outer | 1, outer}, {reversed.data(), weights.data()}, numbers.data(), count);
      add_line(other, ~outer | 1, reversed.data(), numbers.data(), count);
      EXPECT_EQ(both, (std::array{other, sum})) << count;
    }
  }
}

}  // namespace
}  // namespace farsolve
