#include "store/coding/erasure.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace farsolve::store {
namespace {

TEST(Erasure, AnyNeededFragmentsRebuildTheBlock) {
  std::mt19937_64 random(1);
  std::vector<int> numbers(kCodeWidth);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (const int needed : {1, 2, 7, 8, 33, 121, 129}) {
    for (const Bytes size : {0, 1, 63, 64, 65, 8191, 700'001}) {
      const Buffer block = Buffer::allocate(size);
      std::ranges::generate(block.as<char>(), std::ref(random));
      std::ranges::shuffle(numbers, random);
      const std::vector<Buffer> fragments =
          encode(block, needed, {numbers.begin(), numbers.begin() + needed});
      std::map<int, Buffer> by_number;
      for (int i = 0; i < needed; ++i) by_number[numbers[i]] = fragments[i];
      EXPECT_TRUE(decode(by_number, size).view() == block.view()) << needed << " of " << size << " bytes";
    }
  }
}

}  // namespace
}  // namespace farsolve::store
