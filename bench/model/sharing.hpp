#pragma once

#include <span>
#include <vector>

#include "core/units.hpp"

// How things that go on at once share cores and links.
namespace farsolve::bench {

struct Activity {
  Activity() = default;
  // Given the time that it needs of each resource.
  Activity(const std::vector<Seconds>& use, Seconds least_length);

  Seconds length{};           // with the cluster to itself
  std::vector<double> needs;  // of each resource, at that pace
  double most_pace = 1, pace = 0, done = 0;
};

// Raises all paces together, and stops each when a resource that it needs is used up.
void share(std::span<Activity* const> activities);

// Limits the uploads so that each gets only what the earlier ones leave of the first `cores` resources. They
// share the links equally, since no worker can tell who is behind which.
void serve_in_order(std::span<Activity* const> uploads, Index cores);

// A solve waits its turn whenever it wants one of these cores, long before they are used up. The others are
// taken at their latest paces.
void hold_up(Activity& solve, std::span<Activity* const> all, std::span<const Index> cores);

}  // namespace farsolve::bench
