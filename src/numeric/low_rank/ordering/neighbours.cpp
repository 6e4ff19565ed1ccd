#include "numeric/low_rank/ordering/neighbours.hpp"

#include "numeric/low_rank/ordering/tiling.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kRun = 64;
// A column is dense if its entries' mean is so near its largest, and it is so much heavier than the median
// one.
constexpr double kDenseMean = 1.0 / 16, kDenseOverMedian = 8;
constexpr int kVanishingExponent = -40;

[[gnu::always_inline]] inline float size_of(float x) { return std::abs(x); }
[[gnu::always_inline]] inline float size_of(std::complex<float> z) {
  return std::abs(z.real()) + std::abs(z.imag());
}

template <Scalar T>
FARSOLVE_VECTORIZED void largest_of_runs(std::span<const T> row, std::span<float> largest) {
  for (Index run = 0; run < std::ssize(largest); ++run) {
    std::int32_t bits = 0;
    for (Index j = 0; j < kRun; ++j) bits = std::max(bits, magnitude_bits(size_of(row[run * kRun + j])));
    largest[run] = std::bit_cast<float>(bits);
  }
}

// At least kNeighbours entries reach the largest of the kNeighbours-th run, so few need a closer look.
template <Scalar T>
void select_largest(std::span<const T> row, std::span<Neighbour> found) {
  std::vector<float> largest(row.size() / kRun);
  largest_of_runs(row, largest);
  float threshold = std::numeric_limits<float>::min();
  if (std::vector<float> sorted = largest; std::ssize(sorted) >= kNeighbours) {
    std::ranges::nth_element(sorted, sorted.begin() + kNeighbours - 1, std::greater{});
    threshold = std::max(threshold, sorted[kNeighbours - 1]);
  }
  std::vector<Neighbour> candidates;
  for (Index run = 0; run < std::ssize(largest); ++run) {
    for (Index j = run * kRun; largest[run] >= threshold && j < (run + 1) * kRun; ++j) {
      if (size_of(row[j]) >= threshold) candidates.push_back({std::int32_t(j), size_of(row[j])});
    }
  }
  if (candidates.size() < found.size()) candidates.resize(found.size(), {0, 0});
  const auto larger = [](const Neighbour& a, const Neighbour& b) {
    return a.magnitude != b.magnitude ? a.magnitude > b.magnitude : a.column < b.column;
  };
  std::ranges::nth_element(candidates, candidates.begin() + kNeighbours - 1, larger);
  std::copy_n(candidates.begin(), kNeighbours, found.begin());
  std::ranges::sort(found, larger);
}

}  // namespace

Scaling scaling_for_search(const Equilibration& equilibration) {
  Scaling scaling = equilibration.scaling();
  const std::vector<double> norms = equilibration.column_norms();
  std::vector<double> sorted = norms;
  std::ranges::nth_element(sorted, sorted.begin() + std::ssize(norms) / 2);
  const double dense =
      std::max(kDenseMean * double(norms.size()), kDenseOverMedian * sorted[norms.size() / 2]);
  for (std::size_t j = 0; j < norms.size(); ++j) {
    if (norms[j] > dense) scaling.col_exponents[j] += kVanishingExponent;
  }
  return scaling;
}

NeighbourSearch::NeighbourSearch(const Scaling& scaling)
    : columns_(Tiling::natural(std::ssize(scaling.col_exponents), kAll).columns), rows_(scaling, columns_) {}

template <Entry E>
void NeighbourSearch::find(Index first_row, RowBlock<E> block, std::span<Neighbour> found) const {
  require(std::ssize(found) == block.rows * kNeighbours, "there is room for every row's neighbours");
  std::vector<LowPrecision<E>> row(round_up(block.n, kRun));
  for (Index i = 0; i < block.rows; ++i) {
    rows_.fill<E>(first_row + i, block.row(i), std::span(row).first(block.n));
    select_largest<LowPrecision<E>>(row, found.subspan(i * kNeighbours, kNeighbours));
  }
}

#define INSTANTIATE(E) template void NeighbourSearch::find<E>(Index, RowBlock<E>, std::span<Neighbour>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
