// The Equilibration of scaling.hpp.
#include <climits>
#include <numeric>

#include "core/validation.hpp"
#include "farsolve/numeric.pb.h"
#include "numeric/scaling.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kFaint = 0x1p-1000;

// Beyond that of any quotient of two doubles, and well within Wide's.
bool is_exponent(int exponent) { return -4096 < exponent && exponent < 4096; }

struct Extremes {
  double largest;   // NaN if there is one
  double smallest;  // of those that are not zero
};

FARSOLVE_VECTORIZED Extremes extremes(std::span<const double> row) {
  std::uint64_t largest = 0, below_smallest = -1;
  for (const double entry : row) {
    const std::uint64_t bits = magnitude_bits(entry);
    largest = std::max(largest, bits);
    below_smallest = std::min(below_smallest, bits - 1);  // zero wraps round to the top
  }
  return {std::bit_cast<double>(largest), std::bit_cast<double>(below_smallest + 1)};
}

[[gnu::always_inline]] inline double larger_part(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double larger_part(const Complex& z) {
  const double a = std::abs(z.real()), b = std::abs(z.imag());
  return a > b ? a : b;
}

// Adds scale·|row| to the columns' maxima and sums, and returns its sum.
template <Entry E>
FARSOLVE_VECTORIZED double accumulate(std::span<const E> row, double scale, double* __restrict col_max,
                                      double* __restrict col_sum) {
  constexpr std::size_t kRun = 256;
  double lanes[kRun] = {};
  for (std::size_t first = 0; first < row.size(); first += kRun) {
    const std::size_t count = std::min(kRun, row.size() - first);
    for (std::size_t k = 0; k < count; ++k) {
      const E scaled = row[first + k] * scale;
      const double magnitude = modulus(scaled), part = larger_part(scaled), so_far = col_max[first + k];
      col_max[first + k] = so_far > part ? so_far : part;
      col_sum[first + k] += magnitude;
      lanes[k] += magnitude;
    }
  }
  return std::accumulate(lanes, lanes + kRun, 0.0);
}

FARSOLVE_VECTORIZED double sum_of_magnitudes(std::span<const double> row, double scale) {
  constexpr std::size_t kLanes = 32;
  double lanes[kLanes] = {};
  const std::size_t whole = row.size() - row.size() % kLanes;
  for (std::size_t first = 0; first < whole; first += kLanes) {
    for (std::size_t k = 0; k < kLanes; ++k) lanes[k] += std::abs(row[first + k] * scale);
  }
  for (std::size_t j = whole; j < row.size(); ++j) lanes[0] += std::abs(row[j] * scale);
  return std::accumulate(lanes, lanes + kLanes, 0.0);
}

Index first_of(Index a, Index b) { return a < 0 || b < 0 ? std::max(a, b) : std::min(a, b); }

int exponent_of(Wide magnitude) { return magnitude == 0 ? 0 : std::ilogb(magnitude); }

}  // namespace

Equilibration::Equilibration(Index n, RowNorm row_norm)
    : n_(n), row_norm_(row_norm), col_max_(n), col_sum_(n) {}

template <Entry E>
std::vector<int> Equilibration::add(Index first_row, RowBlock<E> block) {
  require(block.n == n_ && first_row >= 0 && first_row + block.rows <= n_, "the rows are in the matrix");
  std::vector<int> exponents;
  for (Index i = 0; i < block.rows; ++i) {
    add_row(first_row + i, block.row(i));
    exponents.push_back(rows_.back().exponent);
  }
  return exponents;
}

template std::vector<int> Equilibration::add(Index, RowBlock<double>);
template std::vector<int> Equilibration::add(Index, RowBlock<Complex>);

template <Entry E>
void Equilibration::add_row(Index index, std::span<const E> row) {
  const auto [largest, smallest] = extremes(as_reals(row));
  if (largest == 0 || !std::isfinite(largest)) {
    Index& first = largest == 0 ? zero_row_ : nonfinite_row_;
    first = first_of(first, index);
    rows_.push_back({index, 0});
    return;
  }
  int exponent = -std::ilogb(largest);
  if (row_norm_ == RowNorm::sum && is_ordinary(exponent))
    exponent -= std::ilogb(sum_of_magnitudes(as_reals(row), power_of_two(exponent)));
  const Wide scale = wide_power_of_two(exponent);
  Wide sum = 0;
  if (is_ordinary(exponent) && smallest * scale >= kFaint) {
    sum = accumulate(row, double(scale), col_max_.data(), col_sum_.data());
  } else {
    for (Index j = 0; j < n_; ++j) {
      const Wide magnitude = modulus(widened(row[j])) * scale;
      add_to_column(j, {larger_part(row[j]) * scale, magnitude});
      sum += magnitude;
    }
  }
  rows_.push_back({index, exponent});
  norm_inf_ = std::max(norm_inf_, sum / scale);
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

void Equilibration::add(const Equilibration& other) {
  require(other.n_ == n_, "the equilibrations are of one matrix");
  rows_.insert(rows_.end(), other.rows_.begin(), other.rows_.end());
  for (Index j = 0; j < n_; ++j) add_to_column(j, other.column(j));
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

Buffer Equilibration::encode() const {
  pb::Equilibration message;
  for (const Row& row : rows_) {
    message.add_rows(row.index);
    message.add_row_exponents(row.exponent);
  }
  for (Index j = 0; j < n_; ++j) {
    const auto [max, sum] = column(j);
    const int exponent = exponent_of(max);
    message.add_col_exponents(exponent);
    message.add_col_sums(float(sum * wide_power_of_two(-exponent)));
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
    const Wide unit = wide_power_of_two(message.col_exponents(j));
    if (message.col_sums(j) > 0) equilibration.add_to_column(j, {unit, unit * message.col_sums(j)});
  }
  equilibration.norm_inf_ = message.norm_inf() * wide_power_of_two(message.norm_inf_exponent());
  equilibration.zero_row_ = message.zero_row();
  equilibration.nonfinite_row_ = message.nonfinite_row();
  return equilibration;
}

}  // namespace farsolve::numeric
