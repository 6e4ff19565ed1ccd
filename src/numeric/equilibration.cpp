// The Equilibration of scaling.hpp.
#include <climits>
#include <cstring>
#include <numeric>

#include "core/validation.hpp"
#include "core/vectorize.hpp"
#include "farsolve/numeric.pb.h"
#include "numeric/scaling.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kFaint = 0x1p-1000;
// A row such as an unknown less the mean of others sums to a power of two, give or take a rounding that
// depends on the order of its columns. Its scale must not.
constexpr double kPastTies = 1 + 0x1p-30;

// Beyond that of any quotient of two doubles, and well within Wide's.
bool is_exponent(int exponent) { return -4096 < exponent && exponent < 4096; }

constexpr std::size_t kLanes = 32;
// So many columns' maxima and sums stay in the first cache while all the rows go by.
constexpr Index kColumnsAtOnce = 1024;

struct Magnitudes {
  double largest;   // NaN if there is one
  double smallest;  // of those that are not zero
  double sum;
};

FARSOLVE_VECTORIZED Magnitudes magnitudes_of(std::span<const double> row, double scale = 1) {
  std::uint64_t largest[kLanes] = {}, below_smallest[kLanes];
  std::ranges::fill(below_smallest, -1);
  double sums[kLanes] = {};
  const auto add = [&](std::size_t lane, double entry) __attribute__((always_inline)) {
    const std::uint64_t bits = magnitude_bits(entry);
    largest[lane] = std::max(largest[lane], bits);
    below_smallest[lane] = std::min(below_smallest[lane], bits - 1);  // zero wraps round to the top
    sums[lane] += std::abs(entry * scale);
  };
  const std::size_t whole = row.size() - row.size() % kLanes;
  for (std::size_t first = 0; first < whole; first += kLanes) {
    for (std::size_t k = 0; k < kLanes; ++k) add(k, row[first + k]);
  }
  for (std::size_t j = whole; j < row.size(); ++j) add(0, row[j]);
  return {std::bit_cast<double>(std::ranges::max(largest)),
          std::bit_cast<double>(std::ranges::min(below_smallest) + 1),
          std::accumulate(sums, sums + kLanes, 0.0)};
}

[[gnu::always_inline]] inline double larger_part(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double larger_part(const Complex& z) {
  const double a = std::abs(z.real()), b = std::abs(z.imag());
  return a > b ? a : b;
}

// Adds |scale·row| to the columns' maxima, and the same with the sign of `scale` to their sums. Returns the
// sum of |scale·row|.
template <Entry E>
FARSOLVE_VECTORIZED double accumulate(std::span<const E> row, double scale, double* __restrict col_max,
                                      double* __restrict col_sum) {
  const double sign = scale < 0 ? -1 : 1;
  double lanes[kLanes] = {};
  const auto add = [&](std::size_t lane, std::size_t j) __attribute__((always_inline)) {
    const E scaled = row[j] * scale;
    const double magnitude = modulus(scaled), part = larger_part(scaled), so_far = col_max[j];
    col_max[j] = so_far > part ? so_far : part;
    col_sum[j] += sign * magnitude;
    lanes[lane] += magnitude;
  };
  const std::size_t whole = row.size() - row.size() % kLanes;
  for (std::size_t first = 0; first < whole; first += kLanes) {
#pragma GCC ivdep
    for (std::size_t k = 0; k < kLanes; ++k) add(k, first + k);
  }
  for (std::size_t j = whole; j < row.size(); ++j) add(0, j);
  return std::accumulate(lanes, lanes + kLanes, 0.0);
}

Index first_of(Index a, Index b) { return a < 0 || b < 0 ? std::max(a, b) : std::min(a, b); }

// The common case is many times quicker in FP64.
int exponent_of(Wide magnitude) {
  if (const double narrow = double(magnitude); narrow == magnitude && narrow > 0) return std::ilogb(narrow);
  return magnitude == 0 ? 0 : std::ilogb(magnitude);
}

}  // namespace

RowMagnitudes::Row RowMagnitudes::Row::of(std::span<const double> numbers) {
  constexpr int kHeadroom = 64;
  const auto [largest, smallest, sum] = magnitudes_of(numbers);
  return {largest, smallest == 0 ? kInfinity : smallest,
          std::isfinite(sum)
              ? sum
              : std::ldexp(Wide(magnitudes_of(numbers, power_of_two(-kHeadroom)).sum), kHeadroom)};
}

void RowMagnitudes::Row::add(const Row& other) {
  largest = std::bit_cast<double>(std::max(magnitude_bits(largest), magnitude_bits(other.largest)));
  smallest = std::min(smallest, other.smallest);
  sum += other.sum;
}

template <Entry E>
void RowMagnitudes::add(RowBlock<E> tile) {
  require(tile.rows == std::ssize(rows_), "a tile has all the rows");
  for (Index i = 0; i < tile.rows; ++i) rows_[i].add(Row::of(as_reals(tile.row(i))));
}

void RowMagnitudes::add(const RowMagnitudes& other) {
  require(other.rows_.size() == rows_.size(), "the magnitudes are of the same rows");
  for (std::size_t i = 0; i < rows_.size(); ++i) rows_[i].add(other.rows_[i]);
}

Equilibration::Equilibration(Index n, RowNorm row_norm)
    : n_(n), row_norm_(row_norm), col_max_(n), col_sum_(n) {}

template <Entry E>
std::vector<int> Equilibration::add(Index first_row, RowBlock<E> block) {
  return add_to_each<E>(std::array{this}, first_row, block, Count::in);
}

template <Entry E>
void Equilibrations::add(Index first_row, RowBlock<E> block, Count count) {
  Equilibration::add_to_each<E>(std::array{&by_largest, &by_sum}, first_row, block, count);
}

std::vector<int> Equilibration::begin(std::span<const Index> rows, const RowMagnitudes& magnitudes) {
  require(rows.size() == magnitudes.rows_.size(), "every row has been measured");
  open_.clear();
  std::vector<int> exponents;
  for (std::size_t i = 0; i < rows.size(); ++i)
    begin_row(rows[i], magnitudes.rows_[i], Count::in), exponents.push_back(open_.back().exponent);
  return exponents;
}

template <Entry E>
void Equilibration::add_tile(Index first_col, RowBlock<E> tile) {
  require(tile.rows == std::ssize(open_) && first_col + tile.n <= n_,
          "a tile is of the rows that were begun");
  for (Index i = 0; i < tile.rows; ++i) add_entries(open_[i], first_col, tile.row(i));
}

#define INSTANTIATE(E)                                                                                      \
  template std::vector<int> Equilibration::add_to_each(std::span<Equilibration* const>, Index, RowBlock<E>, \
                                                       Count);                                              \
  template void RowMagnitudes::add(RowBlock<E>);                                                            \
  template void Equilibration::add_tile(Index, RowBlock<E>);                                                \
  template std::vector<int> Equilibration::add(Index, RowBlock<E>);                                         \
  template void Equilibrations::add(Index, RowBlock<E>, Count);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

template <Entry E>
std::vector<int> Equilibration::add_to_each(std::span<Equilibration* const> all, Index first_row,
                                            RowBlock<E> block, Count count) {
  constexpr Index kRowsAtOnce = 8;
  std::vector<int> exponents;
  for (Index first = 0; first < block.rows; first += kRowsAtOnce) {
    const Index end = std::min(first + kRowsAtOnce, block.rows);
    for (Equilibration* const to : all) to->open_.clear();
    for (Index i = first; i < end; ++i) {
      const auto sizes = RowMagnitudes::Row::of(as_reals(block.row(i)));
      for (Equilibration* const to : all) {
        require(block.n == to->n_, "the rows are the matrix's");
        to->begin_row(first_row + i, sizes, count);
      }
      exponents.push_back(all[0]->open_.back().exponent);
    }
    for (Index j = 0; j < block.n; j += kColumnsAtOnce) {
      for (Index i = first; i < end; ++i) {
        for (Equilibration* const to : all)
          to->add_entries(to->open_[i - first], j,
                          block.row(i).subspan(j, std::min(kColumnsAtOnce, block.n - j)));
      }
    }
  }
  return exponents;
}

void Equilibration::count_row(Row row, Count count) {
  if (count == Count::in) rows_.push_back(row);
  if (count == Count::out) std::erase_if(rows_, [&](const Row& one) { return one.index == row.index; });
}

void Equilibration::begin_row(Index index, const RowMagnitudes::Row& sizes, Count count) {
  require(is_below(index, n_), "a row is in the matrix");
  const bool is_flawed = sizes.largest == 0 || !std::isfinite(sizes.largest);
  int exponent = is_flawed ? 0 : -std::ilogb(sizes.largest);
  if (!is_flawed && row_norm_ == RowNorm::sum && is_ordinary(exponent))
    exponent -= std::ilogb(double(sizes.sum * power_of_two(exponent)) * kPastTies);
  count_row({index, exponent}, count);
  if (is_flawed) {
    Index& first = sizes.largest == 0 ? zero_row_ : nonfinite_row_;
    first = first_of(first, index);
  }
  const bool is_plain = is_ordinary(exponent) && sizes.smallest * wide_power_of_two(exponent) >= kFaint;
  open_.push_back({exponent,
                   is_flawed  ? OpenRow::flawed
                   : is_plain ? OpenRow::plain
                              : OpenRow::extreme,
                   count == Count::in ? 1.0 : -1.0});
}

template <Entry E>
void Equilibration::add_entries(OpenRow& row, Index first_col, std::span<const E> entries) {
  if (row.kind == OpenRow::flawed) return;
  const Wide scale =
      row.kind == OpenRow::plain ? power_of_two(row.exponent) : wide_power_of_two(row.exponent);
  if (row.kind == OpenRow::plain) {
    row.sum += accumulate(entries, row.sign * double(scale), &col_max_[first_col], &col_sum_[first_col]);
  } else {
    for (Index j = first_col; const E& entry : entries) {
      const Wide magnitude = modulus(widened(entry)) * scale;
      add_to_column(j++, {larger_part(entry) * scale, row.sign * magnitude});
      row.sum += magnitude;
    }
  }
  norm_inf_ = std::max(norm_inf_, row.sum / scale);
}

void Equilibration::add_to_column(Index j, Column more) {
  if (more.max >= kFaint) {
    col_max_[j] = std::max(col_max_[j], double(more.max));
    col_sum_[j] += double(more.sum);
  } else if (more.max > 0) {
    faint_.resize(n_);
    faint_[j] = {std::max(faint_[j].max, more.max), faint_[j].sum + more.sum};
  }
}

Equilibration::Column Equilibration::column(Index j) const {
  const Column faint = faint_.empty() ? Column{} : faint_[j];
  return {std::max<Wide>(col_max_[j], faint.max), col_sum_[j] + faint.sum};
}

void Equilibration::add(const Equilibration& other, std::span<const Index> columns, Count count) {
  require(other.n_ == n_ && std::ssize(columns) == n_, "the equilibrations are of one matrix");
  const double sign = count == Count::in ? 1 : -1;
  for (const Row& row : other.rows_) count_row(row, count);
  for (Index j = 0; j < n_; ++j) {
    col_max_[columns[j]] = std::max(col_max_[columns[j]], other.col_max_[j]);
    col_sum_[columns[j]] += sign * other.col_sum_[j];
  }
  for (Index j = 0; const Column& faint : other.faint_)
    add_to_column(columns[j++], {faint.max, sign * faint.sum});
  add_whole_of(other);
}

void Equilibration::add(const Equilibration& other, Index first) {
  require(is_below(first, n_ - other.n_ + 1), "the equilibrations are of one matrix");
  for (const Row& row : other.rows_) rows_.push_back({first + row.index, row.exponent});
  for (Index j = 0; j < other.n_; ++j) {
    col_max_[first + j] = std::max(col_max_[first + j], other.col_max_[j]);
    col_sum_[first + j] += other.col_sum_[j];
  }
  for (Index j = first; const Column& faint : other.faint_) add_to_column(j++, faint);
  add_whole_of(other);
}

void Equilibration::add_whole_of(const Equilibration& other) {
  norm_inf_ = std::max(norm_inf_, other.norm_inf_);
  zero_row_ = first_of(zero_row_, other.zero_row_);
  nonfinite_row_ = first_of(nonfinite_row_, other.nonfinite_row_);
}

Scaling Equilibration::scaling() const {
  Scaling result{.row_exponents = std::vector<int>(n_, INT_MIN),
                 .col_exponents = std::vector<int>(n_),
                 .zero_row = zero_row_,
                 .nonfinite_row = nonfinite_row_};
  result.set_norm_inf(norm_inf_);
  for (const Row& row : rows_) result.row_exponents[row.index] = row.exponent;
  validate(std::ranges::count(result.row_exponents, INT_MIN) == 0, "every row has been added");
  for (Index j = 0; j < n_; ++j) {
    const Wide max = column(j).max;
    if (max == 0) result.zero_col = first_of(result.zero_col, j);
    result.col_exponents[j] = -exponent_of(max);
  }
  for (const double norm : column_norms()) result.norm1 = std::max(result.norm1, norm);
  return result;
}

std::vector<double> Equilibration::column_norms() const {
  std::vector<double> norms;
  for (Index j = 0; j < n_; ++j) {
    const auto [max, sum] = column(j);
    norms.push_back(double(sum * wide_power_of_two(-exponent_of(max))));
  }
  return norms;
}

Buffer Equilibration::encode(Index first, Index end) const {
  pb::Equilibration message;
  for (const Row& row : rows_) {
    if (row.index < first || row.index >= end) continue;
    message.add_rows(row.index - first);
    message.add_row_exponents(row.exponent);
  }
  message.mutable_col_exponents()->Reserve(int(end - first));
  message.mutable_col_sums()->Reserve(int(end - first));
  for (Index j = first; j < end; ++j) {
    const bool is_plain = faint_.empty() && col_max_[j] > 0;  // and needs no slow Wide arithmetic
    const int exponent =
        is_plain ? int(magnitude_bits(col_max_[j]) >> 52) - 1023 : exponent_of(column(j).max);
    message.add_col_exponents(exponent);
    message.add_col_sums(is_plain ? float(col_sum_[j] * power_of_two(-exponent))
                                  : float(column(j).sum * wide_power_of_two(-exponent)));
  }
  message.set_norm_inf_exponent(exponent_of(norm_inf_));
  message.set_norm_inf(double(norm_inf_ * wide_power_of_two(-message.norm_inf_exponent())));
  message.set_zero_row(zero_row_);
  message.set_nonfinite_row(nonfinite_row_);
  return Buffer::copy_of(message.SerializeAsString());
}

Equilibration Equilibration::decode(Index n, const Buffer& bytes) {
  pb::Equilibration message;
  const bool whole =
      message.ParseFromArray(bytes.data(), int(bytes.size())) &&
      message.rows_size() == message.row_exponents_size() && message.col_exponents_size() == n &&
      message.col_sums_size() == n && std::ranges::all_of(message.row_exponents(), is_exponent) &&
      std::ranges::all_of(message.col_exponents(), is_exponent) && is_exponent(message.norm_inf_exponent()) &&
      std::isfinite(message.norm_inf()) && all_below(message.rows(), n);
  if (!whole) throw Failure(error(Code::corrupt, "An equilibration of the matrix's rows arrived damaged."));

  Equilibration equilibration(n);
  for (int k = 0; k < message.rows_size(); ++k)
    equilibration.rows_.push_back({message.rows(k), message.row_exponents(k)});
  for (int j = 0; j < n; ++j) {
    const int exponent = message.col_exponents(j);
    if (!(message.col_sums(j) > 0)) continue;
    if (is_ordinary(exponent) && power_of_two(exponent) >= kFaint) {
      equilibration.col_max_[j] = power_of_two(exponent);
      equilibration.col_sum_[j] = power_of_two(exponent) * message.col_sums(j);
    } else {
      equilibration.add_to_column(
          j, {wide_power_of_two(exponent), wide_power_of_two(exponent) * message.col_sums(j)});
    }
  }
  equilibration.norm_inf_ = message.norm_inf() * wide_power_of_two(message.norm_inf_exponent());
  equilibration.zero_row_ = message.zero_row();
  equilibration.nonfinite_row_ = message.nonfinite_row();
  return equilibration;
}

// The first one's length, and then both.
Buffer Equilibrations::encode(Index first, Index end) const {
  const Buffer one = by_largest.encode(first, end);
  const Buffer length = Buffer::allocate(sizeof(Bytes));
  length.as<Bytes>()[0] = one.size();
  return concatenate(std::vector{length, one, by_sum.encode(first, end)});
}

Equilibrations Equilibrations::decode(Index n, const Buffer& bytes) {
  constexpr Bytes kStart = sizeof(Bytes);
  Bytes length = -1;
  if (bytes.size() >= kStart) std::memcpy(&length, bytes.data(), kStart);
  validate(length >= 0 && length <= bytes.size() - kStart, "equilibrations come whole");
  Equilibrations both(0);
  both.by_largest = Equilibration::decode(n, bytes.slice(kStart, length));
  both.by_sum = Equilibration::decode(n, bytes.slice(kStart + length, bytes.size() - kStart - length));
  return both;
}

}  // namespace farsolve::numeric
