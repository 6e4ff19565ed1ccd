#include "client/http/liveness.hpp"

#include <gtest/gtest.h>

namespace farsolve::client {
namespace {

class PausedWorker : public testing::Test {
 protected:
  bool is_alive(Seconds timeout) {
    return liveness.is_alive(timeout, [&] { return ++checks, timeout > Seconds(4); });
  }

  Liveness liveness{Seconds(3600)};
  Index checks = 0;
};

TEST_F(PausedWorker, IsNotGivenUpByAPatientRequestBecauseAnImpatientOneDid) {
  EXPECT_FALSE(is_alive(Seconds(1.5)));
  EXPECT_TRUE(is_alive(Seconds(6)));
}

TEST_F(PausedWorker, IsCheckedOnceForAllWhoWouldWaitNoLonger) {
  for (const double timeout_s : {3.0, 3.0, 1.5}) EXPECT_FALSE(is_alive(Seconds(timeout_s)));
  EXPECT_EQ(checks, 1);
}

}  // namespace

}  // namespace farsolve::client
