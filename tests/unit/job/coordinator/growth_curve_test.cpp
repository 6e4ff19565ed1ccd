#include "job/coordinator/record/growth_curve.hpp"

#include <gtest/gtest.h>

namespace farsolve::job {
namespace {

pb::GrowthCurve rising_curve(Index until, Index steps) {
  pb::GrowthCurve curve;
  for (Index step = 0; step <= until; ++step) note_growth(curve, step, steps, {double(step), 1});
  return curve;
}

TEST(GrowthCurve, StaysSmallAndSpansAllStepsHoweverManyThereAre) {
  for (const Index steps : {1, 63, 64, 65, 1500, 100'000}) {
    const pb::GrowthCurve curve = rising_curve(steps, steps);
    EXPECT_LE(curve.points_size(), kMostCurvePoints);
    EXPECT_GE(curve.points_size(), std::min(steps, kMostCurvePoints / 2));
    EXPECT_EQ(curve.points().rbegin()->step(), steps);
    for (const auto& point : curve.points()) EXPECT_EQ(point.max_u(), point.step());
  }
}

TEST(GrowthCurve, GoesBackWithARecoveryAndKeepsWhatWasKnownByThen) {
  pb::GrowthCurve curve = rising_curve(30, 60);
  note_growth(curve, 20, 60, {2, 1});
  EXPECT_EQ(curve.points_size(), 20);
  EXPECT_EQ(curve.points().rbegin()->max_u(), 20);
}

}  // namespace
}  // namespace farsolve::job
