#include "client/http/line.hpp"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace farsolve::client {
namespace {

Instant at(double seconds) { return Instant(Seconds(1000 + seconds)); }

// As four bodies report it, side by side.
void carry(Line& line, double mbit, int from_s, int to_s) {
  for (int s = 4 * from_s; s < 4 * to_s; ++s)
    line.note_carried(Bytes(mbit * 1e6 / 32), at(s / 4), at(s / 4 + 1));
}

TEST(Line, TakesAsManyBodiesAsItsSpeedOfLateCanKeepMoving) {
  Line line;
  EXPECT_EQ(line.most_bodies(), 8);
  carry(line, 0.1, 0, 5);
  EXPECT_EQ(line.most_bodies(), 2);
  carry(line, 1000, 100, 101);
  EXPECT_GT(line.most_bodies(), 512);
  carry(line, 4, 200, 240);
  EXPECT_EQ(line.most_bodies(), 15);
}

TEST(Line, AllowsMoreTimeOnlyWhileItIsLong) {
  Line line;
  line.note_heard(at(0), Seconds(0.09));
  EXPECT_EQ(line.allowance().count(), 0);
  line.note_heard(at(1), Seconds(0.65)), line.note_heard(at(1), Seconds(0.01));
  EXPECT_GT(line.allowance().count(), 3 * 0.65);
  line.note_heard(at(60), Seconds(0.01));
  EXPECT_EQ(line.allowance().count(), 0);
}

TEST(Line, GivesATurnThatEndsToAWaiterAndLetsOneBeStopped) {
  Line line;
  std::vector<std::shared_ptr<void>> turns;
  while (std::ssize(turns) < line.most_bodies()) turns.push_back(line.await_turn(at(0), {}));
  EXPECT_FALSE(line.try_turn(at(0)));
  std::jthread([&](std::stop_token stop) { EXPECT_FALSE(line.await_turn(at(0), stop)); });
  const std::jthread waiter([&] { EXPECT_TRUE(line.await_turn(at(0), {})); });
  turns.pop_back();
}

TEST(Line, TakesNoMoreLargeBodiesThanItCarriesInTwoSeconds) {
  Line line;
  EXPECT_TRUE(line.try_turn(at(0), 5'000'000));
  carry(line, 1000, 0, 30);
  EXPECT_NEAR(line.most_bodies(), 50, 3);
  carry(line, 20, 100, 140);
  EXPECT_EQ(line.most_bodies(), 5);
}

TEST(Line, HoldsBackTurnsBeyondItsLimitUntilThatIsLifted) {
  Line line;
  line.limit_to(1);
  EXPECT_TRUE(line.try_turn(at(0), kMiB));
  EXPECT_FALSE(line.try_turn(at(0), kMiB));
  const std::jthread waiter([&] { EXPECT_TRUE(line.await_turn(at(0), {}, kMiB)); });
  line.limit_to(HUGE_VAL);
}

}  // namespace
}  // namespace farsolve::client
