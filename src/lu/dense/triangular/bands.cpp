#include "lu/dense/triangular/bands.hpp"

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
// With so many workers, a wait for all costs half of that.
constexpr double kWorkersForHalfAWait = 20;
// The most that one slab takes of a triangle, however small, so that several owners gather it.
constexpr double kMostOfTriangle = 0.5;

using Sites = std::map<SiteId, std::vector<WorkerId>>;

struct Shape {
  Index bands;
  Index slabs;  // of each
};

// `room` is the elements that one worker may hold. Low precision needs more solves and has memory to spare,
// so it gets fewer bands.
Shape choose_shape(const Layout& layout, Index workers, Index sites, double room, bool low) {
  for (Index bands = low ? 3 : 4; bands < layout.steps(); ++bands) {
    const double side = layout.n() / (bands - 1 + kLastBand), elements = side * side;
    const Index for_speed =
        std::min(std::clamp<Index>(side / kNarrowSlab, 2, kSlabsForSpeed), workers / std::max(bands, sites));
    const Index slabs = std::max<Index>({1, for_speed, Index(std::ceil(elements / room))});
    const bool fits = elements / slabs * ceil_div(bands * slabs, workers) <= room;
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

StepRange stretch(const Layout& layout, Index first_step, Index end_step) {
  return {first_step, end_step, layout.first_col(first_step), layout.first_col(end_step)};
}

std::vector<StepRange> cut_into_bands(const Layout& layout, Index count) {
  std::vector<StepRange> bands;
  for (Index number = 1, first = 0; number <= count; ++number) {
    const Index end = std::min<Index>(layout.steps(), number * layout.steps() / (count - 1 + kLastBand));
    if (end > first) bands.push_back(stretch(layout, std::exchange(first, end), end));
  }
  return bands;
}

std::vector<Slab> whole_slabs(const Layout& layout, Shape shape, const Sites& sites) {
  std::vector<Slab> slabs;
  for (const StepRange& band : cut_into_bands(layout, shape.bands)) {
    const Index first = band.first_step, steps = band.end_step - first, count = std::min(shape.slabs, steps);
    for (Index i = 0; i < count; ++i)
      slabs.push_back({band, stretch(layout, first + i * steps / count, first + (i + 1) * steps / count)});
  }
  choose_owners(slabs, sites);
  return slabs;
}

// Each is as wide as fits, and at least a step.
void cut_triangle(const Layout& layout, StepRange band, Triangle triangle, double room,
                  std::vector<Slab>& slabs) {
  const double most = std::min(room, kMostOfTriangle * band.size() * band.size() / 2);
  const auto slab = [&](Index first, Index end) { return Slab{band, stretch(layout, first, end), triangle}; };
  for (Index first = band.first_step, end = first + 1; first < band.end_step; first = end++) {
    while (end < band.end_step && slab(first, end + 1).elements() <= most) ++end;
    slabs.push_back(slab(first, end));
  }
}

bool fit(const std::vector<Slab>& slabs, double room) {
  std::map<WorkerId, Index> held;
  return std::ranges::all_of(slabs,
                             [&](const Slab& slab) { return (held[slab.owner] += slab.elements()) <= room; });
}

// The cut with which a solve waits least for paused workers, or nothing if none fits. One band is not tried,
// since none of it could be gathered beside the factorisation.
std::vector<Slab> triangular_slabs(const Layout& layout, Index workers, const Sites& sites, double room) {
  const double wait_for_all = kSlabsWorthABand * workers / (workers + kWorkersForHalfAWait);
  std::vector<Slab> best;
  double least_waits = HUGE_VAL;
  for (Index bands = 2; bands <= layout.steps() && (bands - 1) * wait_for_all < least_waits; ++bands) {
    std::vector<Slab> slabs;
    for (const StepRange& band : cut_into_bands(layout, bands)) {
      for (const Triangle triangle : {Triangle::lower, Triangle::upper})
        cut_triangle(layout, band, triangle, room, slabs);
    }
    choose_owners(slabs, sites);
    const double waits = (bands - 1) * wait_for_all + slabs.size() / 2.0;
    if (waits >= least_waits || !fit(slabs, room)) continue;
    best = std::move(slabs);
    least_waits = waits;
  }
  return best;
}

}  // namespace

StepRange Slab::rows() const {
  const StepRange &top = only == Triangle::lower ? columns : band,
                  &bottom = only == Triangle::upper ? columns : band;
  return {top.first_step, bottom.end_step, top.first, bottom.end};
}

BandPlan::BandPlan(const Layout& layout, const Placement& placement, Bytes scalar_bytes, Bytes full_bytes) {
  const std::set<WorkerId> holders(placement.holders.begin(), placement.holders.end());
  workers.assign(holders.begin(), holders.end());
  Sites sites;
  for (const WorkerId worker : workers) sites[placement.worker_slots[worker].site].push_back(worker);

  const bool low = scalar_bytes < full_bytes;
  const Index count = std::ssize(workers);
  const double n = layout.n(), fp64_share = n * n * full_bytes / count;
  const double room = (kNegligibleMemory + fp64_share / (low ? 2 : 4)) / scalar_bytes;
  if (layout.expects_pauses()) slabs = triangular_slabs(layout, count, sites, room);
  if (slabs.empty())
    slabs = whole_slabs(layout, choose_shape(layout, count, std::ssize(sites), room, low), sites);
}

}  // namespace farsolve::lu
