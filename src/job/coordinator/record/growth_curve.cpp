#include "job/coordinator/record/growth_curve.hpp"

namespace farsolve::job {

void note_growth(pb::GrowthCurve& curve, Index step, Index steps, const lu::Growth& growth) {
  if (step == 0 || growth.max_u == 0) return;
  const auto stretch_of = [stride = ceil_div(steps, kMostCurvePoints)](Index one) {
    return ceil_div(one, stride);
  };
  // A new epoch has not yet heard from every worker.
  lu::Growth so_far = growth;
  auto& points = *curve.mutable_points();
  for (const pb::GrowthCurve::Point& point : points) {
    if (point.step() <= step) so_far.include({point.max_u(), point.max_multiplier()});
  }
  while (!points.empty() && stretch_of(points.rbegin()->step()) >= stretch_of(step)) points.RemoveLast();
  pb::GrowthCurve::Point& point = *points.Add();
  point.set_step(step);
  point.set_max_u(float(so_far.max_u));
  point.set_max_multiplier(float(so_far.max_multiplier));
}

}  // namespace farsolve::job
