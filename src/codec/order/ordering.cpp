#include "codec/order/ordering.hpp"

#include <algorithm>
#include <cmath>

#include "codec/order/clustering.hpp"
#include "codec/order/spread.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kSamples = 384;
// A small matrix has fewer, so that its order costs less than its coding.
constexpr Index kFewestSamples = 64, kRowsPerSample = 8;
// The sampled columns lie in so many runs, each of which is a page or two of a row in a file.
constexpr Index kRuns = 32, kRunWidth = 512;

// The runs are spread over the columns' clusters, so that they meet every large region.
std::vector<Index> sample_columns(const Order& cols) {
  std::vector<Index> sample;
  for (const Index place : spread(cols.size(), kRuns)) {
    const Index first = cols.members()[place] / kRunWidth * kRunWidth;
    for (const Index k : spread(std::min(kRunWidth, cols.size() - first), kSamples / kRuns, place))
      sample.push_back(first + k);
  }
  std::ranges::sort(sample);
  sample.erase(std::unique(sample.begin(), sample.end()), sample.end());
  return sample;
}

// If row i and column i belong to one place in the body, the diagonal stands out in most sampled rows.
bool has_strong_diagonal(const Points& of_columns, std::span<const Index> sampled_rows) {
  const std::vector<Index> rivals = spread(of_columns.count(), 200);
  Index strong = 0;
  for (Index s = 0; s < std::ssize(sampled_rows); ++s) {
    const float own = std::abs(of_columns[sampled_rows[s]][s]);
    strong += std::ranges::count_if(rivals, [&](Index j) { return std::abs(of_columns[j][s]) >= own; }) <= 10;
  }
  return 2 * strong > std::ssize(sampled_rows);
}

Ordering from_sampled_rows(const Entries& entries, const Threads& threads) {
  const std::vector<Index> sample =
      spread(entries.rows(), std::clamp(entries.rows() / kRowsPerSample, kFewestSamples, kSamples));
  const Points points = Points::of_columns(entries, sample, threads);
  Order cols = cluster(points, threads);
  const bool alike = entries.rows() == entries.cols() && has_strong_diagonal(points, sample);
  return {alike ? cols : Order::natural(entries.rows()), std::move(cols)};
}

}  // namespace

Order order_of_columns(const Entries& rows, const Threads& threads) {
  return cluster(Points::of_columns(rows, spread(rows.rows(), kSamples), threads), threads);
}

Ordering find_ordering(const Entries& entries, const Threads& threads) {
  if (entries.rows() == 0 || entries.cols() == 0)
    return {Order::natural(entries.rows()), Order::natural(entries.cols())};
  Ordering ordering = from_sampled_rows(entries, threads);
  if (entries.has_cheap_columns())
    ordering.rows = cluster(Points::of_rows(entries, sample_columns(ordering.cols), threads), threads);
  return ordering;
}

}  // namespace farsolve::codec
