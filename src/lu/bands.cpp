#include "lu/bands.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace farsolve::lu {
namespace {

// The last band can be gathered only when the factorisation is over, so it is this much of another.
constexpr double kLastBand = 0.55;
// Where workers pause, a wait for all of them costs about as much as this many waits for one.
constexpr Index kSlabsWorthABand = 30;
// Within these bounds a band has more slabs than memory demands, to gather and solve it in parallel.
constexpr Index kSlabsForSpeed = 8;
constexpr Index kNarrowSlab = 1024;
constexpr Bytes kNegligibleMemory = 48 * kMiB;

using Sites = std::map<SiteId, std::vector<WorkerId>>;

struct Shape {
  Index bands;
  Index slabs;  // of each
};

// Low precision needs more solves and has memory to spare, so it gets fewer bands.
Shape choose_shape(const Layout& layout, Index workers, Index sites, Bytes scalar_bytes, Bytes full_bytes) {
  const bool low = scalar_bytes < full_bytes;
  const double n = layout.n(), fp64_share = n * n * full_bytes / workers;
  const double room = kNegligibleMemory + fp64_share / (low ? 2 : 4);
  for (Index bands = low ? 3 : 4; bands < layout.steps(); ++bands) {
    const double side = n / (bands - 1 + kLastBand), bytes = side * side * scalar_bytes;
    const Index for_speed =
        std::min(std::clamp<Index>(side / kNarrowSlab, 2, kSlabsForSpeed), workers / std::max(bands, sites));
    const Index slabs = std::max<Index>({1, for_speed, Index(std::ceil(bytes / room))});
    const bool fits = bytes / slabs * ceil_div(bands * slabs, workers) <= room;
    if (fits && slabs <= kSlabsWorthABand) return {bands, slabs};
  }
  return {layout.steps(), 1};
}

// Nobody gets a second slab before all have one. A band stays in one site while that has workers left.
void choose_owners(std::vector<Slab>& slabs, const Sites& sites) {
  Sites unused;
  auto site = unused.end();
  for (Slab& slab : slabs) {
    if (unused.empty()) unused = sites;
    if (site == unused.end() || slab.columns.first == slab.band.first)
      site = std::ranges::max_element(unused, {}, [](const auto& entry) { return entry.second.size(); });
    slab.owner = site->second.back();
    site->second.pop_back();
    if (site->second.empty()) unused.erase(std::exchange(site, unused.end()));
  }
}

}  // namespace

BandPlan::BandPlan(const Layout& layout, const Placement& placement, Bytes scalar_bytes, Bytes full_bytes) {
  const std::set<WorkerId> holders(placement.holders.begin(), placement.holders.end());
  workers.assign(holders.begin(), holders.end());
  Sites sites;
  for (const WorkerId worker : workers) sites[placement.seats[worker].site].push_back(worker);

  const Shape shape = choose_shape(layout, std::ssize(workers), std::ssize(sites), scalar_bytes, full_bytes);
  const auto stretch = [&](Index first_step, Index end_step) {
    return Stretch{first_step, end_step, layout.first_col(first_step), layout.first_col(end_step)};
  };
  const auto first_step_of = [&](Index band) {
    return std::min<Index>(layout.steps(), band * layout.steps() / (shape.bands - 1 + kLastBand));
  };
  for (Index number = 0; number < shape.bands; ++number) {
    const Index first = first_step_of(number), steps = first_step_of(number + 1) - first;
    const Index count = std::min(shape.slabs, steps);
    for (Index i = 0; i < count; ++i) {
      slabs.push_back({.band = stretch(first, first + steps),
                       .columns = stretch(first + i * steps / count, first + (i + 1) * steps / count)});
    }
  }
  choose_owners(slabs, sites);
}

}  // namespace farsolve::lu
