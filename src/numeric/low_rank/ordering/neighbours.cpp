#include "numeric/low_rank/ordering/neighbours.hpp"

#include <cstring>

#include "core/vectorize.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// A *cell* is every kLanes-th entry of a run. Its maximum needs no shuffles, and adjacent entries, which are
// often large together, fall into different cells.
constexpr Index kLanes = 16, kRun = 128 * kLanes;
// A column is dense if its entries' mean is so near its largest, and it is so much heavier than the median
// one.
constexpr double kDenseMean = 1.0 / 8, kDenseOverMedian = 8;

// The product of two such powers of two is a normal number.
bool is_moderate(int exponent) { return std::abs(exponent) <= 500; }

[[gnu::always_inline]] inline double size_of(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double size_of(const Complex& z) {
  return std::abs(z.real()) + std::abs(z.imag());
}

template <Entry E>
FARSOLVE_VECTORIZED void largest_of_cells(const E* row, const double* factors, Index n,
                                          double* __restrict largest) {
  for (Index run = 0; run * kRun < n; ++run) {
    const Index end = std::min(n, (run + 1) * kRun);
    std::int64_t bits[kLanes] = {};
    Index j = run * kRun;
    for (; j + kLanes <= end; j += kLanes) {
#pragma GCC unroll 1
      for (Index k = 0; k < kLanes; ++k)
        bits[k] = std::max(bits[k], std::bit_cast<std::int64_t>(size_of(row[j + k]) * factors[j + k]));
    }
    for (Index k = 0; j + k < end; ++k)
      bits[k] = std::max(bits[k], std::bit_cast<std::int64_t>(size_of(row[j + k]) * factors[j + k]));
    std::memcpy(largest + run * kLanes, bits, sizeof bits);
  }
}

template <Entry E>
struct Record {
  std::array<E, kNeighbours> values;
  std::array<std::int32_t, kNeighbours> columns;

  void offer(E value, std::int32_t column) {
    const auto comes_before = [&, size = size_of(value)](Index k) {
      return size > size_of(values[k]) || (size == size_of(values[k]) && column < columns[k]);
    };
    Index k = kNeighbours;
    for (; k > 0 && comes_before(k - 1); --k) {
      if (k < kNeighbours) values[k] = values[k - 1], columns[k] = columns[k - 1];
    }
    if (k < kNeighbours) values[k] = value, columns[k] = column;
  }
};

// At least kNeighbours entries reach the largest of the kNeighbours-th cell, so few need a closer look.
// `numbers` is empty for a whole row.
template <Entry E>
void take_largest(std::span<const E> row, int exponent, const double* factors, std::span<const Index> numbers,
                  std::vector<double>& largest, Record<E>& record) {
  const Index n = std::ssize(row);
  const double scale = power_of_two(exponent), unscale = power_of_two(-exponent);
  largest.resize(ceil_div(n, kRun) * kLanes);
  largest_of_cells(row.data(), factors, n, largest.data());
  double threshold =
      std::max(std::numeric_limits<double>::denorm_min(), size_of(record.values.back()) * unscale);
  if (std::array<double, kNeighbours> top; std::ssize(largest) >= kNeighbours) {
    std::ranges::partial_sort_copy(largest, top, std::greater{});
    threshold = std::max(threshold, top.back());
  }
  for (Index cell = 0; cell < std::ssize(largest); ++cell) {
    const Index first = cell / kLanes * kRun, end = std::min(n, first + kRun);
    for (Index j = first + cell % kLanes; largest[cell] >= threshold && j < end; j += kLanes) {
      if (!(size_of(row[j]) * factors[j] >= threshold)) continue;
      record.offer(row[j] * (scale * factors[j]), std::int32_t(numbers.empty() ? j : numbers[j]));
      threshold = std::max(threshold, size_of(record.values.back()) * unscale);
    }
  }
}

}  // namespace

Neighbours::Neighbours(Index n, Index reals_per_entry)
    : reals_(reals_per_entry), counts_(n), columns_(kNeighbours, n), numbers_(kNeighbours * reals_, n) {}

void Neighbours::set(Index first_row, std::span<const std::byte> records) {
  const Bytes size = record_size(reals_), of_numbers = kNeighbours * reals_ * Bytes(sizeof(double));
  validate(std::ssize(records) % size == 0 && first_row + std::ssize(records) / size <= n(),
           "a row has one record");
  for (Index row = first_row; !records.empty(); ++row, records = records.subspan(size)) {
    std::memcpy(numbers_.column(row), records.data(), of_numbers);
    std::memcpy(columns_.column(row), records.data() + of_numbers, size - of_numbers);
    std::uint8_t& count = counts_[row] = 0;
    for (; count < kNeighbours && value(row, count) != 0.0; ++count) {
      validate(is_below(columns_(count, row), n()) && std::isfinite(this->size(row, count)),
               "a neighbour is an entry of the matrix");
    }
  }
}

void Neighbours::put(Index row, Index k, Index column, Complex value) {
  columns_(k, row) = std::int32_t(column);
  std::memcpy(&numbers_(k * reals_, row), &value, reals_ * sizeof(double));
}

void Neighbours::offer(Index row, Index column, Complex entry) {
  Index k = counts_[row];
  for (; k > 0 && size(row, k - 1) < size_of(entry); --k) {
    if (k < kNeighbours) put(row, k, columns(row)[k - 1], value(row, k - 1));
  }
  if (k < kNeighbours) put(row, k, column, entry);
  if (counts_[row] < kNeighbours) ++counts_[row];
}

std::vector<Index> dense_columns(const std::vector<double>& norms) {
  std::vector<double> sorted = norms;
  std::ranges::nth_element(sorted, sorted.begin() + std::ssize(norms) / 2);
  const double least =
      std::max(kDenseMean * double(norms.size()), kDenseOverMedian * sorted[norms.size() / 2]);
  std::vector<Index> dense;
  for (Index j = 0; j < std::ssize(norms); ++j) {
    if (norms[j] > least) dense.push_back(j);
  }
  return dense;
}

NeighbourSearch::NeighbourSearch(const Scaling& scaling)
    : scaling_(scaling), has_extreme_columns_(!std::ranges::all_of(scaling.col_exponents, is_moderate)) {
  for (const int exponent : scaling.col_exponents)
    factors_.push_back(has_extreme_columns_ ? 1 : power_of_two(exponent));
}

template <Entry E>
void NeighbourSearch::find(Index first_row, RowBlock<E> block, std::span<std::byte> records) const {
  require(block.n == std::ssize(factors_), "the rows are whole");
  std::ranges::fill(records, std::byte{});
  extend(first_row, 0, {}, block, records);
}

template <Entry E>
void NeighbourSearch::extend(Index first_row, Index first_col, std::span<const Index> numbers,
                             RowBlock<E> tile, std::span<std::byte> records) const {
  require(records.size() == tile.rows * sizeof(Record<E>) && first_col + tile.n <= std::ssize(factors_),
          "there is a record for every row");
  std::vector<E> scaled;
  std::vector<double> largest;
  for (Index i = 0; i < tile.rows; ++i) {
    std::span<const E> row = tile.row(i);
    int exponent = scaling_.row_exponents[first_row + i];
    if (has_extreme_columns_ || !is_moderate(exponent)) {
      scaled.assign(row.begin(), row.end());
      for (Index k = first_col * kRealsIn<E>; double& number : as_reals(std::span(scaled)))
        number =
            std::ldexp(number, exponent + has_extreme_columns_ * scaling_.col_exponents[k++ / kRealsIn<E>]);
      row = scaled, exponent = 0;
    }
    Record<E> record;
    std::memcpy(static_cast<void*>(&record), &records[i * sizeof record], sizeof record);
    take_largest(row, exponent, &factors_[first_col], numbers, largest, record);
    std::memcpy(&records[i * sizeof record], &record, sizeof record);
  }
}

template <Entry E>
bool NeighbourSearch::may_change(std::span<const std::byte> records, std::span<const double> bounds) {
  require(records.size() == bounds.size() * sizeof(Record<E>), "there is a bound for every row");
  for (std::size_t i = 0; i < bounds.size(); ++i) {
    E least;
    std::memcpy(static_cast<void*>(&least), &records[i * sizeof(Record<E>) + (kNeighbours - 1) * sizeof(E)],
                sizeof(E));
    if (bounds[i] > 0 && bounds[i] >= size_of(least)) return true;
  }
  return false;
}

#define INSTANTIATE(E)                                                                               \
  template bool NeighbourSearch::may_change<E>(std::span<const std::byte>, std::span<const double>); \
  template void NeighbourSearch::find<E>(Index, RowBlock<E>, std::span<std::byte>) const;            \
  template void NeighbourSearch::extend<E>(Index, Index, std::span<const Index>, RowBlock<E>,        \
                                           std::span<std::byte>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
