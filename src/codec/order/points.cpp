// A coordinate is a high root of an entry, with its sign, or of its modulus, once the scales of its row and
// its column are gone. The root lets the many far entries count beside the few near ones (journal/3670).
// Until the scales are gone an entry is held as a *level*: its sign, and about 1023 + log2 of its size.
#include "codec/order/points.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kRowsAtOnce = 8, kPointsAtOnce = 2048, kPointsAhead = 16;
constexpr float kPower = 0.15f, kMostDeviation = 6;
// An exact zero tells of another region, or of a common plane, and so is not just a small entry.
constexpr float kZero = -0.1f;

// Not std::hypot, which would tie the library to a recent glibc.
double modulus_of(const double* entry) {
  const double x = std::abs(entry[0]), y = std::abs(entry[1]), larger = std::max(x, y);
  const double ratio = larger > 0 ? std::min(x, y) / larger : 0;
  return larger * std::sqrt(1 + ratio * ratio);
}

// Zero for zero, and for what is not a number.
[[gnu::always_inline]] inline float level_of(const double* entry, Dtype dtype) {
  const double size = dtype == pb::COMPLEX128 ? modulus_of(entry) : std::abs(entry[0]);
  const float level =
      std::isfinite(size) ? float(std::int32_t(std::bit_cast<std::int64_t>(size) >> 32)) * 0x1p-20f : 0;
  return dtype == pb::COMPLEX128 ? level : level * float(std::copysign(1., entry[0]));
}

// The inverse of that rough logarithm.
float two_to(float power) { return std::bit_cast<float>(std::int32_t((power + 127) * 0x1p23f)); }

FARSOLVE_VECTORIZED float sum(const float* x, Index n, bool squared) {
  float lanes[Points::kLanes] = {};
  for (Index k = 0; k < n; k += Points::kLanes) {
    for (Index l = 0; l < Points::kLanes; ++l) lanes[l] += squared ? x[k + l] * x[k + l] : x[k + l];
  }
  return std::accumulate(lanes, lanes + Points::kLanes, 0.f);
}

void make_unit(float* x, Index n) {
  const float factor = 1 / (std::sqrt(sum(x, n, true)) + 1e-30f);
  for (Index k = 0; k < n; ++k) x[k] *= factor;
}

// From levels, given each sample's mean level. The point's own scale is found twice: the second time, a
// penalty or a singular integral counts no more than a near entry.
FARSOLVE_VECTORIZED void take_roots(float* x, const std::vector<float>& means) {
  const Index d = std::ssize(means);
  float own = 0;
  const auto deviation = [&](Index s, float bound) {
    return std::min(std::max(std::abs(x[s]) - means[s] - own, -bound), bound);
  };
  for (const float bound : {4096.f, kMostDeviation}) {
    float totals[Points::kLanes] = {}, counts[Points::kLanes] = {};
    for (Index s = 0; s < d; s += Points::kLanes) {
      for (Index l = 0; l < Points::kLanes; ++l) {
        const float counted = x[s + l] != 0;
        totals[l] += counted * deviation(s + l, bound), counts[l] += counted;
      }
    }
    own += sum(totals, Points::kLanes, false) / std::max(sum(counts, Points::kLanes, false), 1.f);
  }
  for (Index s = 0; s < d; ++s)
    x[s] = float((x[s] > 0) - (x[s] < 0)) * two_to(deviation(s, kMostDeviation) * kPower);
}

void for_pieces(Index count, const Threads& threads,
                const std::function<void(Index first, Index end)>& body) {
  threads(ceil_div(count, kPointsAtOnce),
          [&](Index piece) { body(piece * kPointsAtOnce, std::min(count, (piece + 1) * kPointsAtOnce)); });
}

std::vector<Index> numbers(Index first, Index end) {
  std::vector<Index> all(end - first);
  std::iota(all.begin(), all.end(), first);
  return all;
}

}  // namespace

Points::Points(Index count, Index samples, const Threads& threads)
    : count_(count),
      dimension_(round_up(samples, kLanes)),
      coordinates_(Buffer::allocate(count_ * dimension_ * Bytes(sizeof(float)))) {
  for_pieces(count, threads, [&](Index first, Index end) { std::fill(point(first), point(end), 0); });
}

Points Points::of_columns(const Entries& entries, std::span<const Index> sampled_rows,
                          const Threads& threads) {
  const Dtype dtype = entries.dtype();
  const Index n = entries.cols(), parts = numbers_per_entry(dtype), samples = std::ssize(sampled_rows);
  const std::vector<Index> all = numbers(0, n);
  Points points(n, samples, threads);
  threads(ceil_div(samples, kRowsAtOnce), [&](Index piece) {
    const Index first = piece * kRowsAtOnce, count = std::min(kRowsAtOnce, samples - first);
    std::vector<double> rows(count * n * parts);
    entries.read(sampled_rows.subspan(first, count), all, rows);
    for (Index j = 0; j < n; ++j) {
      __builtin_prefetch(points.point(std::min(j + kPointsAhead, n - 1)) + first, 1);
      for (Index i = 0; i < count; ++i)
        points.point(j)[first + i] = level_of(&rows[(i * n + j) * parts], dtype);
    }
  });
  points.from_levels(threads);
  return points;
}

Points Points::of_rows(const Entries& entries, std::span<const Index> sampled_cols, const Threads& threads) {
  const Dtype dtype = entries.dtype();
  const Index parts = numbers_per_entry(dtype), samples = std::ssize(sampled_cols);
  Points points(entries.rows(), samples, threads);
  for_pieces(points.count(), threads, [&](Index first, Index end) {
    std::vector<double> block((end - first) * samples * parts);
    entries.read(numbers(first, end), sampled_cols, block);
    const double* entry = block.data();
    for (Index i = first; i < end; ++i) {
      for (Index j = 0; j < samples; ++j, entry += parts) points.point(i)[j] = level_of(entry, dtype);
    }
  });
  points.from_levels(threads);
  return points;
}

// For each coordinate, the mean size of those that are not zero after every point has been changed.
std::vector<float> Points::mean_of_nonzeros(const Threads& threads,
                                            const std::function<void(float*)>& change) {
  const Index d = dimension_, pieces = ceil_div(count_, kPointsAtOnce);
  std::vector<float> sums(pieces * d), counts(pieces * d), means(d);
  for_pieces(count_, threads, [&](Index first, Index end) {
    float *sum = &sums[first / kPointsAtOnce * d], *count = &counts[first / kPointsAtOnce * d];
    for (Index k = first; k < end; ++k) {
      float* x = point(k);
      change(x);
      for (Index s = 0; s < d; ++s) sum[s] += std::abs(x[s]), count[s] += x[s] != 0;
    }
  });
  for (Index s = 0; s < d; ++s) {
    double sum = 0, count = 0;
    for (Index piece = 0; piece < pieces; ++piece) sum += sums[piece * d + s], count += counts[piece * d + s];
    means[s] = count > 0 ? float(sum / count) : 1;
  }
  return means;
}

void Points::from_levels(const Threads& threads) {
  const Index d = dimension_;
  const std::vector<float> levels = mean_of_nonzeros(threads, [](float*) {});
  const std::vector<float> sizes = mean_of_nonzeros(threads, [&](float* x) {
    take_roots(x, levels);
    make_unit(x, d);
  });
  for_pieces(count_, threads, [&](Index first, Index end) {
    for (Index k = first; k < end; ++k) {
      float* x = point(k);
      for (Index s = 0; s < d; ++s) x[s] /= sizes[s];
      make_unit(x, d);
      for (Index s = 0; s < d; ++s) x[s] = x[s] == 0 ? kZero : x[s];
    }
  });
}

}  // namespace farsolve::codec
