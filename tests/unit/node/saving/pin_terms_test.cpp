#include "node/saving/pin_terms.hpp"

#include <gtest/gtest.h>

#include "core/digest.hpp"

namespace farsolve::node {
namespace {

TEST(PinTerms, AHolderEndsOnlyItsOwnAndTheLastEndsThePin) {
  pb::Pin pin;
  pin.set_until_s(90);  // the job's own, which its maker's replaces
  extend_term(pin, "maker", 100, 0), extend_term(pin, "user", 60, 10);
  end_term(pin, "maker", 20), end_term(pin, "stranger", 20);
  EXPECT_EQ(pin.until_s(), 60);
  end_term(pin, "user", 30);
  EXPECT_EQ(pin.until_s(), 0);
  EXPECT_EQ(pin.terms_size(), 0);
}

TEST(PinTerms, ThatOfACrashedHolderRunsOutThoughOthersRenewTheirs) {
  pb::Pin pin;
  extend_term(pin, "crashed", 100, 0), extend_term(pin, "user", 300, 90);
  end_term(pin, "user", 101);
  EXPECT_EQ(pin.until_s(), 0);
}

TEST(PinTerms, WhatWasAskedForWithoutANameEndsOnlyWithoutOne) {
  pb::Pin pin;
  pin.set_until_s(1000);
  extend_term(pin, "user", 100, 0), end_term(pin, "user", 10);
  EXPECT_EQ(pin.until_s(), 1000);
  extend_term(pin, "user", 100, 0), end_term(pin, "", 10);
  EXPECT_EQ(pin.until_s(), 0);
}

TEST(PinTerms, AnOutageLengthensAll) {
  pb::Pin pin;
  extend_term(pin, "maker", 100, 0), extend_term(pin, "user", 60, 0);
  pin.set_until_s(1100);
  end_term(pin, "maker", 1010);
  EXPECT_EQ(pin.until_s(), 1060);
}

TEST(PinTerms, TheHoldersThatAnEarlierReleaseHasNotedKeepTheirs) {
  pb::Pin pin;
  pin.set_until_s(100), pin.add_holders(checksum("maker"));
  extend_term(pin, "user", 200, 0), end_term(pin, "user", 10);
  EXPECT_EQ(pin.until_s(), 100);
  end_term(pin, "maker", 10);
  EXPECT_EQ(pin.until_s(), 0);
}

TEST(PinTerms, NoNumberOfHoldersLosesOneOrSwellsTheRecord) {
  pb::Pin pin;
  for (int rank = 0; rank < 1000; ++rank) extend_term(pin, std::to_string(rank), 100, 0);
  EXPECT_LT(pin.terms_size(), 300);
  for (int rank = 0; rank < 999; ++rank) end_term(pin, std::to_string(rank), 10);
  EXPECT_EQ(pin.until_s(), 100);
}

}  // namespace
}  // namespace farsolve::node
