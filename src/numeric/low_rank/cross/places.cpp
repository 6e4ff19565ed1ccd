#include "numeric/low_rank/cross/places.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::numeric::low_rank {
namespace {

// Its square is in range.
constexpr double kFarthest = 1e100;
// A cut may move by one part in so many of a cluster, to where it finds a gap. A node on an interface has a
// dozen unknowns.
constexpr Index kWidthPerShift = 64, kLeastShift = 12;
// Cuts lean a little. Rounding errors alone would otherwise decide the sides of a face that lies in one.
constexpr Point kLeaning{1, 0.0093, 0.0031};

struct Keyed {
  double key;
  Index unknown;

  bool operator<(const Keyed& other) const {
    return key < other.key || (key == other.key && unknown < other.unknown);
  }
};

void include(Box& box, const Point& point) {
  for (int axis = 0; axis < 3; ++axis)
    box.low[axis] = std::min(box.low[axis], point[axis]),
    box.high[axis] = std::max(box.high[axis], point[axis]);
}

void key_by_longest_side(std::span<const Point> points, std::span<Keyed> some) {
  Box box{points[some[0].unknown], points[some[0].unknown]};
  for (const Keyed& one : some) include(box, points[one.unknown]);
  const int longest =
      std::ranges::max(std::array{0, 1, 2}, {}, [&](int axis) { return box.high[axis] - box.low[axis]; });
  Point direction;
  for (int k = 0; k < 3; ++k) direction[(longest + k) % 3] = kLeaning[k];
  for (Keyed& one : some) {
    const Point& point = points[one.unknown];
    one.key = direction[0] * point[0] + direction[1] * point[1] + direction[2] * point[2];
  }
}

// Puts the smaller keys first. Returns where the widest gap is, within `shift` of `middle`.
Index cut(std::span<Keyed> some, Index middle, Index shift) {
  const auto first = some.begin() + middle - shift - 1, last = some.begin() + middle + shift;
  std::nth_element(some.begin(), first, some.end());
  std::nth_element(first, last, some.end());
  std::sort(first, last);
  const auto gap_before = [&](Index k) { return some[k].key - some[k - 1].key; };
  Index best = middle;
  for (Index k = middle - shift; k <= middle + shift; ++k) best = gap_before(k) > gap_before(best) ? k : best;
  return best;
}

}  // namespace

// A sample would show a place that has a cluster's worth.
bool are_usable(std::span<const Point> points, Index width) {
  constexpr Index kMostAtOnePlace = 64, kSeenOfCluster = 16;
  for (const Point& point : points) {
    if (!std::ranges::all_of(point, [](double x) { return std::abs(x) < kFarthest; })) return false;
  }
  std::vector<Point> sample;
  for (Index i = 0; i < std::ssize(points); i += std::max(width, kMostAtOnePlace) / kSeenOfCluster)
    sample.push_back(points[i]);
  std::ranges::sort(sample);
  for (Index i = kSeenOfCluster; i < std::ssize(sample); ++i) {
    if (sample[i] == sample[i - kSeenOfCluster]) return false;
  }
  return !points.empty();
}

Box Box::around(std::span<const Point> points, std::span<const Index> unknowns) {
  Box box{points[unknowns[0]], points[unknowns[0]]};
  for (const Index unknown : unknowns) include(box, points[unknown]);
  return box;
}

double Box::diameter() const { return Box{low, low}.distance_to({high, high}); }

double Box::distance_to(const Box& other) const {
  double square = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double gap = std::max({0.0, other.low[axis] - high[axis], low[axis] - other.high[axis]});
    square += gap * gap;
  }
  return std::sqrt(square);
}

std::vector<std::vector<Index>> clusters_of(std::span<const Point> points, Index width) {
  const Index n = std::ssize(points), count = ceil_div(n, width), usual = n / count;
  const Index shift = std::min(std::max(usual / kWidthPerShift, kLeastShift), usual / 8);
  std::vector<Keyed> all(n);
  for (Index i = 0; i < n; ++i) all[i].unknown = i;
  std::vector<Index> starts(count + 1);
  starts[count] = n;
  const auto bisect = [&](const auto& again, Index first, Index end) -> void {
    if (end - first == 1) return;
    const auto some = std::span(all).subspan(starts[first], starts[end] - starts[first]);
    const Index middle = (first + end) / 2;
    key_by_longest_side(points, some);
    starts[middle] = starts[first] + cut(some, middle * n / count - starts[first], shift);
    again(again, first, middle), again(again, middle, end);
  };
  bisect(bisect, 0, count);
  std::vector<std::int32_t> cluster_of(n);
  for (Index cluster = 0; cluster < count; ++cluster) {
    for (Index k = starts[cluster]; k < starts[cluster + 1]; ++k) cluster_of[all[k].unknown] = int(cluster);
  }
  std::vector<std::vector<Index>> clusters(count);
  for (Index i = 0; i < n; ++i) clusters[cluster_of[i]].push_back(i);
  return clusters;
}

}  // namespace farsolve::numeric::low_rank
