#include "bench/model/sharing.hpp"

#include <algorithm>

namespace farsolve::bench {
namespace {

constexpr double kNothing = 1e-9;

void share_from(Index first_resource, std::vector<Activity*> rising) {
  if (rising.empty()) return;
  const Index resources = std::ssize(rising[0]->needs);
  std::vector<double> left(resources, 1);
  for (Activity* activity : rising) activity->pace = 0;
  while (!rising.empty()) {
    std::vector<double> wanted(resources);
    double step = 1;
    for (const Activity* activity : rising) {
      step = std::min(step, activity->most_pace - activity->pace);
      for (Index i = first_resource; i < resources; ++i) wanted[i] += activity->needs[i];
    }
    for (Index i = 0; i < resources; ++i) step = wanted[i] > 0 ? std::min(step, left[i] / wanted[i]) : step;
    for (Index i = 0; i < resources; ++i) left[i] -= step * wanted[i];
    for (Activity* activity : rising) activity->pace += step;
    std::erase_if(rising, [&](const Activity* activity) {
      bool stopped = activity->pace > activity->most_pace - kNothing;
      for (Index i = 0; i < resources; ++i) stopped |= activity->needs[i] > 0 && left[i] < kNothing;
      return stopped;
    });
  }
}

}  // namespace

Activity::Activity(const std::vector<Seconds>& use, Seconds least_length)
    : length(std::max(least_length, std::ranges::max(use))) {
  for (const Seconds each : use) needs.push_back(each / length);
}

void share(std::span<Activity* const> activities) { share_from(0, {activities.begin(), activities.end()}); }

void serve_in_order(std::span<Activity* const> uploads, Index cores) {
  std::vector<double> left(cores, 1);
  for (Activity* upload : uploads) upload->most_pace = 1;
  for (Activity* upload : uploads) {
    for (Index i = 0; i < cores; ++i) {
      if (upload->needs[i] > 0) upload->most_pace = std::min(upload->most_pace, left[i] / upload->needs[i]);
    }
    share_from(cores, {uploads.begin(), uploads.end()});
    for (Index i = 0; i < cores; ++i) left[i] = std::max(0.0, left[i] - upload->pace * upload->needs[i]);
  }
}

void hold_up(Activity& solve, std::span<Activity* const> all, std::span<const Index> cores) {
  double used = 0;
  for (const Activity* other : all) {
    for (const Index core : cores) used += other == &solve ? 0 : other->pace * other->needs[core];
  }
  solve.most_pace = 1 / (1 + used / cores.size());
}

}  // namespace farsolve::bench
