#include "lu/low_rank/history.hpp"

#include <gmock/gmock.h>

namespace farsolve::lu::low_rank {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

constexpr PanelDigest kOrigin = 99;
// Two histories that share step 0.
constexpr PanelId kFirst{0, 10, kOrigin}, kOurs1{1, 11, 10}, kOurs2{2, 12, 11}, kOurs3{3, 13, 12},
    kTheirs1{1, 21, 10}, kTheirs2{2, 22, 21}, kTheirs3{3, 23, 22};

std::vector<PanelDigest> digests_of(const History& history) {
  return {history.digests().begin(), history.digests().end()};
}

std::vector<PanelDigest> extended(std::vector<PanelDigest> checkpoint, std::vector<PanelId> panels) {
  History history(kOrigin, checkpoint);
  history.extend_by_longest(panels);
  return digests_of(history);
}

TEST(History, TakesPanelsInAnyOrderAndMoreThanOnce) {
  const std::array panels{kFirst, kOurs1, kOurs2, kOurs3};
  std::array order{0, 1, 1, 2, 3, 3};
  do {
    History history(kOrigin);
    for (const int step : order) ASSERT_TRUE(history.record(panels[step]));
    ASSERT_THAT(digests_of(history), ElementsAre(10, 11, 12, 13));
  } while (std::ranges::next_permutation(order).found);
}

TEST(History, NoticesAPanelOfAnotherHistoryWheneverItComesAndNeverMixesTheTwo) {
  for (const PanelId& stranger : {kTheirs1, kTheirs2, kTheirs3}) {
    const std::array panels{kFirst, kOurs1, kOurs2, kOurs3, stranger};
    std::array order{0, 1, 2, 3, 4};
    do {
      History history(kOrigin);
      bool agreed = true;
      for (const int i : order) agreed &= history.record(panels[i]);
      ASSERT_FALSE(agreed);
      ASSERT_THAT(digests_of(history), AnyOf(ElementsAre(10, 21), ElementsAre(10, 11),
                                             ElementsAre(10, 11, 12), ElementsAre(10, 11, 12, 13)));
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(History, RefusesAFirstPanelOfAnotherTiling) {
  History history(kOrigin + 1);
  EXPECT_FALSE(history.record(kFirst));
  EXPECT_EQ(history.steps(), 0);
}

TEST(History, PassesOnlyThroughItsOwnPrefixes) {
  const History history(kOrigin, std::array<PanelDigest, 2>{10, 11});
  EXPECT_TRUE(history.passes_through(0, kOrigin));
  EXPECT_TRUE(history.passes_through(2, 11));
  EXPECT_FALSE(history.passes_through(1, 11));
  EXPECT_FALSE(history.passes_through(3, 12));
  EXPECT_FALSE(history.passes_through(-1, kOrigin));
  EXPECT_TRUE(history.contains(kOurs1));
  EXPECT_FALSE(history.contains(kTheirs1));
}

TEST(History, SettlesAForkByTheLongestChainWithoutAGap) {
  EXPECT_THAT(extended({}, {kTheirs2, kOurs1, kFirst, kTheirs1}), ElementsAre(10, 21, 22));
  EXPECT_THAT(extended({}, {kFirst, kOurs1, kOurs2, kTheirs1, kTheirs3}), ElementsAre(10, 11, 12));
  EXPECT_THAT(extended({}, {kOurs1, kOurs2}), ElementsAre());
}

TEST(History, KeepsItsCheckpointAgainstALongerChain) {
  EXPECT_THAT(extended({10, 11}, {kFirst, kTheirs1, kTheirs2, kTheirs3}), ElementsAre(10, 11));
  EXPECT_THAT(extended({10, 11}, {kTheirs1, kTheirs2, kTheirs3, kOurs2}), ElementsAre(10, 11, 12));
}

}  // namespace
}  // namespace farsolve::lu::low_rank
