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

struct Equilibration::RowSizes : Magnitudes {};

Equilibration::Equilibration(Index n, RowNorm row_norm)
    : n_(n), row_norm_(row_norm), col_max_(n), col_sum_(n) {}

template <Entry E>
std::vector<int> Equilibration::add(Index first_row, RowBlock<E> block) {
  add_to_each<E>(std::array{this}, first_row, block, Count::in);
  std::vector<int> exponents;
  for (const Row& row : std::span(rows_).last(block.rows)) exponents.push_back(row.exponent);
  return exponents;
}

template <Entry E>
void Equilibrations::add(Index first_row, RowBlock<E> block, Count count) {
  Equilibration::add_to_each<E>(std::array{&by_largest, &by_sum}, first_row, block, count);
}

#define INSTANTIATE(E)                                              \
  template std::vector<int> Equilibration::add(Index, RowBlock<E>); \
  template void Equilibrations::add(Index, RowBlock<E>, Count);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

template <Entry E>
void Equilibration::add_to_each(std::span<Equilibration* const> all, Index first_row, RowBlock<E> block,
                                Count count) {
  struct Task {
    Equilibration* to;
    std::span<const E> row;
    double scale, sum = 0;
  };
  constexpr Index kRowsAtOnce = 8;
  for (Index first = 0; first < block.rows; first += kRowsAtOnce) {
    std::vector<Task> tasks;
    for (Index i = first; i < std::min(first + kRowsAtOnce, block.rows); ++i) {
      const RowSizes sizes{magnitudes_of(as_reals(block.row(i)))};
      for (Equilibration* const to : all) {
        require(block.n == to->n_ && is_below(first_row + i, to->n_), "the rows are in the matrix");
        if (const double scale = to->begin_row(first_row + i, block.row(i), sizes, count); scale != 0)
          tasks.push_back({to, block.row(i), scale});
      }
    }
    for (Index j = 0; j < block.n; j += kColumnsAtOnce) {
      for (Task& task : tasks) {
        task.sum += accumulate(task.row.subspan(j, std::min(kColumnsAtOnce, block.n - j)), task.scale,
                               &task.to->col_max_[j], &task.to->col_sum_[j]);
      }
    }
    for (const Task& task : tasks)
      task.to->norm_inf_ = std::max(task.to->norm_inf_, Wide(task.sum) / std::abs(task.scale));
  }
}

// Returns the scale with which accumulate() is to add the row to the columns, or zero if that is done.
template <Entry E>
double Equilibration::begin_row(Index index, std::span<const E> row, const RowSizes& sizes, Count count) {
  const bool is_flawed = sizes.largest == 0 || !std::isfinite(sizes.largest);
  int exponent = is_flawed ? 0 : -std::ilogb(sizes.largest);
  if (!is_flawed && row_norm_ == RowNorm::sum && is_ordinary(exponent)) {
    const double scale = power_of_two(exponent);
    exponent -=
        std::ilogb(std::isfinite(sizes.sum) ? sizes.sum * scale : magnitudes_of(as_reals(row), scale).sum);
  }
  if (count == Count::in) rows_.push_back({index, exponent});
  if (count == Count::out) std::erase_if(rows_, [&](const Row& one) { return one.index == index; });
  if (is_flawed) {
    Index& first = sizes.largest == 0 ? zero_row_ : nonfinite_row_;
    first = first_of(first, index);
    return 0;
  }
  const Wide scale = wide_power_of_two(exponent), sign = count == Count::in ? 1 : -1;
  if (is_ordinary(exponent) && sizes.smallest * scale >= kFaint) return double(sign * scale);
  Wide sum = 0;
  for (Index j = 0; j < n_; ++j) {
    const Wide magnitude = modulus(widened(row[j])) * scale;
    add_to_column(j, {larger_part(row[j]) * scale, sign * magnitude});
    sum += magnitude;
  }
  norm_inf_ = std::max(norm_inf_, sum / scale);
  return 0;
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

void Equilibration::add(const Equilibration& other, Index first) {
  require(is_below(first, n_ - other.n_ + 1), "the equilibrations are of one matrix");
  for (const Row& row : other.rows_) rows_.push_back({first + row.index, row.exponent});
  for (Index j = 0; j < other.n_; ++j) {
    col_max_[first + j] = std::max(col_max_[first + j], other.col_max_[j]);
    col_sum_[first + j] += other.col_sum_[j];
  }
  for (Index j = first; const Column& faint : other.faint_) add_to_column(j++, faint);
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
