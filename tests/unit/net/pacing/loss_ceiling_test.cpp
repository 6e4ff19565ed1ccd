#include "net/pacing/loss_ceiling.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace farsolve::net::pacing {
namespace {

constexpr double kSpeed = 125e6, kWanted = 25e6;
constexpr Seconds kDistance{0.03};

struct Outcome {
  double use = 0, lost = 0;
};

// A window that would like 0.2 s in flight, before a router that holds `queue`.
Outcome run(Seconds queue, double random_loss) {
  LossCeiling ceiling;
  double sent = 0, again = 0, use = 0;
  for (int round = 0; round < 1000; ++round) {
    const double in_flight = std::min(kWanted, ceiling.bytes());
    const double held = std::min(in_flight, kSpeed * (kDistance + queue).count());
    const double lost = 1 - held / in_flight * (1 - random_loss);
    ceiling.note_delivered(Bytes(in_flight), std::max(kDistance, Seconds(held / kSpeed)));
    ceiling.note_sent(Bytes(5 * in_flight), Bytes(5 * in_flight * lost));
    ceiling.end_round(kDistance);
    sent += in_flight, again += in_flight * lost, use += std::min(1.0, held / kSpeed / kDistance.count());
  }
  return {use / 1000, again / sent};
}

TEST(LossCeiling, KeepsALineWithAShortQueueFullAndWastesLittle) {
  const Outcome outcome = run(Seconds(0.02), 0);
  EXPECT_GT(outcome.use, 0.99);
  EXPECT_LT(outcome.lost, 0.03);
}

TEST(LossCeiling, EndsAFloodThatNoDelayShows) { EXPECT_LT(run(Seconds(0), 0).lost, 0.08); }

TEST(LossCeiling, LeavesRandomLossesToTcp) { EXPECT_GT(run(Seconds(0.2), 0.05).use, 0.98); }

}  // namespace
}  // namespace farsolve::net::pacing
