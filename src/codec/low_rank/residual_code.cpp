#include "codec/low_rank/residual_code.hpp"

#include <optional>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr int kSpareBitsBits = 6, kExponentBits = 11, kLevelBits = 12;
constexpr int kLevelShift = 16 - kLevelBits;  // a level is written in quarters of a bit
constexpr int kMostSpareBits = 40;
// No reader takes the factors of a coarser leaf to be exact in any line.
constexpr int kCloseLogError = -36;

// The order before it is clamped, in 64ths.
[[gnu::always_inline]] inline Small expected_size(Small level, Small offset, Small exponent) {
  return Small(level + offset - (exponent << kSizeShift));
}

FARSOLVE_VECTORIZED void expected_orders(const Small* __restrict exponents, const Small* __restrict offsets,
                                         Small level, Index padded, Small* __restrict orders) {
  for (Index j = 0; j < padded; ++j) {
    const Small order = Small(expected_size(level, offsets[j], exponents[j]) >> kSizeShift);
    orders[j] = exponents[j] == 0 ? Small(0) : std::clamp(order, Small(0), kHighestOrder);
  }
}

// The best order makes the mean symbol about 1. The first rows teach most.
FARSOLVE_VECTORIZED void learn_offsets(const Small* __restrict exponents, const Small* __restrict symbols,
                                       Small level, Index row, Index padded, Small* __restrict offsets) {
  const Small gain = row < 4 ? 16 : row < 16 ? 8 : 4;
  for (Index j = 0; j < padded; ++j) {
    const Small change = Small(gain * Small(std::min(symbols[j], kPlainQuotients) - 1));
    const bool is_at_floor = (change < 0) & (expected_size(level, offsets[j], exponents[j]) < 0);
    offsets[j] = Small(offsets[j] + ((exponents[j] == 0) | is_at_floor ? Small(0) : change));
  }
}

// The level at which the orders are the mean length. Nothing if all the integers are zero.
FARSOLVE_VECTORIZED std::optional<Small> level_of(const Small* __restrict exponents,
                                                  const Small* __restrict offsets,
                                                  const Small* __restrict lengths, Small guess,
                                                  Index padded) {
  int sum = 0;
  Small live = 0, any = 0;
  for (Index j = 0; j < padded; ++j) {
    const Small surprise = Small((lengths[j] << kSizeShift) - expected_size(guess, offsets[j], exponents[j]));
    sum += exponents[j] == 0 ? Small(0) : surprise;
    live = Small(live + (exponents[j] != 0)), any |= lengths[j];
  }
  if (any == 0) return {};
  return Small(guess + sum / std::max<int>(live, 1));
}

// By the upper half of its bits, so that a NaN is the largest, and AVX2 has a maximum.
FARSOLVE_VECTORIZED Word largest_error(const double* x, const double* predicted, const double* col_weights,
                                       double row_weight, Index count) {
  std::int32_t largest = 0;
#pragma omp simd reduction(max : largest)
  for (Index j = 0; j < count; ++j) {
    const double error = (x[j] - predicted[j]) * (col_weights[j] * row_weight);
    largest = std::max(largest, std::int32_t(bits_of(error) >> 32) & 0x7fffffff);
  }
  return Word(largest) << 32;
}

// Readers take a row or column whose factors are all zero for zeros, whatever its scale. The exception is the
// smallest scale, under which an encoder cannot follow the entries.
bool hides_entries(const Factors& factors, ConstTile tile) {
  const Index rows = tile.shape.rows, cols = tile.shape.cols, parts = tile.shape.parts;
  const auto passes_for_zeros = [&](const std::vector<double>& vectors, const std::vector<Small>& scales,
                                    Index k) {
    for (Index at = k * parts; at < factors.rank * std::ssize(scales) * parts;
         at += std::ssize(scales) * parts) {
      if (vectors[at] != 0 || vectors[at + parts - 1] != 0) return false;
    }
    return scales[k] > -kLargestScale;
  };
  std::vector<Index> empty;
  for (Index j = 0; j < cols; ++j) {
    if (passes_for_zeros(factors.right, factors.scales.cols, j)) empty.push_back(j);
  }
  for (Index i = 0; i < rows; ++i) {
    if (passes_for_zeros(factors.left, factors.scales.rows, i) &&
        bits_in_use(tile[i], cols * parts) << 1 != 0)
      return true;
    const auto has_entry = [&](Index j) {
      return tile[i][j * parts] != 0 || tile[i][(j + 1) * parts - 1] != 0;
    };
    if (std::ranges::any_of(empty, has_entry)) return true;
  }
  return false;
}

// Numbers that were widened from float32 have 29.
int spare_bits_of(ConstTile tile) {
  Word used = Word(1) << kMostSpareBits;
  for (Index i = 0; i < tile.shape.rows && used % 2 == 0; ++i)
    used |= bits_in_use(tile[i], tile.shape.row_numbers());
  return std::countr_zero(used);
}

}  // namespace

bool ResidualCode::write(ConstTile tile, const Factors& factors, double noise, bool has_zeros,
                         IntegerWriter& to) {
  spare_bits_ = spare_bits_of(tile);
  least_exponent_ = has_zeros ? std::clamp(int(noise) + kExponentBias + 5, 0, 2047) : 0;
  to.put_bits(spare_bits_, kSpareBitsBits), to.put_bits(least_exponent_, kExponentBits);
  start(factors);
  start_measuring();
  const int usual_size = int(noise) + kExponentBias + kFractionBits - spare_bits_;
  for (Index i = 0; i < tile.shape.rows && !to.is_over_budget(); ++i) {
    const PredictedRow predicted = predict(factors, tile, i);
    kernels_.differences(predicted, tile[i], row_.integers);
    measure(tile[i], predicted.numbers, factors.scales.rows[i]);
    kernels_.lengths(row_.integers, row_.padded, row_.lengths);
    const Small guess = Small((usual_size + factors.scales.rows[i]) << kSizeShift);
    const auto best = level_of(predicted.exponents, offsets_.data(), row_.lengths, guess, row_.padded);
    to.put_bits(best.has_value(), 1);
    if (!best) continue;
    const Word quarters = std::uint16_t(*best + 14) >> kLevelShift;
    to.put_bits(quarters, kLevelBits);
    const Small level = Small(quarters << kLevelShift);
    expected_orders(predicted.exponents, offsets_.data(), level, row_.padded, row_.orders);
    to.put(row_);
    learn_offsets(predicted.exponents, row_.symbols, level, i, row_.padded, offsets_.data());
  }
  return !to.is_over_budget();
}

std::int8_t ResidualCode::log_error() const {
  const int over_it = int(largest_error_ >> kFractionBits) - kExponentBias + 1;
  return std::int8_t(std::clamp<int>(over_it, -kUnknownError, kUnknownError));
}

void ResidualCode::read(IntegerReader& from, const Factors& factors, Tile tile, bool checks_error) {
  spare_bits_ = int(from.get_bits(kSpareBitsBits));
  expect(spare_bits_ <= kMostSpareBits, "its numbers have some digits");
  least_exponent_ = int(from.get_bits(kExponentBits));
  start(factors);
  checks_error &= factors.log_error != kUnknownError;
  if (checks_error) start_measuring();
  for (Index i = 0; i < tile.shape.rows; ++i) {
    const PredictedRow predicted = predict(factors, tile, i);
    if (from.get_bits(1) == 0) {
      std::fill_n(row_.integers, row_.padded, 0);
    } else {
      const Small level = Small(from.get_bits(kLevelBits) << kLevelShift);
      expected_orders(predicted.exponents, offsets_.data(), level, row_.padded, row_.orders);
      from.get(row_);
      learn_offsets(predicted.exponents, row_.symbols, level, i, row_.padded, offsets_.data());
    }
    kernels_.restore(predicted, row_.integers, tile[i]);
    if (checks_error) measure(tile[i], predicted.numbers, factors.scales.rows[i]);
  }
  if (checks_error) check_error(factors, tile);
}

void ResidualCode::start_measuring() {
  double* const col_weights = col_weights_.reserve(row_.count);
  for (Index j = 0; j < row_.count; ++j) col_weights[j] = two_to(-col_scales_.data()[j]);
  largest_error_ = 0;
}

void ResidualCode::measure(const double* numbers, const double* predicted, int row_scale) {
  largest_error_ = std::max(
      largest_error_, largest_error(numbers, predicted, col_weights_.data(), two_to(-row_scale), row_.count));
}

void ResidualCode::check_error(const Factors& factors, ConstTile tile) {
  expect(largest_error_ <= bits_of(two_to(factors.log_error)), "its factors are as close as it states");
  expect(factors.log_error > kCloseLogError || !hides_entries(factors, tile),
         "it has zeros where its factors have");
}

void ResidualCode::start(const Factors& factors) {
  prediction_.start(factors);
  row_.reset(factors.v_numbers());
  Small *const scales = col_scales_.zeros(row_.padded), *const offsets = offsets_.zeros(row_.padded);
  for (Index j = 0; j < row_.count; ++j) {
    scales[j] = factors.scales.cols[factors.shape.parts == 1 ? j : j / 2];
    offsets[j] = Small(scales[j] << kSizeShift);
  }
  exponents_.reserve(row_.padded);
}

PredictedRow ResidualCode::predict(const Factors& factors, ConstTile tile, Index i) {
  const double* const numbers = prediction_.row(i);
  const Small least = Small(least_exponent_ + factors.scales.rows[i]);
  kernels_.exponents(numbers, col_scales_.data(), least, row_.padded, exponents_.data());
  return {numbers, exponents_.data(), row_.count, spare_bits_, i + 2 < tile.shape.rows ? 2 * tile.stride : 0};
}

}  // namespace farsolve::codec
