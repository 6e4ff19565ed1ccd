#include "client/upload/send_queue.hpp"

#include <gtest/gtest.h>

#include <latch>

namespace farsolve::client {
namespace {

TEST(SendQueue, DoesNotReportAgainAFailureThatWasUnderWayWhenTheCallerWentOn) {
  std::latch both_under_way(2), caller_went_on(1);
  std::atomic<int> quick_tries = 0, slow_tries = 0;
  SendQueue queue(kMiB);
  queue.add(1, [&] {
    if (quick_tries++ > 0) return;
    both_under_way.arrive_and_wait();
    throw Failure({Code::invalid, "quick"});
  });
  queue.add(1, [&] {
    if (slow_tries++ > 0) return;
    both_under_way.arrive_and_wait();
    caller_went_on.wait();
    throw Failure({Code::invalid, "slow"});
  });
  EXPECT_FALSE(capture([&] { queue.drain(); }));

  queue.await_room(1);
  caller_went_on.count_down();
  EXPECT_TRUE(capture([&] { queue.drain(); }));
  EXPECT_EQ(slow_tries, 2);
}

TEST(SendQueue, ASendThatAwaitsCompanyBeginsOnceAnybodyWaitsForIt) {
  constexpr Seconds kForEver{1e6};
  std::atomic<int> sent = 0;
  SendQueue queue(10);
  queue.add(
      6, [&] { ++sent; }, kForEver);
  queue.await_room(4);
  EXPECT_EQ(sent, 0);
  EXPECT_FALSE(queue.reserve_all());
  queue.await_room(5);
  EXPECT_EQ(sent, 1);
  queue.add(
      1, [&] { ++sent; }, kForEver);
  queue.drain();
  EXPECT_EQ(sent, 2);
  EXPECT_TRUE(queue.reserve_all());
}

}  // namespace
}  // namespace farsolve::client
