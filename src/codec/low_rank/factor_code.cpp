#include "codec/low_rank/factor_code.hpp"

#include <cmath>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr int kRankBits = 9, kExponentBits = 9, kScaleWidthBits = 4, kLevelBits = 9;
constexpr int kExponentOffset = 256;
constexpr int kLevelShift = kSizeShift - 2;  // a level is written in quarters of a bit
constexpr int kLongestInteger = 55;          // a double has no more to tell

// ---- Scales: the lowest, and then what each has above it ----

void write_scales(const std::vector<Small>& scales, IntegerWriter& to) {
  const auto [lowest, highest] = std::ranges::minmax(scales);
  const int width = int(std::bit_width(unsigned(highest - lowest)));
  to.put_bits(lowest + kExponentOffset, kExponentBits), to.put_bits(width, kScaleWidthBits);
  for (const Small scale : scales) to.put_bits(scale - lowest, width);
}

void read_scales(IntegerReader& from, Index count, std::vector<Small>& scales) {
  const int lowest = int(from.get_bits(kExponentBits)) - kExponentOffset;
  const int width = int(from.get_bits(kScaleWidthBits));
  scales.resize(count);
  for (Small& scale : scales) {
    const int read = lowest + int(from.get_bits(width));
    expect(std::abs(read) <= kLargestScale, "its scales are within range");
    scale = Small(read);
  }
}

// ---- The orders: a level for the vector, and for each place how far the last vectors lay from theirs ----

FARSOLVE_VECTORIZED void expected_orders(const Small* __restrict offsets, Small level, Index count,
                                         Small* __restrict orders) {
  for (Index j = 0; j < count; ++j)
    orders[j] = std::clamp(Small(Small(level + offsets[j]) >> kSizeShift), Small(0), kHighestOrder);
}

// After a zero where a long integer was expected, as in a pivot's row, more zeros follow.
FARSOLVE_VECTORIZED void learn_offsets(const Small* __restrict lengths, Small level, Index count,
                                       Small* __restrict offsets) {
  for (Index j = 0; j < count; ++j) {
    const Small surprise = Small((lengths[j] << kSizeShift) - level - offsets[j]);
    const bool is_jump = std::abs(surprise) > 8 << kSizeShift;
    offsets[j] = Small(offsets[j] + (is_jump ? surprise : Small(surprise + 2) >> 2));
  }
}

FARSOLVE_VECTORIZED int level_of(const Small* __restrict lengths, const Small* __restrict offsets,
                                 Index count) {
  int sum = 0, live = 0;
  for (Index j = 0; j < count; ++j) {
    const int counts = lengths[j] > 0 || offsets[j] > -(4 << kSizeShift);
    sum += counts * ((lengths[j] << kSizeShift) - offsets[j]), live += counts;
  }
  return sum / std::max(live, 1);
}

// ---- Numbers and integers ----

struct Size {
  double mean_square;
  std::int64_t exponent;  // 2^exponent is over every number
};

FARSOLVE_VECTORIZED Size size_of(const double* x, Index count) {
  std::int64_t largest = 0;
  double sum = 0;
#pragma omp simd reduction(+ : sum) reduction(max : largest)
  for (Index j = 0; j < count; ++j) sum += x[j] * x[j], largest = std::max(largest, biased_exponent(x[j]));
  return {sum / double(count), largest - kExponentBias + 1};
}

FARSOLVE_VECTORIZED void round_to_steps(double* __restrict x, Index count, int step,
                                        Word* __restrict integers) {
  for (Index j = 0; j < count; ++j) {
    const double steps = x[j] * two_to(-step);
    const Word keep = -Word(biased_exponent(steps) < kExponentBias + 62);
    const double finite = std::bit_cast<double>(bits_of(steps) & keep);
    // AVX2 converts no double to an integer of 64 bits. These sums round it, and hold each half in their
    // bits.
    constexpr double kHigh = 0x1.8p84, kLow = 0x1.8p52;
    const double high = finite + kHigh, low = (finite - (high - kHigh)) + kLow;
    integers[j] = zigzag(((bits_of(high) - bits_of(kHigh)) << 32) + (bits_of(low) - bits_of(kLow)));
    x[j] = ((high - kHigh) + (low - kLow)) * two_to(step);
  }
}

// Returns the bits that the integers use.
FARSOLVE_VECTORIZED Word from_steps(const Word* __restrict integers, Index count, int step,
                                    double* __restrict x) {
  Word used = 0;
  for (Index j = 0; j < count; ++j)
    x[j] = double(std::int64_t(unzigzag(integers[j]))) * two_to(step), used |= integers[j];
  return used;
}

// The vectors of one factor, in turn.
class VectorCode {
 public:
  VectorCode(const Kernels& kernels, Index count) : kernels_(kernels), offsets_(count) { row_.reset(count); }

  void write(double* x, int step, IntegerWriter& to) {
    round_to_steps(x, row_.count, step, row_.integers);
    kernels_.lengths(row_.integers, row_.padded, row_.lengths);
    const int quarters = std::clamp((level_of(row_.lengths, offsets_.data(), row_.count) + 16) >> kLevelShift,
                                    0, (1 << kLevelBits) - 1);
    to.put_bits(step + kExponentOffset, kExponentBits), to.put_bits(quarters, kLevelBits);
    const Small level = Small(quarters << kLevelShift);
    expected_orders(offsets_.data(), level, row_.count, row_.orders);
    to.put(row_);
    learn_offsets(row_.lengths, level, row_.count, offsets_.data());
  }

  // Returns a bound on its numbers, which is at most twice the largest.
  double read(IntegerReader& from, double* x) {
    const int step = int(from.get_bits(kExponentBits)) - kExponentOffset;
    expect(kFinestStep <= step && step <= kCoarsestStep, "its steps are within range");
    const Small level = Small(from.get_bits(kLevelBits) << kLevelShift);
    expected_orders(offsets_.data(), level, row_.count, row_.orders);
    from.get(row_);
    const Word used = from_steps(row_.integers, row_.count, step, x);
    kernels_.lengths(row_.integers, row_.padded, row_.lengths);
    learn_offsets(row_.lengths, level, row_.count, offsets_.data());
    return used == 0 ? 0 : two_to(step + int(std::bit_width(used)) - 1);
  }

 private:
  const Kernels& kernels_;
  IntegerRow row_;
  std::vector<Small> offsets_;
};

// An error in one vector is multiplied by its partner.
int step_for(double log_error, Size own, Size partner) {
  const double wanted = std::floor(log_error - 0.5 * rough_log2(partner.mean_square));
  return int(std::clamp<double>(std::max<double>(wanted, own.exponent - kLongestInteger), kFinestStep,
                                kCoarsestStep));
}

}  // namespace

bool write_factors(Factors& factors, double noise, const Kernels& kernels, IntegerWriter& to) {
  to.put_bits(factors.rank, kRankBits);
  write_scales(factors.scales.rows, to), write_scales(factors.scales.cols, to);
  // The errors of all the vectors add up in squares.
  const double log_error = noise + 1.2 - 0.5 * std::log2(2.0 * double(factors.rank * factors.shape.parts));
  VectorCode left(kernels, factors.u_numbers()), right(kernels, factors.v_numbers());
  for (Index l = 0; l < factors.rank; ++l) {
    const Size u = size_of(factors.u(l), factors.u_numbers()), v = size_of(factors.v(l), factors.v_numbers());
    if (to.is_over_budget()) return false;
    left.write(factors.u(l), step_for(log_error, u, v), to);
    if (to.is_over_budget()) return false;
    right.write(factors.v(l), step_for(log_error, v, u), to);
  }
  return true;
}

double read_factors(IntegerReader& from, const Kernels& kernels, Factors& factors) {
  factors.rank = Index(from.get_bits(kRankBits));
  expect(factors.rank >= 1 && factors.rank <= highest_rank(factors.shape), "its rank suits its shape");
  read_scales(from, factors.shape.rows, factors.scales.rows);
  read_scales(from, factors.shape.cols, factors.scales.cols);
  factors.left.resize(factors.rank * factors.u_numbers());
  factors.right.resize(factors.rank * factors.v_numbers());
  VectorCode left(kernels, factors.u_numbers()), right(kernels, factors.v_numbers());
  double terms = 0;
  for (Index l = 0; l < factors.rank; ++l) {
    const double largest_u = left.read(from, factors.u(l));
    terms += largest_u * right.read(from, factors.v(l));
  }
  return terms;
}

}  // namespace farsolve::codec
