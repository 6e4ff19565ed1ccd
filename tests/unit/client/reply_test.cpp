#include "client/http/reply.hpp"

#include <gtest/gtest.h>

namespace farsolve::client {
namespace {

TEST(Reply, ThatIsNestedDeeplyEnoughToOverflowTheStackIsRefused) {
  const std::string opening(1'000'000, '['), closing(opening.size(), ']');
  EXPECT_FALSE(decode({200, R"({"a":)" + opening + closing + R"(,"b":1})"}));
  EXPECT_TRUE(decode({200, R"({"a":"\")" + opening + R"(","b":1})"}));
}

}  // namespace
}  // namespace farsolve::client
