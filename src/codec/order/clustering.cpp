// Planes cut the points into clusters, along gaps that two means find. Then members move to nearer clusters,
// and each cluster is halved a few times.
#include "codec/order/clustering.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "codec/order/spread.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kSmallestPart = 64;
constexpr Index kMostUneven = 4;  // each side of a cut has at least one member in so many
constexpr int kPowerSteps = 4, kMeansSteps = 8, kRegroupings = 2;
constexpr Index kRivals = 16, kSmallestKept = 128;

using Vector = std::vector<float>;

FARSOLVE_VECTORIZED float dot(const float* x, const Vector& y) {
  float lanes[Points::kLanes] = {};
  for (Index k = 0; k < std::ssize(y); k += Points::kLanes) {
    for (Index l = 0; l < Points::kLanes; ++l) lanes[l] += x[k + l] * y[k + l];
  }
#pragma GCC unroll 4
  for (Index half = Points::kLanes / 2; half > 0; half /= 2) {
    for (Index l = 0; l < half; ++l) lanes[l] += lanes[l + half];
  }
  return lanes[0];
}

FARSOLVE_VECTORIZED void add(float factor, const float* x, Vector& to) {
  for (Index k = 0; k < std::ssize(to); ++k) to[k] += factor * x[k];
}

// Members in the order of their places along an axis. Equal ones stay in the user's order.
using Line = std::vector<std::pair<float, Index>>;

Line line_up(const Points& points, std::span<const Index> members, const Vector& axis) {
  Line line;
  line.reserve(members.size());
  for (const Index member : members) {
    // The points outgrow the cache, and the processor cannot foresee the next.
    for (Index k = 0; line.size() + 2 < members.size() && k < points.dimension(); k += Points::kLanes)
      __builtin_prefetch(points[members[line.size() + 2]] + k);
    line.emplace_back(dot(points[member], axis), member);
  }
  std::ranges::sort(line);
  return line;
}

std::vector<Index> sample_of(std::span<const Index> members, Index most) {
  std::vector<Index> sample = spread(std::ssize(members), most);
  for (Index& place : sample) place = members[place];
  return sample;
}

// By the power method, from the point that is furthest from the mean.
Vector principal_axis(const Points& points, std::span<const Index> sample) {
  Vector mean(points.dimension()), axis = mean, offset;
  for (const Index member : sample) add(1.f / std::ssize(sample), points[member], mean);
  float furthest = 0;
  for (const Index member : sample) {
    offset = mean, add(-1, points[member], offset);
    if (const float distance = dot(offset.data(), offset); distance > furthest)
      furthest = distance, axis = offset;
  }
  for (int step = 0; step < kPowerSteps; ++step) {
    const float centre = dot(mean.data(), axis), length = std::sqrt(dot(axis.data(), axis)) + 1e-20f;
    Vector next(points.dimension());
    float total = 0;
    for (const Index member : sample) {
      const float along = (dot(points[member], axis) - centre) / length;
      add(along, points[member], next), total += along;
    }
    add(-total, mean.data(), next);
    axis = std::move(next);
  }
  return axis;
}

// The cut that leaves the least variance on its two sides, with at least `least` members on each.
Index best_cut(const Line& line, Index least) {
  const Index n = std::ssize(line);
  double total = 0, before = 0, best = 0;
  for (const auto& [place, member] : line) total += place - line[0].first;
  Index cut = n / 2;
  for (Index k = 1; k <= n - least; ++k) {
    before += line[k - 1].first - line[0].first;
    const double gap = total * k / n - before, gain = gap * gap / (double(k) * (n - k));
    if (k >= least && gain > best) best = gain, cut = k;
  }
  return cut;
}

Vector axis_between_two_means(const Points& points, std::span<const Index> sample, Index least) {
  Vector axis = principal_axis(points, sample);
  for (int step = 0; step < kMeansSteps; ++step) {
    const Line line = line_up(points, sample, axis);
    const Index n = std::ssize(line), cut = best_cut(line, least);
    std::ranges::fill(axis, 0);
    for (Index k = 0; k < n; ++k) add(k < cut ? -1.f / cut : 1.f / (n - cut), points[line[k].second], axis);
  }
  return axis;
}

void take_order(const Line& line, std::span<Index> members) {
  std::ranges::transform(line, members.begin(), [](const auto& entry) { return entry.second; });
}

// Puts one side first, and returns its size.
Index cut_at_gap(const Points& points, std::span<Index> members) {
  const std::vector<Index> sample = sample_of(members, kClusterSize);
  const Line line =
      line_up(points, members, axis_between_two_means(points, sample, std::ssize(sample) / kMostUneven));
  take_order(line, members);
  return best_cut(line, std::ssize(line) / kMostUneven);
}

void halve(const Points& points, std::span<Index> members) {
  if (std::ssize(members) < 2 * kSmallestPart) return void(std::ranges::sort(members));
  take_order(line_up(points, members, principal_axis(points, sample_of(members, 128))), members);
  halve(points, members.first(members.size() / 2));
  halve(points, members.subspan(members.size() / 2));
}

using Cluster = std::vector<Index>;

std::vector<Cluster> cut_down(const Points& points, std::vector<Cluster> clusters, const Threads& threads) {
  const auto is_too_large = [](const Cluster& members) { return std::ssize(members) > kLargestCluster; };
  while (std::ranges::any_of(clusters, is_too_large)) {
    std::vector<Cluster> next(2 * clusters.size());
    threads(std::ssize(clusters), [&](Index k) {
      Cluster& members = next[2 * k] = std::move(clusters[k]);
      if (!is_too_large(members)) return;
      const Index cut = cut_at_gap(points, members);
      next[2 * k + 1].assign(members.begin() + cut, members.end());
      members.resize(cut), members.shrink_to_fit();
    });
    std::erase(next, Cluster());
    clusters = std::move(next);
  }
  return clusters;
}

// One step of Lloyd's: each member joins the nearest centre of those around its own. A cut near the top may
// have left part of a face among strangers.
std::vector<Cluster> regroup(const Points& points, const std::vector<Cluster>& clusters,
                             const Threads& threads) {
  const Index count = std::ssize(clusters);
  std::vector<Vector> centres(count, Vector(points.dimension()));
  Vector halves(count);
  threads(count, [&](Index k) {
    for (const Index member : clusters[k]) add(1.f / std::ssize(clusters[k]), points[member], centres[k]);
    halves[k] = dot(centres[k].data(), centres[k]) / 2;
  });
  // Half the square of the distance, less a term that depends only on x.
  const auto remoteness = [&](const float* x, Index k) { return halves[k] - dot(x, centres[k]); };
  std::vector<Index> home(points.count());
  threads(count, [&](Index k) {
    Line rivals;
    for (Index other = 0; other < count; ++other) {
      if (std::ssize(clusters[other]) >= kSmallestKept)
        rivals.emplace_back(other == k ? -INFINITY : remoteness(centres[k].data(), other), other);
    }
    std::ranges::sort(rivals);
    rivals.resize(std::min(std::ssize(rivals), kRivals));
    for (const Index member : clusters[k]) {
      float least = INFINITY;
      home[member] = k;
      for (const auto& [unused, other] : rivals) {
        if (const float own = remoteness(points[member], other); own < least)
          least = own, home[member] = other;
      }
    }
  });
  std::vector<Cluster> next(count);
  for (Index member = 0; member < points.count(); ++member) next[home[member]].push_back(member);
  std::erase(next, Cluster());
  return next;
}

}  // namespace

Order cluster(const Points& points, const Threads& threads) {
  std::vector<Cluster> clusters(1, Cluster(points.count()));
  std::iota(clusters[0].begin(), clusters[0].end(), 0);
  clusters = cut_down(points, std::move(clusters), threads);
  for (int step = 0; step < kRegroupings; ++step)
    clusters = cut_down(points, regroup(points, clusters, threads), threads);
  threads(std::ssize(clusters), [&](Index k) { halve(points, clusters[k]); });
  std::vector<Index> members, sizes;
  for (const Cluster& one : clusters)
    members.insert(members.end(), one.begin(), one.end()), sizes.push_back(std::ssize(one));
  return Order::of(std::move(members), sizes).value();
}

}  // namespace farsolve::codec
