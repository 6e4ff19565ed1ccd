#include "codec/order/order.hpp"

#include <gmock/gmock.h>

#include "examples/noise.hpp"

namespace farsolve::codec {
namespace {

using Indices = std::vector<Index>;
using testing::HasSubstr;

Order shuffled_order() {
  return Order::of(examples::Noise(1).permutation(1000), Indices{768, 1, 231}).value();
}

TEST(Order, TheNaturalOneHasEqualClustersOfAtMost512) {
  const Order order = Order::natural(1030);
  ASSERT_EQ(order.clusters(), 3);
  EXPECT_EQ(order.cluster(1).front(), 343);
  EXPECT_EQ(order.cluster(2).size(), 344u);
  EXPECT_EQ(Order::natural(0).clusters(), 0);
}

TEST(Order, ComesBackFromItsBytes) {
  for (const Order& order : {Order::natural(0), Order::natural(1), Order::natural(5000), shuffled_order()})
    EXPECT_EQ(Order::decode(order.encode(), order.size()).value(), order);
  EXPECT_LT(Order::natural(5000).encode().size(), 5100u);
}

TEST(Order, ItsBytesStayAsTheyAre) {
  Indices members = Indices{200, 0};
  for (Index k = 1; k < 200; ++k) members.push_back(k);
  EXPECT_EQ(Order::of(members, Indices{1, 200})->encode(),
            "\x01\x90\x03\xc8\x01\x8f\x03" + std::string(199, 2));
}

TEST(Order, IsOnlyMadeOfAPermutationInClustersOfAllowedSizes) {
  EXPECT_THAT(Order::of({0, 1, 1}, Indices{3}).error().message, HasSubstr("number 1 twice"));
  EXPECT_THAT(Order::of({0, 3, 1}, Indices{3}).error().message, HasSubstr("names number 3"));
  EXPECT_THAT(Order::of({0, -1, 1}, Indices{3}).error().message, HasSubstr("names number -1"));
  EXPECT_THAT(Order::of({0, 2, 1}, Indices{2}).error().message, HasSubstr("its clusters 2"));
  EXPECT_THAT(Order::of({0, 2, 1}, Indices{3, 0}).error().message, HasSubstr("0 members"));
  EXPECT_THAT(Order::of(examples::Noise(1).permutation(769), Indices{769}).error().message, HasSubstr("769"));
}

TEST(Order, RefusesBytesThatAreCutShortTooLongOrOfAnotherSize) {
  const std::string bytes = shuffled_order().encode();
  for (std::size_t kept = 0; kept < bytes.size(); ++kept)
    ASSERT_EQ(Order::decode(bytes.substr(0, kept), 1000).error().code, Code::corrupt);
  EXPECT_FALSE(Order::decode(bytes + '\0', 1000));
  for (const Index size : {Index(-1), Index(0), Index(999), Index(1001), Index(1) << 62})
    EXPECT_FALSE(Order::decode(bytes, size)) << size;
  EXPECT_FALSE(Order::decode(std::string(2000, '\xff'), 1000));
}

TEST(Order, AlteredBytesGiveAPermutationOrNothing) {
  const std::string bytes = shuffled_order().encode();
  const examples::Noise noise(2);
  int refused = 0;
  for (Index k = 0; k < 3000; ++k) {
    std::string altered = bytes;
    altered[noise.below(2 * k, std::ssize(bytes))] = char(noise.bits(2 * k + 1));
    const Result<Order> order = Order::decode(altered, 1000);
    refused += !order;
    if (!order) continue;
    Indices members(order->members().begin(), order->members().end());
    std::ranges::sort(members);
    ASSERT_TRUE(std::ranges::equal(members, Order::natural(1000).members()));
  }
  EXPECT_GT(refused, 2900);
}

}  // namespace
}  // namespace farsolve::codec
