#include "net/paths/link_gauge.hpp"

#include <gtest/gtest.h>

namespace farsolve::net {
namespace {

// The link carries that rate for a second, and then falls silent.
Seconds until_dead(double bytes_per_s, Bytes in_flight) {
  constexpr Seconds kLook{0.2};
  Instant at{};
  LinkGauge gauge({}, at);
  LinkGauge::Load load;
  load.bytes_per_s = bytes_per_s, load.in_flight = in_flight;
  Carriage probe;
  probe.least_round_trip = probe.round_trip = Seconds(0.04);
  for (int look = 0; look < 5; ++look) gauge.note(load, {&probe, 1}, at += kLook);
  load.bytes_per_s = 0;
  while (!gauge.is_dead() && probe.silence < Seconds(60)) {
    probe.silence += kLook;
    gauge.note(load, {&probe, 1}, at += kLook);
  }
  return probe.silence;
}

TEST(LinkGauge, GivesAnOverrunLinkLongerBeforeItCallsItDead) {
  EXPECT_LT(until_dead(100e6, kMiB), Seconds(1));
  EXPECT_LT(until_dead(1e3, 100), Seconds(1));
  EXPECT_LT(until_dead(250e3, 10 * kKiB), Seconds(1)) << "lightly used";
  EXPECT_GT(until_dead(250e3, 64 * kKiB), Seconds(5));
  EXPECT_LT(until_dead(250e3, 64 * kKiB), Seconds(10));
}

}  // namespace
}  // namespace farsolve::net
