#include "store/coding/erasure.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "core/digest.hpp"
#include "store/coding/wide_element.hpp"

namespace farsolve::store {
namespace {

TEST(Erasure, AnyNeededFragmentsRebuildTheBlock) {
  std::mt19937_64 random(1);
  std::vector<int> numbers(kNarrowWidth);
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

Buffer random_block(Bytes size, std::mt19937_64& random) {
  const Buffer block = Buffer::allocate(size);
  std::ranges::generate(block.as<char>(), std::ref(random));
  return block;
}

TEST(Erasure, AnyNeededFragmentsOfAWideCodeRebuildTheBlock) {
  std::mt19937_64 random(1);
  for (const auto& [needed, width] :
       {std::pair(1, 1000), {2, 257}, {121, 257}, {256, 520}, {257, 520}, {469, 1000}, {33, kCodeWidth}}) {
    std::vector<int> numbers(width);
    std::iota(numbers.begin(), numbers.end(), 0);
    for (const Bytes size : {0, 65, 700'001}) {
      const Buffer block = random_block(size, random);
      size == 65 ? void(std::ranges::sort(numbers, std::greater()))
                 : void(std::ranges::shuffle(numbers, random));
      const std::vector<Buffer> fragments =
          encode(block, needed, {numbers.begin(), numbers.begin() + needed});
      std::map<int, Buffer> by_number;
      for (int i = 0; i < needed; ++i) by_number[numbers[i]] = fragments[i];
      EXPECT_TRUE(decode(by_number, size).view() == block.view()) << needed << " of " << size << " bytes";
    }
  }
}

TEST(Erasure, EveryWideElementButZeroHasAnInverse) {
  for (int number = 1; number < kCodeWidth; ++number) {
    const WideElement one = WideElement(1) / WideElement(number) * WideElement(number);
    ASSERT_TRUE(one.low() == 1 && one.high() == 0) << number;
  }
}

TEST(Erasure, NarrowFragmentsAreThoseThatDataFormatOneStored) {
  std::mt19937_64 random(1);
  std::vector<int> numbers(kNarrowWidth);
  std::iota(numbers.begin(), numbers.end(), 0);
  const Buffer all = concatenate(encode(random_block(70'001, random), 121, numbers));
  EXPECT_EQ(to_hex(sha256(all.view())), "47969d5290f587a6a51876fb0061c042ae412d6c60d7f0fc009d6a795c359065");
}

}  // namespace
}  // namespace farsolve::store
