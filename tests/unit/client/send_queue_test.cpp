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

}  // namespace
}  // namespace farsolve::client
