#include "codec/strips/choice.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "codec/order/spread.hpp"
#include "codec/strips/cpu_time.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kRowsCompared = 48, kColumnsCompared = 16;
// Of the squared cosine. Random columns reach about 0.4, and neighbours in a body over 0.9.
constexpr float kAlike = 0.7f;
constexpr float kLargestCounted = 8;  // times the row's usual size

constexpr Index kTrialStrips = 4, kTrialStripsReadWhole = 2, kTrialTiles = 12;
constexpr double kWorthCoding = 0.85;
// At both ends, with digests, TLS, the second copy and parity.
constexpr double kCpuSecondsOfAByte = 4e-9;

// Less than this is only on its way.
constexpr double kIdleShare = 1. / 8, kFullShare = 15. / 16;

// The real parts of a row about their median, in units of their usual deviation, so that no row outweighs the
// others.
std::vector<float> standardised(std::span<const double> row, Index parts) {
  const Index n = std::ssize(row) / parts;
  const auto median_of = [&](const auto& value_of) {
    std::vector<double> some;
    for (const Index j : spread(n, 255)) {
      if (const double x = row[j * parts]; x != 0 && std::isfinite(x)) some.push_back(value_of(x));
    }
    std::ranges::sort(some);
    return some.empty() ? 0 : some[some.size() / 2];
  };
  const double middle = median_of([](double x) { return x; });
  const double unit = median_of([&](double x) { return std::abs(x - middle); });
  std::vector<float> result(n);
  for (Index j = 0; unit > 0 && j < n; ++j) {
    const double x = row[j * parts] == 0 ? 0 : (row[j * parts] - middle) / unit;
    result[j] = std::isfinite(x) ? float(std::clamp<double>(x, -kLargestCounted, kLargestCounted)) : 0;
  }
  return result;
}

}  // namespace

bool has_like_columns(const Entries& entries, const Threads& threads) {
  const Index n = entries.cols(), parts = numbers_per_entry(entries.dtype());
  const std::vector<Index> sampled = spread(entries.rows(), kRowsCompared), all = spread(n, n);
  std::vector<std::vector<float>> rows(sampled.size());
  threads(std::ssize(sampled), [&](Index s) {
    std::vector<double> row(n * parts);
    entries.read(std::span(sampled).subspan(s, 1), all, row);
    rows[s] = standardised(row, parts);
  });
  std::vector<float> squares(n), products(n);
  for (const std::vector<float>& row : rows) {
    for (Index j = 0; j < n; ++j) squares[j] += row[j] * row[j];
  }
  const std::vector<Index> compared = spread(n, kColumnsCompared);
  const auto has_a_like = [&](Index own) {
    std::ranges::fill(products, 0);
    for (const std::vector<float>& row : rows) {
      const float factor = row[own];
      for (Index j = 0; j < n; ++j) products[j] += factor * row[j];
    }
    return std::ranges::any_of(all, [&](Index j) {
      return j != own && products[j] * products[j] > kAlike * squares[own] * squares[j];
    });
  };
  return 3 * std::ranges::count_if(compared, has_a_like) >= std::ssize(compared);
}

bool Trial::is_worth_coding() const { return plain_bytes < kWorthCoding * bytes_without; }

Effort Trial::cheapest() const {
  return extra_cpu_s < (bytes_without - plain_bytes) * kCpuSecondsOfAByte ? Effort::plain : Effort::none;
}

Trial try_coding(const Entries& entries, const Order& rows, const Order& cols, const Threads& threads) {
  const std::vector<Index> strips =
      spread(rows.clusters(), entries.has_cheap_columns() ? kTrialStrips : kTrialStripsReadWhole);
  const Index parts = numbers_per_entry(entries.dtype());
  const Index tiles_of_each = kTrialTiles / std::ssize(strips);
  std::vector<Trial> each(strips.size());
  std::vector<double> raw_bytes(strips.size());
  threads(std::ssize(strips), [&](Index s) {
    const std::span<const Index> of_strip = rows.cluster(strips[s]);
    const std::vector<Index> clusters = spread(cols.clusters(), tiles_of_each, s * tiles_of_each);
    std::vector<Index> wanted;
    for (const Index k : clusters) std::ranges::copy(cols.cluster(k), std::back_inserter(wanted));
    std::vector<double> numbers(of_strip.size() * wanted.size() * parts);
    entries.read(of_strip, wanted, numbers);
    const ConstTile all{
        numbers.data(), {std::ssize(of_strip), std::ssize(wanted), parts}, std::ssize(wanted) * parts};
    Encoder encoder;
    for (Index first = 0; const Index k : clusters) {
      const ConstTile tile = all.block(0, first, all.shape.rows, std::ssize(cols.cluster(k)));
      if (first == 0) encoder.encode(tile);  // an encoder's first tile also pays for its memory
      const double start = thread_cpu_s();
      each[s].bytes_without += double(encoder.encode(tile, Effort::none).size());
      const double middle = thread_cpu_s();
      each[s].plain_bytes += double(encoder.encode(tile, Effort::plain).size());
      each[s].extra_cpu_s += (thread_cpu_s() - middle) - (middle - start);
      first += tile.shape.cols;
    }
    raw_bytes[s] = double(all.shape.raw_bytes());
  });
  const double raw = std::reduce(raw_bytes.begin(), raw_bytes.end());
  Trial mean{};
  for (const Trial& one : each) {
    mean.plain_bytes += one.plain_bytes / raw, mean.bytes_without += one.bytes_without / raw;
    mean.extra_cpu_s += one.extra_cpu_s / raw;
  }
  return mean;
}

Effort effort_for(double backlog, Effort cheapest) {
  return backlog > kFullShare ? Effort::polished : backlog > kIdleShare ? Effort::plain : cheapest;
}

}  // namespace farsolve::codec
